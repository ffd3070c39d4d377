#include "control_plane/ike/outbound_selection.h"

#include <algorithm>
#include <bit>

#include "control_plane/ike/selector_coverage.h"

namespace ipsecgw::ike {
namespace {

bool has_each_selector(const ChildSelectors& selectors, const ChildSelectors& other) {
  const auto has_each = [](const SelectorList& list, const SelectorList& elements) {
    return std::ranges::all_of(elements, [&](const TrafficSelector& element) {
      return std::ranges::find(list, element) != list.end();
    });
  };
  return has_each(selectors.local, other.local) && has_each(selectors.remote, other.remote);
}

// strongSwan accepts a packet on each child that has the same selectors as its policy's child.
bool are_interchangeable(const ChildSelectors& left, const ChildSelectors& right) {
  return has_each_selector(left, right) && has_each_selector(right, left);
}

// Whether the peer accepts the packets of some pair of selectors only on the newer of the two.
bool compete_for_policy(const ChildSelectors& left, const ChildSelectors& right) {
  return std::ranges::find_first_of(left.local, right.local) != left.local.end() &&
         std::ranges::find_first_of(left.remote, right.remote) != left.remote.end() &&
         !are_interchangeable(left, right);
}

const IkeSa* find_usable_ike_sa(const SessionState& state, ChainId chain_id) {
  const auto sa = std::find_if(state.ike_sas.rbegin(), state.ike_sas.rend(), [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.lifecycle.is_usable();
  });
  return sa == state.ike_sas.rend() ? nullptr : &*sa;
}

bool has_overdue_request(const SessionState& state, ChainId chain_id) {
  return std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.request && sa.request->transmission_count > 1;
  });
}

// An IKE SA that stops answering while the peer creates another belongs to a peer that restarted,
// unless the other does not answer either.
bool is_live_substitute(const SessionState& state, const ChildSa& substitute,
                        const ChildSa& child) {
  return substitute.chain_id == child.chain_id ||
         !has_overdue_request(state, substitute.chain_id) ||
         has_overdue_request(state, child.chain_id);
}

// Whether child replaces a live child, duplicates one, or overlaps only live ones of other IKE SAs.
// The last ends at its phase_end_time, since the peer may already drop the packets on those.
bool has_substitute(const SessionState& state, const ChildSa& child, WallTime wall_time) {
  bool has_duplicate = false;
  bool takes_policy = false;  // From a child that it does not duplicate.
  bool has_live_overlap = false;
  bool has_dead_overlap = false;
  for (const ChildSa& other : state.children) {
    if (!other.lifecycle.is_usable() || other.awaits_confirmation ||
        (other.is_discarded() && !child.is_discarded())) {
      continue;
    }
    const bool is_live = is_live_substitute(state, other, child);
    if (other.successor_id == child.id) return true;
    if (are_interchangeable(other.selectors, child.selectors)) {
      has_duplicate = has_duplicate || is_live;
    } else if (compete_for_policy(other.selectors, child.selectors)) {
      takes_policy = true;
    }
    if (other.chain_id != child.chain_id && other.selectors.overlaps(child.selectors))
      (is_live ? has_live_overlap : has_dead_overlap) = true;
  }
  return (has_duplicate && !takes_policy) ||
         (has_live_overlap && !has_dead_overlap && wall_time < child.lifecycle.phase_end_time);
}

// A selector that lies within another, and the difference of their specificities.
using NestedSelector = std::pair<const TrafficSelector*, std::uint32_t>;

// The peer decides the number of nested selectors and crossings, so both are limited.
constexpr std::size_t max_crossing_count = 64;

std::vector<NestedSelector> list_nested_selectors(const SelectorList& inner_list,
                                                  const SelectorList& outer_list) {
  std::vector<NestedSelector> nested;
  for (const TrafficSelector& inner : inner_list) {
    for (const TrafficSelector& outer : outer_list) {
      if (outer.contains(inner) && outer != inner && nested.size() < max_crossing_count)
        nested.emplace_back(&inner, get_specificity(inner) - get_specificity(outer));
    }
  }
  return nested;
}

// Returns the common pair of selectors of each, and the rank of its children.
std::vector<std::pair<ChildSelectors, unsigned>> list_crossings(const SessionState& state) {
  std::vector<std::pair<ChildSelectors, unsigned>> crossings;
  for (const ChildSa& left : state.children) {
    for (const ChildSa& right : state.children) {
      if (&left == &right || !left.lifecycle.is_established() || !right.lifecycle.is_established())
        continue;
      const auto locals = list_nested_selectors(left.selectors.local, right.selectors.local);
      if (locals.empty() || get_outbound_rank(state, left) != get_outbound_rank(state, right))
        continue;
      for (const auto& [remote, remote_difference] :
           list_nested_selectors(right.selectors.remote, left.selectors.remote)) {
        for (const auto& [local, local_difference] : locals) {
          if (local_difference != remote_difference) continue;
          if (crossings.size() == max_crossing_count) return crossings;
          crossings.emplace_back(ChildSelectors{{*local}, {*remote}},
                                 get_outbound_rank(state, left));
        }
      }
    }
  }
  return crossings;
}

}  // namespace

unsigned get_outbound_rank(const SessionState& state, const ChildSa& child) {
  if (!child.lifecycle.is_usable() || child.is_discarded()) return 0;
  const IkeSa* sa = find_usable_ike_sa(state, child.chain_id);
  const IkeSa* active_sa = state.find_active_ike_sa();
  const bool is_silent = sa != nullptr && sa->is_liveness_unconfirmed;
  const bool is_other_device = sa != nullptr && active_sa != nullptr &&
                               sa->path.remote.address != active_sa->path.remote.address;
  return 1 + (child.awaits_confirmation ? 0 : 4) + (is_silent ? 0 : 2) + (is_other_device ? 0 : 1);
}

std::uint32_t get_specificity(const TrafficSelector& selector) {
  const std::uint32_t prefix_length = selector.get_covering_prefix().length;
  const std::uint32_t port_prefix_length =
      std::countl_zero(static_cast<std::uint16_t>(selector.first_port ^ selector.last_port));
  // The sums of two selectors' lower terms stay below the weight of the next higher term.
  return prefix_length * 256 + (selector.ip_protocol != 0 ? 64 : 0) + port_prefix_length;
}

bool is_outbound_enabled(const SessionState& state, const ChildSa& child) {
  const unsigned rank = get_outbound_rank(state, child);
  if (rank == 0) return false;
  bool is_newer = false;
  for (const ChildSa& other : state.children) {
    if (&other == &child) {
      is_newer = true;
    } else if (other.selectors.contains(child.selectors)) {
      const unsigned other_rank = get_outbound_rank(state, other);
      if (other_rank > rank ||
          (other_rank == rank && is_newer && has_each_selector(other.selectors, child.selectors))) {
        return false;
      }
    }
  }
  return true;
}

std::vector<ChildSelectors> find_crossed_selectors(const SessionState& state,
                                                   const ChildSelectors& policy_selectors,
                                                   std::span<const ChildSelectors> ignored) {
  std::vector<ChildSelectors> crossed;
  for (const auto& entry : list_crossings(state)) {
    const ChildSelectors& crossing = entry.first;
    std::vector<ChildSelectors> resolved(ignored.begin(), ignored.end());
    for (const ChildSa& child : state.children) {
      if (!child.lifecycle.is_established() ||
          (!child.is_discarded() && get_outbound_rank(state, child) < entry.second)) {
        continue;
      }
      ChildSelectors& inner = resolved.emplace_back(child.selectors);
      std::erase_if(inner.local, [&](const auto& own) { return !crossing.local[0].contains(own); });
      std::erase_if(inner.remote,
                    [&](const auto& own) { return !crossing.remote[0].contains(own); });
    }
    std::vector<const ChildSelectors*> covered;
    covered.reserve(resolved.size());
    for (const ChildSelectors& selectors : resolved) covered.push_back(&selectors);
    const MissingSelectors missing =
        find_missing_selectors(crossing.narrow_to(policy_selectors), covered);
    crossed.insert(crossed.end(), missing.whole_pairs.begin(), missing.whole_pairs.end());
    crossed.insert(crossed.end(), missing.remainders.begin(), missing.remainders.end());
  }
  return crossed;
}

const IkeSa* find_path_owner(const SessionState& state, SaId child_id) {
  const auto child = std::ranges::find(state.children, child_id, &ChildSa::id);
  const IkeSa* owner =
      child == state.children.end() ? nullptr : find_usable_ike_sa(state, child->chain_id);
  if (owner != nullptr) return owner;
  unsigned highest_rank = 1;
  for (const ChildSa& other : state.children) {
    const unsigned rank = get_outbound_rank(state, other);
    if (rank < highest_rank) continue;
    highest_rank = rank;
    owner = find_usable_ike_sa(state, other.chain_id);
  }
  return owner != nullptr ? owner : state.find_newest_usable_ike_sa();
}

void confirm_children_without_substitute(Transition& transition) {
  for (ChildSa& child : transition.state.children) {
    if (child.awaits_confirmation &&
        !has_substitute(transition.state, child, transition.context.wall_time))
      transition.confirm_child(child);
  }
}

bool has_competing_request(const SessionState& state, const ChildSa& child) {
  return std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
    const auto* task = sa.find_task<CreateChildTask>();
    if (task == nullptr || task->rekeyed_child_id == child.id || sa.is_liveness_unconfirmed)
      return false;
    const ChildSelectors& requested = task->child_offer.selectors;
    if (task->rekeyed_child_id != 0) return compete_for_policy(requested, child.selectors);
    // The peer can narrow the request to a pair that child has.
    return requested.overlaps(child.selectors) && !are_interchangeable(requested, child.selectors);
  });
}

void rekey_children_of_unknown_order(Transition& transition) {
  SessionState& state = transition.state;
  for (const IkeSa& sa : state.ike_sas) {
    ChildSa* child = state.find_child(sa.last_response_child_id);
    if (child == nullptr || child->lifecycle.failed_rekey_count != 0) continue;
    const auto has_competing_response = [&](const IkeSa& other_sa) {
      const ChildSa* other = state.find_child(other_sa.last_response_child_id);
      return other != nullptr && other->lifecycle.is_established() &&
             compete_for_policy(other->selectors, child->selectors) &&
             std::chrono::abs(child->lifecycle.phase_end_time - other->lifecycle.phase_end_time) <
                 3 * ChildSa::confirmation_timeout;
    };
    if (has_competing_request(state, *child) ||
        std::ranges::any_of(state.ike_sas, has_competing_response)) {
      // Without a random delay, two ends that follow this rule would cross for ever.
      const Duration delay = transition.context.random.generate_integer<std::uint8_t>() * 4ms;
      std::optional<WallTime>& rekey_time = child->lifecycle.rekey_time;
      rekey_time =
          std::min(rekey_time.value_or(WallTime::max()), transition.context.wall_time + delay);
    }
  }
}

}  // namespace ipsecgw::ike
