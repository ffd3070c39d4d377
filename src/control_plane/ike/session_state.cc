#include "control_plane/ike/session_state.h"

#include <algorithm>

#include "control_plane/ike/limits.h"

namespace ipsecgw::ike {
namespace {

// Returns the newest element of list that satisfies predicate, or null.
template <typename List, typename Predicate>
auto* find_newest(List& list, const Predicate& predicate) {
  const auto found = std::find_if(list.rbegin(), list.rend(), predicate);
  return found == list.rend() ? nullptr : &*found;
}

void move_timers_back(Duration offset, SessionState& state) {
  const auto move_time = [&](WallTime& time) { time = std::max(time - offset, immediate_time); };
  const auto move_lifecycle = [&](Lifecycle& lifecycle) {
    if (lifecycle.rekey_time) move_time(*lifecycle.rekey_time);
    if (lifecycle.expiry_time) move_time(*lifecycle.expiry_time);
    if (lifecycle.postponement_end_time) move_time(*lifecycle.postponement_end_time);
    move_time(lifecycle.phase_end_time);
  };
  for (IkeSa& sa : state.ike_sas) {
    move_lifecycle(sa.lifecycle);
    if (sa.liveness_check_time) move_time(*sa.liveness_check_time);
    if (sa.incomplete_sa) move_time(sa.incomplete_sa->expiry_time);
    if (sa.reauthentication.time) move_time(*sa.reauthentication.time);
    if (sa.reauthentication.notice_time) move_time(*sa.reauthentication.notice_time);
  }
  for (ChildSa& child : state.children) move_lifecycle(child.lifecycle);
  ChildRequests& requests = state.child_requests;
  if (requests.start_time) move_time(*requests.start_time);
  move_time(requests.hold_end_time);
  move_time(requests.next_round_time);
  move_time(requests.response_time);
  move_time(requests.reopening_end_time);
}

}  // namespace

Spi IkeSa::get_pending_inbound_spi() const {
  if (const auto* task = find_task<AuthTask>()) return task->child_offer.inbound_spi;
  if (const auto* task = find_task<CreateChildTask>()) return task->child_offer.inbound_spi;
  return 0;
}

bool HandshakeHistory::may_contain(const Entry& entry) const {
  return entry.store_revision < min_store_revision || std::ranges::count(entries, entry) != 0;
}

void HandshakeHistory::add_entry(const Entry& entry) {
  constexpr std::size_t max_entry_count = 16;
  entries.insert(
      std::ranges::upper_bound(entries, entry.store_revision, {}, &Entry::store_revision), entry);
  if (entries.size() > max_entry_count) {
    min_store_revision =
        std::min(entries.front().store_revision + 1, entries.back().store_revision);
    entries.erase(entries.begin());
  }
}

bool SessionState::has_clock_jumped_back(WallTime wall_time) const {
  constexpr Duration max_clock_skew = 1s;  // Between the successive owners of a session.
  return wall_time + max_clock_skew < last_step_time;
}

void SessionState::set_wall_time(WallTime wall_time) {
  if (has_clock_jumped_back(wall_time)) move_timers_back(last_step_time - wall_time, *this);
  last_step_time = wall_time;
}

IkeSa* SessionState::find_ike_sa(IkeSpi local_spi) {
  return find_newest(ike_sas,
                     [&](const IkeSa& sa) { return sa.keys.get_local_spi() == local_spi; });
}

IkeSa* SessionState::find_established_ike_sa(ChainId chain_id) {
  return find_newest(ike_sas, [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.lifecycle.is_established();
  });
}

const IkeSa* SessionState::find_newest_usable_ike_sa() const {
  return find_newest(ike_sas, [](const IkeSa& sa) { return sa.lifecycle.is_usable(); });
}

const IkeSa* SessionState::find_active_ike_sa() const {
  const IkeSa* answering_sa = find_newest(ike_sas, [](const IkeSa& sa) {
    return sa.lifecycle.is_established() && !sa.is_liveness_unconfirmed;
  });
  if (answering_sa != nullptr) return answering_sa;
  return find_newest(ike_sas, [](const IkeSa& sa) { return sa.lifecycle.is_established(); });
}

ChildSa* SessionState::find_child(SaId child_id) {
  return find_newest(children, [&](const ChildSa& child) { return child.id == child_id; });
}

ChildSa* SessionState::find_child(ChainId chain_id, Spi outbound_spi) {
  return find_newest(children, [&](const ChildSa& child) {
    return child.chain_id == chain_id && child.outbound_spi == outbound_spi &&
           child.lifecycle.phase < SaPhase::lingering;
  });
}

DhGroup SessionState::find_child_group(ChainId chain_id) const {
  const auto sa = std::ranges::find(ike_sas, chain_id, &IkeSa::chain_id);
  if (sa == ike_sas.end()) return DhGroup::none;
  for (const ChildSa& child : children) {
    const DhGroup group = child.suite.group;
    if (child.chain_id == chain_id && group != DhGroup::none && group != sa->keys.suite.group)
      return group;
  }
  return DhGroup::none;
}

std::size_t SessionState::count_established_ike_sas() const {
  return std::ranges::count_if(ike_sas,
                               [](const IkeSa& sa) { return sa.lifecycle.is_established(); });
}

bool SessionState::is_at_ike_sa_limit() const {
  return count_established_ike_sas() >= max_established_ike_sa_count;
}

bool SessionState::has_covering_child(ChainId chain_id, const ChildSelectors& selectors) const {
  return std::ranges::any_of(children, [&](const ChildSa& child) {
    return child.chain_id == chain_id && child.lifecycle.is_established() &&
           child.selectors.contains(selectors);
  });
}

bool SessionState::has_pending_ike_rekey(ChainId chain_id) const {
  return std::ranges::any_of(ike_sas, [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.lifecycle.is_usable() &&
           sa.find_task<RekeyIkeTask>() != nullptr;
  });
}

}  // namespace ipsecgw::ike
