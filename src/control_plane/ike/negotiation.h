// The proposals that a policy makes, and its choice among those of a peer (RFC 7296, section 2.7).
#pragma once

#include <algorithm>

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/encoding/proposal.h"
#include "control_plane/ike/policy.h"

namespace ipsecgw::ike {

// The cause of a failure that a policy without Kem::none explains.
inline constexpr std::string_view ml_kem_missing_cause = "ml_kem_missing";

// first_group, the group of the KE payload or none, is offered first. spi is zero in IKE_SA_INIT.
[[nodiscard]] std::vector<Proposal> make_proposals(const IkePolicy& policy, IkeSpi spi,
                                                   DhGroup first_group);
[[nodiscard]] std::vector<Proposal> make_proposals(const EspPolicy& policy, Spi spi,
                                                   DhGroup first_group);

// For a rekey: puts proposals that have only current_cipher first. A responder that ranks ciphers
// by its own preference then keeps the cipher, as section 2.8 recommends.
void prefer_cipher(Cipher current_cipher, std::vector<Proposal>& proposals);

template <typename Suite>
struct Selection {
  Suite suite;
  Proposal proposal;  // One transform of each type. Its SPI is still the peer's.
};

// Each selects the first acceptable proposal that has offered_group, the group of the KE payload or
// none, because that saves a round trip. If only others are acceptable, it fails with
// INVALID_KE_PAYLOAD, and if none is, with NO_PROPOSAL_CHOSEN. Proposals with ML-KEM take
// precedence.
[[nodiscard]] Negotiated<Selection<IkeSuite>> select_proposal(const IkePolicy& policy,
                                                              std::span<const Proposal> offered,
                                                              DhGroup offered_group);
[[nodiscard]] Negotiated<Selection<EspSuite>> select_proposal(const EspPolicy& policy,
                                                              std::span<const Proposal> offered,
                                                              DhGroup offered_group);

// As select_proposal(), for either message of IKE_SA_INIT. An additional key exchange needs
// INTERMEDIATE_EXCHANGE_SUPPORTED (RFC 9370, section 2.2.1).
[[nodiscard]] Negotiated<Selection<IkeSuite>> select_sa_init_proposal(const IkePolicy& policy,
                                                                      const Payloads& peer_payloads,
                                                                      DhGroup offered_group);

// Fails with NO_PROPOSAL_CHOSEN unless policy allows suite.
[[nodiscard]] Negotiated<void> check_ike_suite(const IkePolicy& policy, const IkeSuite& suite,
                                               std::span<const Proposal> offered);

// Returns policy without ML-KEM, unless it requires that. It is for the offers to a peer that may
// not know RFC 9370.
template <typename SaPolicy>
[[nodiscard]] SaPolicy omit_optional_kems(SaPolicy policy) {
  if (std::ranges::count(policy.kems, Kem::none) > 0) policy.kems = {Kem::none};
  return policy;
}

template <typename SaPolicy>
[[nodiscard]] SaPolicy require_kem(SaPolicy policy) {
  std::erase(policy.kems, Kem::none);
  return policy;
}

[[nodiscard]] bool has_additional_key_exchange(const Proposal& proposal);

// Returns the group for a request's KE payload: previous_group unless it is no longer allowed.
[[nodiscard]] DhGroup choose_group(const std::vector<DhGroup>& allowed_groups,
                                   DhGroup previous_group);

// Fails if response has several proposals, or several transforms of one type (section 3.3.6).
// Groups are exempt: the KE payload selects one, and some peers leave them in IKE_AUTH.
[[nodiscard]] Negotiated<void> check_single_suite(const Payloads& response);

// Fails with the first error notification in response, and names what was offered.
// Otherwise as check_single_suite().
[[nodiscard]] Negotiated<void> check_ike_refusal(const IkePolicy& policy, DhGroup offered_group,
                                                 const Payloads& response);

}  // namespace ipsecgw::ike
