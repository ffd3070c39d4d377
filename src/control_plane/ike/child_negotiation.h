// The SA and TS payloads that create a child, in IKE_AUTH and in CREATE_CHILD_SA alike.
#pragma once

#include "control_plane/ike/negotiation.h"
#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// The outcome of a child's negotiation, before it has keys.
struct ChildTerms {
  Selection<EspSuite> selection;
  ChildSelectors selectors;
  bool accepts_later_fragments = false;  // The peer sent NON_FIRST_FRAGMENTS_ALSO.
};

// What the local end brings to the negotiation of one child.
struct ChildConstraints {
  Role local_role;
  ChainId chain_id;
  ChildSelectors allowed_selectors;
  // The group of the request's KE payload, or none. nullopt in IKE_AUTH, which ignores groups.
  std::optional<DhGroup> offered_group;
  SaId rekeyed_child_id = 0;
  // The new child replaces the children that it contains.
  bool replaces_covered_children = false;
};

inline constexpr std::string_view excluded_selectors_reason =
    "the tunnel's prefixes no longer include its selectors";

[[nodiscard]] ChildSelectors get_policy_selectors(const Policy& policy);
// The selectors for a successor of child. They are empty if policy no longer allows child.
[[nodiscard]] ChildSelectors get_rekey_selectors(const Policy& policy, const ChildSa& child);
[[nodiscard]] Spi allocate_inbound_spi(Transition& transition);

// Sets the SA and TS payloads of request. offered_group is as in ChildConstraints.
void add_child_offer(const EspPolicy& policy, const ChildOffer& offer,
                     std::optional<DhGroup> offered_group, Payloads& request);

// Whether a child with selectors has every packet that policy still allows on child.
[[nodiscard]] bool is_covered_by(const Policy& policy, const ChildSa& child,
                                 const ChildSelectors& selectors);

// Fails if the chain has no room for a child with selectors.
[[nodiscard]] Negotiated<void> check_child_limits(const Transition& transition,
                                                  const ChildConstraints& constraints,
                                                  const ChildSelectors& selectors);

// Selects from the peer's request, or checks the peer's response.
[[nodiscard]] Negotiated<ChildTerms> negotiate_child(const Transition& transition,
                                                     const ChildConstraints& constraints,
                                                     const Payloads& peer_payloads);

// Sets the SA and TS payloads of response.
void add_child_answer(const ChildTerms& terms, Spi inbound_spi, Payloads& response);

// Adds an established child to the chain of sa.
ChildSa& add_child(Transition& transition, const IkeSa& sa, const ChildTerms& terms,
                   Spi inbound_spi, const KeyAgreement& agreement);

void report_child(Transition& transition, EventKind kind, Side initiator, const ChildSa& child);

// Fails with the first error notification in response, and names what was offered.
[[nodiscard]] Negotiated<void> check_child_refusal(const EspPolicy& policy, const ChildOffer& offer,
                                                   std::optional<DhGroup> offered_group,
                                                   const Payloads& response);

// Deletes the child that the peer created with a response that the local end cannot accept.
void delete_rejected_child(Transition& transition, ChainId chain_id, Spi inbound_spi);

}  // namespace ipsecgw::ike
