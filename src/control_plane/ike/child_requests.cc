#include "control_plane/ike/child_requests.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/limits.h"
#include "control_plane/ike/outbound_selection.h"
#include "control_plane/ike/reauthentication.h"
#include "control_plane/ike/selector_coverage.h"
#include "control_plane/ike/selector_partition.h"

namespace ipsecgw::ike {
namespace {

constexpr Duration peer_request_timeout = 5s;
const Failure temporary_failure{{NotifyType::temporary_failure}};
const Failure refusal{{NotifyType::ts_unacceptable}};

std::size_t count_selectors(const std::vector<ChildSelectors>& list) {
  std::size_t selector_count = 0;
  for (const ChildSelectors& selectors : list) selector_count += selectors.get_count();
  return selector_count;
}

void hold_requests(ChildRequests& requests, WallTime end_time) {
  requests.hold_end_time = std::max(requests.hold_end_time, end_time);
}

// An IKE SA that awaits its reauthentication gets no more children once its replacement exists.
const IkeSa* find_request_sa(const SessionState& state) {
  const IkeSa* sa = state.find_active_ike_sa();
  if (sa == nullptr || !sa->reauthentication.is_requested()) return sa;
  const auto replacement = std::ranges::find_if(state.ike_sas, [](const IkeSa& other) {
    return can_replace_other_sas(other) && !other.is_liveness_unconfirmed;
  });
  return replacement == state.ike_sas.end() ? sa : &*replacement;
}

void remember_children(SessionState& state) {
  std::vector<ChildSelectors>& known = state.child_requests.known_selectors;
  for (const ChildSa& child : state.children) {
    if (child.lifecycle.is_established() && std::ranges::count(known, child.selectors) == 0 &&
        !child.selectors.contains(state.policy_selectors)) {
      known.push_back(child.selectors);
    }
  }
  while (known.size() > max_established_child_count ||
         count_selectors(known) > max_established_selector_count) {
    known.erase(known.begin());
  }
}

// A device may have one IKE SA for each prefix. Appends the children of the others to own_children,
// unless they overlap those. An IKE SA that is about to end or is another device's does not count.
void append_other_children(const SessionState& state,
                           std::vector<const ChildSelectors*>& own_children) {
  const IkeSa* request_sa = find_request_sa(state);
  const std::size_t own_count = own_children.size();
  for (const IkeSa& sa : state.ike_sas) {
    if (request_sa == nullptr || sa.chain_id == state.child_requests.chain_id ||
        !sa.lifecycle.is_established() || sa.is_liveness_unconfirmed ||
        sa.reauthentication.is_requested() ||
        sa.path.remote.address != request_sa->path.remote.address) {
      continue;
    }
    for (const ChildSa& child : state.children) {
      const auto overlaps_child = [&](const auto* own) { return own->overlaps(child.selectors); };
      if (child.chain_id == sa.chain_id && child.lifecycle.is_established() &&
          std::ranges::none_of(std::span(own_children).first(own_count), overlaps_child)) {
        own_children.push_back(&child.selectors);
      }
    }
  }
}

// Whole pairs go first, because they make the fewest children.
std::optional<ChildSelectors> find_next_request(const Transition& transition,
                                                const std::vector<ChildSelectors>& refused) {
  const ChildRequests& requests = transition.state.child_requests;
  const ChildSelectors& required = transition.state.policy_selectors;
  std::vector<const ChildSelectors*> covered;
  for (const ChildSa& child : transition.state.children) {
    if (child.chain_id == requests.chain_id && child.lifecycle.is_established())
      covered.push_back(&child.selectors);
  }
  const std::size_t own_child_count = covered.size();
  if (own_child_count > 0) append_other_children(transition.state, covered);
  const std::size_t child_count = covered.size();
  const bool needs_one_child =
      transition.policy.peer_has_one_child && partition_selectors(required).size() == 1;
  if ((child_count > 0 && (needs_one_child || requests.is_suspended)) ||
      (requests.max_child_count != 0 && own_child_count >= requests.max_child_count) ||
      refused.size() >= max_refused_request_count ||
      count_selectors(refused) > max_established_selector_count) {
    return std::nullopt;
  }
  for (const ChildSelectors& selectors : refused) covered.push_back(&selectors);
  ChildSelectors replaced = keep_common_families(requests.replaced_selectors.narrow_to(required));
  if (!replaced.is_empty() && child_count > 0 &&
      std::ranges::none_of(
          covered, [&](const ChildSelectors* other) { return other->overlaps(replaced); })) {
    return replaced;
  }
  const bool needs_coverage = child_count == 0 || !transition.policy.accepts_partial_coverage;
  const MissingSelectors missing =
      needs_coverage ? find_missing_selectors(required, covered) : MissingSelectors();
  // As in a handshake, one child has both address families.
  if (!missing.whole_pairs.empty()) return covered.empty() ? required : missing.whole_pairs.front();
  for (const ChildSelectors& known : requests.known_selectors) {
    const auto overlaps_known = [&](const ChildSelectors* other) { return other->overlaps(known); };
    if (std::ranges::any_of(std::span(covered).first(child_count), overlaps_known)) continue;
    ChildSelectors selectors = keep_common_families(known.narrow_to(required));
    if (!selectors.is_empty() && std::ranges::none_of(refused, [&](const ChildSelectors& other) {
          return other.overlaps(selectors) && selectors.contains(other);
        })) {
      return selectors;
    }
  }
  if (!needs_coverage) return std::nullopt;
  if (!missing.remainders.empty()) return missing.remainders.front();
  const auto crossed = find_crossed_selectors(transition.state, required, refused);
  return crossed.empty() ? std::nullopt : std::optional(crossed.front());
}

// Some devices read only the first selector of a list, and Libreswan 4.10 refuses a list of over
// 15. So each round starts with another pair, and every second round has short lists.
ChildSelectors shape_request(ChildSelectors selectors, unsigned round_count, bool is_single_pair) {
  constexpr std::size_t short_list_size = 15;
  const unsigned first_index = is_single_pair ? round_count / 2 : round_count;
  const auto shape_list = [&](SelectorList& list, std::size_t offset) {
    std::rotate(list.begin(), list.begin() + static_cast<std::ptrdiff_t>(offset % list.size()),
                list.end());
    if (round_count % 2 == 1 && list.size() > short_list_size) list.resize(short_list_size);
  };
  shape_list(selectors.remote, first_index / selectors.local.size());
  shape_list(selectors.local, first_index);
  if (is_single_pair) {
    if (ChildSelectors common = keep_common_families(selectors); !common.is_empty())
      selectors = std::move(common);
    selectors.local.resize(1);
    std::stable_partition(selectors.remote.begin(), selectors.remote.end(),
                          [&](const TrafficSelector& selector) {
                            return selector.first_address.is_ipv4() ==
                                   selectors.local.front().first_address.is_ipv4();
                          });
    selectors.remote.resize(1);
  }
  return partition_selectors(selectors).front();
}

// 1 to 3 s after the first round, then 20 to 60 s, and at last 5 to 16 min. A device may narrow the
// selectors on purpose, and each round costs a key exchange and two writes to the store.
WallTime choose_next_round_time(const Transition& transition) {
  constexpr unsigned last_frequent_round = 30;
  constexpr unsigned max_doubling_count = 4;
  const ChildRequests& requests = transition.state.child_requests;
  const unsigned round_count =
      std::max(requests.round_count, std::max(requests.lost_child_count, 1U) - 1);
  const WallTime wall_time = transition.context.wall_time;
  const Duration delay =
      transition.choose_retry_time(round_count == 0 ? temporary_failure : refusal) - wall_time;
  const unsigned doubling_count = std::min(
      std::max(round_count, last_frequent_round) - last_frequent_round, max_doubling_count);
  return wall_time + delay * (1U << doubling_count);
}

void restart_rounds(ChildRequests& requests) {
  requests.refused_selectors.clear();
  requests.round_count = 0;
  requests.uses_single_pairs = false;
}

// Some devices refuse a request with several pairs. So every second round starts with one pair, and
// the second round tries each pair of whole prefixes.
bool continues_with_single_pairs(const SessionState& state, const ChildSelectors& refused,
                                 const Failure& failure) {
  const ChildSelectors& required = state.policy_selectors;
  return state.child_requests.round_count <= 1 &&
         failure.notify.type != NotifyType::no_additional_sas &&
         std::ranges::count(required.local, refused.local.front()) > 0 &&
         std::ranges::count(required.remote, refused.remote.front()) > 0;
}

std::optional<WallTime> find_start_time(Transition& transition) {
  ChildRequests& requests = transition.state.child_requests;
  if (!find_next_request(transition, {})) {
    restart_rounds(requests);
    return std::nullopt;
  }
  const bool is_round_complete = !requests.refused_selectors.empty() &&
                                 !find_next_request(transition, requests.refused_selectors);
  if (is_round_complete) requests.uses_single_pairs = false;
  return std::max(requests.hold_end_time,
                  is_round_complete ? requests.next_round_time : immediate_time);
}

}  // namespace

void schedule_child_request(Transition& transition) {
  const Policy& policy = transition.policy;
  ChildRequests& requests = transition.state.child_requests;
  requests.start_time.reset();
  const IkeSa* sa = find_request_sa(transition.state);
  if (sa == nullptr || !(policy.requests_missing_children || policy.creates_child_per_prefix_pair))
    return;
  if (std::exchange(requests.chain_id, sa->chain_id) != sa->chain_id) {
    requests.refused_selectors.clear();
    requests.uses_single_pairs = false;
    requests.replaced_selectors = {};
    requests.hold_end_time = immediate_time;
    if (!sa->keys.is_initiator()) await_peer_creations(transition);
  }
  remember_children(transition.state);
  requests.start_time = find_start_time(transition);
}

std::optional<ChildSelectors> take_child_request(Transition& transition) {
  const Policy& policy = transition.policy;
  ChildRequests& requests = transition.state.child_requests;
  std::optional<ChildSelectors> selectors =
      find_next_request(transition, requests.refused_selectors);
  if (!selectors) {
    requests.refused_selectors.clear();
    // Under these two policies, no request would follow for the other pairs.
    requests.uses_single_pairs = ++requests.round_count % 2 == 1 && !policy.peer_has_one_child &&
                                 !policy.accepts_partial_coverage;
    selectors = find_next_request(transition, {});
  }
  if (!selectors) return std::nullopt;
  return shape_request(std::move(*selectors), requests.round_count,
                       requests.uses_single_pairs || policy.creates_child_per_prefix_pair);
}

ChildSelectors get_first_child_selectors(const Policy& policy) {
  return shape_request(get_policy_selectors(policy), /*round_count=*/0,
                       policy.creates_child_per_prefix_pair);
}

void record_child_acceptance(Transition& transition, const ChildSa& child) {
  ChildRequests& requests = transition.state.child_requests;
  // After a backoff, the peer may rather have got a new configuration, which takes fewer children.
  if (std::exchange(requests.round_count, 0) > 1) requests.uses_single_pairs = false;
  requests.postponement_count = 0;
  record_request_response(transition, &child);
}

void record_child_refusal(Transition& transition, ChainId chain_id, const ChildSelectors& selectors,
                          const Failure& failure) {
  ChildRequests& requests = transition.state.child_requests;
  if (chain_id != requests.chain_id) return;
  constexpr unsigned max_postponement_count = 10;
  if (failure.notify.type != NotifyType::temporary_failure) {
    requests.postponement_count = 0;
  } else if (++requests.postponement_count <= max_postponement_count) {
    return hold_requests(requests, transition.choose_retry_time(failure));
  }
  record_request_response(transition, nullptr);
  if (selectors.is_empty() || !continues_with_single_pairs(transition.state, selectors, failure))
    requests.uses_single_pairs = false;
  std::erase_if(requests.known_selectors, [&](const ChildSelectors& known) {
    return known.overlaps(selectors) && known.contains(selectors);
  });
  defer_child_request(transition, selectors);
}

void defer_child_request(Transition& transition, const ChildSelectors& selectors) {
  ChildRequests& requests = transition.state.child_requests;
  if (requests.refused_selectors.size() < max_refused_request_count)
    requests.refused_selectors.push_back(selectors);
  requests.next_round_time = choose_next_round_time(transition);
}

void await_peer_creations(Transition& transition) {
  hold_requests(transition.state.child_requests,
                transition.context.wall_time + peer_request_timeout);
}

void await_peer_replacement(Transition& transition) {
  hold_requests(transition.state.child_requests, transition.choose_retry_time(temporary_failure));
}

void reset_child_backoff(Transition& transition) {
  ChildRequests& requests = transition.state.child_requests;
  const IkeSa* sa = find_request_sa(transition.state);
  if (requests.start_time || requests.is_suspended ||
      (transition.policy.requests_missing_children && sa != nullptr &&
       sa->chain_id != requests.chain_id)) {
    transition.effects.must_store = true;
  }
  restart_rounds(requests);
  requests.is_suspended = false;
}

}  // namespace ipsecgw::ike
