#include "control_plane/ike/kem_offers.h"

#include "control_plane/ike/negotiation.h"

namespace ipsecgw::ike {
namespace {

template <typename SaPolicy>
SaPolicy select_kem_index(SaPolicy policy, std::optional<std::uint8_t> kem_index) {
  policy.offered_kem_index = kem_index;
  return policy;
}

}  // namespace

// The whole policy goes first. A peer that is still starting refuses every offer, so a refusal of
// ML-KEM means something only after it has accepted another.
std::optional<SaInitOffer> find_next_offer(const IkePolicy& policy, SaInitOffer offer,
                                           const Payloads& response) {
  if (!allows_kem(policy) || offer == SaInitOffer::whole_policy_again) return std::nullopt;
  const Notify* error = response.find_error();
  if (offer == SaInitOffer::only_kem)
    return error != nullptr ? std::optional(SaInitOffer::whole_policy_again) : std::nullopt;
  if (error != nullptr) {
    if (offer != SaInitOffer::whole_policy || error->type != NotifyType::no_proposal_chosen)
      return std::nullopt;
    return SaInitOffer::kem_of_any_type;
  }
  const auto selection = select_sa_init_proposal(policy, response, response.key_exchange.group);
  if (!selection || selection->suite.kem != Kem::none) return std::nullopt;
  return SaInitOffer::only_kem;
}

IkePolicy restrict_sa_init_policy(IkePolicy policy, SaInitOffer offer) {
  if (!allows_kem(policy)) return policy;
  if (offer == SaInitOffer::kem_of_any_type)
    return select_kem_index(require_kem(std::move(policy)), std::nullopt);
  return offer == SaInitOffer::only_kem ? require_kem(std::move(policy)) : policy;
}

IkePolicy restrict_rekey_policy(IkePolicy policy, const IkeSuite& suite, bool is_fallback) {
  if (is_fallback) return select_kem_index(std::move(policy), std::nullopt);
  if (suite.kem == Kem::none || !allows_kem(policy)) return omit_optional_kems(std::move(policy));
  return select_kem_index(require_kem(std::move(policy)), suite.kem_index);
}

EspPolicy restrict_child_policy(const Transition& transition, const IkeSa& sa,
                                const CreateChildTask& task, const ChildSa* rekeyed_child) {
  const EspPolicy& policy = transition.policy.esp;
  if (task.is_fallback) return select_kem_index(policy, std::nullopt);
  if (rekeyed_child != nullptr && rekeyed_child->suite.kem != Kem::none && allows_kem(policy) &&
      task.key_share.group != DhGroup::none) {
    return select_kem_index(require_kem(policy), rekeyed_child->suite.kem_index);
  }
  for (const ChildSa& child : transition.state.children) {
    if (child.chain_id == sa.chain_id && child.suite.kem != Kem::none)
      return select_kem_index(policy, child.suite.kem_index);
  }
  return sa.keys.suite.kem != Kem::none ? select_kem_index(policy, sa.keys.suite.kem_index)
                                        : omit_optional_kems(policy);
}

// A laptop's session is new at each sign-in, so it could not remember that the proposal does harm.
void add_kem_proposal(const Transition& transition, std::vector<Proposal>& proposals) {
  const Policy& policy = transition.policy;
  if (!allows_kem(policy.esp) || policy.peer_has_one_child ||
      transition.state.child_requests.omits_kem_proposal || proposals.front().groups.empty() ||
      std::ranges::any_of(proposals, has_additional_key_exchange)) {
    return;
  }
  Proposal proposal = proposals.front();
  proposal.additional_key_exchanges.front() = require_kem(policy.esp).kems;
  // OpenIKED 7.2 ignores a request whose last proposal has an unknown transform type.
  proposal.number = proposals.back().number++;
  proposals.insert(std::prev(proposals.end()), std::move(proposal));
}

}  // namespace ipsecgw::ike
