#include "control_plane/ike/child_negotiation.h"

#include <algorithm>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/selector_partition.h"

namespace ipsecgw::ike {
namespace {

EspPolicy remove_groups(EspPolicy policy) {
  policy.groups = {DhGroup::none};
  return policy;
}

std::vector<Proposal> make_child_proposals(const EspPolicy& policy, Spi inbound_spi,
                                           std::optional<DhGroup> offered_group) {
  return offered_group ? make_proposals(policy, inbound_spi, *offered_group)
                       : make_proposals(remove_groups(policy), inbound_spi, DhGroup::none);
}

// IKE_AUTH has no key exchange, but some peers leave their PFS groups in its proposals.
Negotiated<Selection<EspSuite>> select_child_proposal(const EspPolicy& policy,
                                                      std::vector<Proposal> proposals,
                                                      std::optional<DhGroup> offered_group) {
  if (offered_group) return select_proposal(policy, proposals, *offered_group);
  for (Proposal& proposal : proposals) {
    proposal.groups.clear();
    proposal.additional_key_exchanges = {};
  }
  return select_proposal(remove_groups(policy), proposals, DhGroup::none);
}

Negotiated<ChildSelectors> negotiate_selectors(const ChildConstraints& constraints,
                                               const Payloads& peer_payloads) {
  ChildSelectors offered{peer_payloads.initiator_selectors.value_or(SelectorList{}),
                         peer_payloads.responder_selectors.value_or(SelectorList{})};
  if (constraints.local_role == Role::responder) std::swap(offered.local, offered.remote);
  ChildSelectors narrowed = offered.narrow_to(constraints.allowed_selectors);
  if (narrowed.is_empty()) {
    return make_failure(NotifyType::ts_unacceptable, "offered {}; allowed {}", offered.to_string(),
                        constraints.allowed_selectors.to_string());
  }
  return narrowed;
}

// A device that recreates its children asks for all selectors each time, so each response has the
// first part that no child covers.
void omit_excess_selectors(const SessionState& state, ChainId chain_id, ChildTerms& terms) {
  std::vector<ChildSelectors> parts = partition_selectors(terms.selectors);
  if (parts.size() == 1) return;
  std::stable_partition(parts.begin(), parts.end(), [&](const ChildSelectors& part) {
    return !state.has_covering_child(chain_id, part);
  });
  terms.selectors = parts.front();
}

bool is_inbound_spi_used(const SessionState& state, Spi spi) {
  return std::ranges::count(state.children, spi, &ChildSa::inbound_spi) > 0 ||
         std::ranges::count(state.ike_sas, spi, &IkeSa::get_pending_inbound_spi) > 0 ||
         std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
           const auto* terms = sa.find_incomplete_terms<AcceptedChild>();
           return terms != nullptr && terms->inbound_spi == spi;
         });
}

}  // namespace

ChildSelectors get_policy_selectors(const Policy& policy) {
  return ChildSelectors::from_prefixes(policy.local_prefixes, policy.remote_prefixes);
}

ChildSelectors get_rekey_selectors(const Policy& policy, const ChildSa& child) {
  const ChildSelectors narrowed = child.selectors.narrow_to(get_policy_selectors(policy));
  if (policy.peer_has_one_child) return narrowed.is_empty() ? child.selectors : narrowed;
  // Libreswan refuses a part of a selector (RFC 7296, section 2.9.2). Session::get_children()
  // narrows it.
  ChildSelectors selectors = child.selectors;
  std::erase_if(selectors.local,
                [&](const auto& selector) { return !overlaps_any(selector, narrowed.local); });
  std::erase_if(selectors.remote,
                [&](const auto& selector) { return !overlaps_any(selector, narrowed.remote); });
  return selectors;
}

// Rotation delays the reuse of an SPI, so a late packet of a deleted child matches no other.
Spi allocate_inbound_spi(Transition& transition) {
  const SpiRange range = transition.policy.inbound_spis;
  static_assert(max_established_ike_sa_count * (max_established_child_count + 2) +
                    2 * max_transient_ike_sa_count + max_transient_child_count <
                SpiRange::min_count);
  IPSECGW_CHECK(range.count >= SpiRange::min_count, "inbound_spis.count={} is less than {}",
                range.count, SpiRange::min_count);
  Spi& spi = transition.state.last_inbound_spi;
  if (spi == 0) spi = transition.context.random.generate_integer<Spi>();
  do {
    spi = range.first + (spi - range.first + 1) % range.count;
  } while (is_inbound_spi_used(transition.state, spi));
  return spi;
}

void add_child_offer(const EspPolicy& policy, const ChildOffer& offer,
                     std::optional<DhGroup> offered_group, Payloads& request) {
  request.proposals = make_child_proposals(policy, offer.inbound_spi, offered_group);
  request.initiator_selectors = offer.selectors.local;
  request.responder_selectors = offer.selectors.remote;
  // The responder may narrow the selectors to ports (RFC 4301, section 7.3).
  request.notifies.push_back({NotifyType::non_first_fragments_also});
}

bool is_covered_by(const Policy& policy, const ChildSa& child, const ChildSelectors& selectors) {
  return selectors.contains(child.selectors.narrow_to(get_policy_selectors(policy)));
}

Negotiated<void> check_child_limits(const Transition& transition,
                                    const ChildConstraints& constraints,
                                    const ChildSelectors& selectors) {
  std::size_t child_count = 1;
  std::size_t selector_count = selectors.get_count();
  // In a collision, the successor of the rekeyed child stands in for it. Successors come later.
  SaId exempt_id = constraints.rekeyed_child_id;
  for (const ChildSa& child : transition.state.children) {
    if (child.id == exempt_id) {
      exempt_id = child.successor_id;
    } else if (child.chain_id == constraints.chain_id && child.lifecycle.is_established() &&
               !(constraints.replaces_covered_children &&
                 is_covered_by(transition.policy, child, selectors))) {
      ++child_count;
      selector_count += child.selectors.get_count();
    }
  }
  if (child_count > max_established_child_count ||
      selector_count > max_established_selector_count) {
    return make_failure(NotifyType::no_additional_sas,
                        "the IKE SA would have {} children with {} selectors; allowed {} with {}",
                        child_count, selector_count, max_established_child_count,
                        max_established_selector_count);
  }
  return {};
}

Negotiated<ChildTerms> negotiate_child(const Transition& transition,
                                       const ChildConstraints& constraints,
                                       const Payloads& peer_payloads) {
  ChildTerms terms;
  terms.accepts_later_fragments =
      peer_payloads.find_notify(NotifyType::non_first_fragments_also) != nullptr;
  ASSIGN_OR_RETURN(terms.selection,
                   select_child_proposal(transition.policy.esp, peer_payloads.proposals,
                                         constraints.offered_group));
  ASSIGN_OR_RETURN(terms.selectors, negotiate_selectors(constraints, peer_payloads));
  if (constraints.local_role == Role::responder && constraints.rekeyed_child_id == 0) {
    omit_excess_selectors(transition.state, constraints.chain_id, terms);
  }
  RETURN_IF_ERROR(check_child_limits(transition, constraints, terms.selectors));
  return terms;
}

void add_child_answer(const ChildTerms& terms, Spi inbound_spi, Payloads& response) {
  response.proposals = {terms.selection.proposal};
  response.proposals.front().spi = inbound_spi;
  response.initiator_selectors = terms.selectors.remote;
  response.responder_selectors = terms.selectors.local;
  if (terms.accepts_later_fragments) {
    response.notifies.push_back({NotifyType::non_first_fragments_also});
  }
}

ChildSa& add_child(Transition& transition, const IkeSa& sa, const ChildTerms& terms,
                   Spi inbound_spi, const KeyAgreement& agreement) {
  const EspSuite& suite = terms.selection.suite;
  Lifecycle lifecycle = transition.start_lifecycle(transition.policy.child_lifetime);
  lifecycle.phase_end_time = transition.context.wall_time + ChildSa::confirmation_timeout;
  const bool is_responder = agreement.local_role == Role::responder;
  ChildKeys keys = derive_child_keys(sa.keys, agreement.local_role, suite, agreement.shared_secret,
                                     agreement.nonces, agreement.kem_secret);
  return transition.state.children.emplace_back(ChildSa{
      .id = derive_child_id(keys, agreement.local_role),
      .chain_id = sa.chain_id,
      .lifecycle = lifecycle,
      .inbound_spi = inbound_spi,
      .outbound_spi = static_cast<Spi>(terms.selection.proposal.spi),
      .suite = suite,
      .keys = std::move(keys),
      .selectors = terms.selectors,
      .awaits_confirmation = is_responder,
      .origin = is_responder ? transition.context.child_origin : sa.requested_child_origin});
}

void report_child(Transition& transition, EventKind kind, Side initiator, const ChildSa& child) {
  transition.report_event(
      kind, initiator,
      fmt::format("SPIs {:#010x} in and {:#010x} out, {}, {}", child.inbound_spi,
                  child.outbound_spi, child.suite.to_string(), child.selectors.to_string()),
      child.id);
}

Negotiated<void> check_child_refusal(const EspPolicy& policy, const ChildOffer& offer,
                                     std::optional<DhGroup> offered_group,
                                     const Payloads& response) {
  const Notify* error = response.find_error();
  if (error == nullptr) return check_single_suite(response);
  if (error->type == NotifyType::ts_unacceptable) {
    return make_failure(error->type, "the peer refused a child with {}",
                        offer.selectors.to_string());
  }
  return make_failure(
      error->type, "the peer refused a child with {} and {}",
      format_proposals(make_child_proposals(policy, offer.inbound_spi, offered_group)),
      offer.selectors.to_string());
}

void delete_rejected_child(Transition& transition, ChainId chain_id, Spi inbound_spi) {
  transition.state.children.push_back({.id = generate_nonzero_id(transition.context.random),
                                       .chain_id = chain_id,
                                       .lifecycle = {.phase = SaPhase::deleting},
                                       .inbound_spi = inbound_spi});
}

}  // namespace ipsecgw::ike
