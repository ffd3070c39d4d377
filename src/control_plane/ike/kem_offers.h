// How the local end offers ML-KEM. A responder selects by its own order of preference, so an offer
// that must not lose ML-KEM has nothing else. It also expects ML-KEM in one transform type.
#pragma once

#include "control_plane/ike/encoding/proposal.h"
#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

template <typename SaPolicy>
[[nodiscard]] bool allows_kem(const SaPolicy& policy) {
  return policy.kems != std::vector{Kem::none};
}

// Returns the offer that follows response to offer, or nullopt if response is final.
[[nodiscard]] std::optional<SaInitOffer> find_next_offer(const IkePolicy& policy, SaInitOffer offer,
                                                         const Payloads& response);
[[nodiscard]] IkePolicy restrict_sa_init_policy(IkePolicy policy, SaInitOffer offer);

// For the rekey of an IKE SA with suite. is_fallback is as in RekeyIkeTask.
[[nodiscard]] IkePolicy restrict_rekey_policy(IkePolicy policy, const IkeSuite& suite,
                                              bool is_fallback);

// For the request of task. rekeyed_child is null for an additional child.
[[nodiscard]] EspPolicy restrict_child_policy(const Transition& transition, const IkeSa& sa,
                                              const CreateChildTask& task,
                                              const ChildSa* rekeyed_child);
// IKE_AUTH does not show whether the peer needs ML-KEM for ESP. So if proposals have none, this
// adds one that has. A peer without RFC 9370 skips it (RFC 7296, section 3.3.6).
void add_kem_proposal(const Transition& transition, std::vector<Proposal>& proposals);

}  // namespace ipsecgw::ike
