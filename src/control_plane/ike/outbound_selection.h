// Which child carries an outbound packet. Linux accepts a packet only on the child of its most
// specific policy, which is the newest if several children have the same pair of selectors. So ESP
// chooses by rank, then by the sum of the two selectors' specificities, and then the newest.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Zero if child cannot send. In order of weight, it is higher if the peer is known to have the
// child, if its IKE SA answers, and if that SA has the peer address of the active one. One device
// shares its policies among its IKE SAs, so those have the same rank.
[[nodiscard]] unsigned get_outbound_rank(const SessionState& state, const ChildSa& child);

// Follows the priority that strongSwan gives to a policy: prefix length, protocol, and then ports.
[[nodiscard]] std::uint32_t get_specificity(const TrafficSelector& selector);

// Whether child can send, and no other child takes all of its packets.
[[nodiscard]] bool is_outbound_enabled(const SessionState& state, const ChildSa& child);

// Two children cross if one has the narrower local selector, the other the narrower remote one, and
// the sums are equal. Linux then takes the policy that is older, which the local end cannot know.
// Returns the addresses of the policy in such crossings that no narrower child and no element of
// ignored has. A child for them is more specific than both.
[[nodiscard]] std::vector<ChildSelectors> find_crossed_selectors(
    const SessionState& state, const ChildSelectors& policy_selectors,
    std::span<const ChildSelectors> ignored = {});

// See Session::get_path().
[[nodiscard]] const IkeSa* find_path_owner(const SessionState& state, SaId child_id);

// Clears awaits_confirmation of each child whose packets no other child can carry meanwhile.
void confirm_children_without_substitute(Transition& transition);

// If the exchanges that create two children overlap in time, the ends can disagree on which is the
// newest. That matters if the children have a pair of selectors in common, and differ otherwise.
// This says whether such an exchange of the local end is pending, for which child's rekey waits.
[[nodiscard]] bool has_competing_request(const SessionState& state, const ChildSa& child);
// Rekeys such a child if the peer has created it, which makes it the newest at both ends.
void rekey_children_of_unknown_order(Transition& transition);

}  // namespace ipsecgw::ike
