#include "control_plane/ike/child_request_losses.h"

#include <algorithm>

#include "control_plane/ike/child_requests.h"

namespace ipsecgw::ike {
namespace {

// A deletion within this time of a response may be its effect.
constexpr Duration child_observation_time = 30s;
constexpr Duration ike_sa_observation_time = 5s;

Duration get_age(const Transition& transition, const ChildSa& established_child) {
  return transition.context.wall_time - established_child.lifecycle.phase_end_time +
         ChildSa::confirmation_timeout;
}

std::size_t count_established_children(const SessionState& state, ChainId chain_id) {
  return std::ranges::count_if(state.children, [&](const ChildSa& child) {
    return child.chain_id == chain_id && child.lifecycle.is_established();
  });
}

void report_restriction(Transition& transition, std::string reason) {
  transition.effects.events.push_back({.kind = EventKind::negotiation_failed,
                                       .initiator = Side::local,
                                       .reason = std::move(reason),
                                       .cause = "child_requests_stopped"});
}

// A change of the policy may remove the cause, so it allows one more request.
void suspend_requests(Transition& transition, bool is_cause_certain) {
  ChildRequests& requests = transition.state.child_requests;
  requests.is_suspended = true;
  const bool is_final = is_cause_certain && requests.lost_ike_sa_count >= 2;
  if (is_final) requests.max_child_count = 1;
  report_restriction(
      transition,
      fmt::format("the IKE SA ended after a request for a missing child SA, so no such request "
                  "follows until the tunnel is {}",
                  is_final ? "reset" : "changed or reset"));
}

void count_lost_ike_sa(ChildRequests& requests) {
  ++requests.lost_ike_sa_count;
  requests.response_time = immediate_time;
}

bool has_working_requests_sa(const SessionState& state, const IkeSa& sa) {
  return sa.chain_id == state.child_requests.chain_id && sa.lifecycle.is_established() &&
         count_established_children(state, sa.chain_id) > 0;
}

}  // namespace

void record_request_response(Transition& transition, const ChildSa* child) {
  ChildRequests& requests = transition.state.child_requests;
  const WallTime wall_time = transition.context.wall_time;
  const WallTime previous_time = std::exchange(requests.response_time, wall_time);
  if (previous_time != immediate_time && previous_time + ike_sa_observation_time < wall_time)
    requests.lost_ike_sa_count = 0;
  if (requests.created_child_id != 0) {
    const ChildSa* previous = transition.state.find_child(requests.created_child_id);
    if (previous == nullptr || get_age(transition, *previous) > child_observation_time)
      requests.lost_child_count = 0;
    if (previous == nullptr || previous->selectors.overlaps(requests.replaced_selectors))
      requests.replaced_selectors = {};
  }
  if (child == nullptr) return;
  requests.created_child_id = child->id;
  // Whether it replaces another child in turn must show before the next request.
  if (child->selectors.overlaps(requests.replaced_selectors) &&
      count_established_children(transition.state, child->chain_id) > 1) {
    await_peer_creations(transition);
  }
}

void record_peer_creation(Transition& transition, const ChildSa& child) {
  ChildRequests& requests = transition.state.child_requests;
  if (requests.created_child_id == 0 && child.selectors.overlaps(requests.replaced_selectors))
    requests.created_child_id = child.id;
}

// A deletion may be a coincidence. So the deleted child is restored, which also returns to what the
// peer had chosen. An administrator may delete another just then, so the peer counts as having a
// limit of children only if both deletions recur after a backoff.
void record_peer_deletion(Transition& transition, const ChildSa& child) {
  constexpr unsigned max_loss_count = 4;
  SessionState& state = transition.state;
  ChildRequests& requests = state.child_requests;
  const ChildSa* created = state.find_child(requests.created_child_id);
  if (created == nullptr || child.chain_id != created->chain_id ||
      requests.response_time + child_observation_time < transition.context.wall_time ||
      state.has_covering_child(child.chain_id, child.selectors)) {
    return;
  }
  const bool is_replaced = created->lifecycle.is_established();
  if (is_replaced ? get_age(transition, *created) > child_observation_time : created != &child)
    return;
  requests.created_child_id = 0;
  ++requests.lost_child_count;
  if (is_replaced && !created->selectors.overlaps(requests.replaced_selectors)) {
    if (requests.replaced_selectors.is_empty()) requests.replaced_selectors = child.selectors;
    return;
  }
  requests.replaced_selectors = {};
  if (is_replaced && requests.lost_child_count >= max_loss_count) {
    requests.max_child_count = count_established_children(state, child.chain_id);
    report_restriction(transition,
                       fmt::format("the device deletes a child SA for each new one beyond {}, so "
                                   "no more are requested until the tunnel is reset",
                                   requests.max_child_count));
  } else if (requests.lost_child_count > 1) {
    defer_child_request(transition, child.selectors);
  }
}

void record_peer_deletion(Transition& transition, const IkeSa& sa) {
  ChildRequests& requests = transition.state.child_requests;
  const auto* task = sa.find_task<CreateChildTask>();
  if (!has_working_requests_sa(transition.state, sa) ||
      ((task == nullptr || task->rekeyed_child_id != 0) &&
       requests.response_time + ike_sa_observation_time < transition.context.wall_time)) {
    return;
  }
  // A peer also deletes its IKE SA to reauthenticate or to stop, which may cross one request.
  count_lost_ike_sa(requests);
  if (requests.lost_ike_sa_count >= 2) suspend_requests(transition, /*is_cause_certain=*/false);
}

void record_fatal_request(Transition& transition, const IkeSa& sa, const Task& task,
                          bool is_peer_alive) {
  ChildRequests& requests = transition.state.child_requests;
  const auto* child_task = std::get_if<CreateChildTask>(&task);
  if (child_task == nullptr) return;
  requests.omits_kem_proposal = true;
  if (child_task->rekeyed_child_id != 0 || !has_working_requests_sa(transition.state, sa)) return;
  const bool has_answered_before = requests.response_time != immediate_time;
  count_lost_ike_sa(requests);
  if (is_peer_alive || !has_answered_before) suspend_requests(transition, is_peer_alive);
}

void forget_request_losses(Transition& transition) {
  ChildRequests& requests = transition.state.child_requests;
  if (requests.is_suspended || requests.max_child_count != 0) transition.effects.must_store = true;
  requests.is_suspended = false;
  requests.max_child_count = 0;
  requests.lost_ike_sa_count = requests.lost_child_count = 0;
}

}  // namespace ipsecgw::ike
