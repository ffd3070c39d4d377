#include "control_plane/api/move_waiter.h"

#include "control_plane/store/activated_worker.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

WorkerId get_assigned_worker(const ClusterState& state, TunnelIndex index) {
  return to_worker_id(state.assignments.find_record(index)->worker());
}

// Returns an empty name if the node's record has been deleted.
std::string get_assigned_node_name(const ClusterState& state, TunnelIndex index) {
  const auto* record = state.nodes.find_record(get_assigned_worker(state, index).owner);
  return record == nullptr ? "" : record->node().name();
}

}  // namespace

MoveWaiter::MoveWaiter(ControllerContext& context) : context_(context) {
  const auto listener = [this](TunnelIndex index, const auto*... /*entries*/) {
    notify_waiters(index);
  };
  subscriptions_ = {context.state.tunnels.add_listener(listener),
                    context.state.assignments.add_listener(listener),
                    context.state.placements.add_listener(listener)};
}

void MoveWaiter::wait_for_move(TunnelIndex index, const std::string& node_name, Callback callback) {
  const ClusterState& state = context_.state;
  const auto waiter = waiters_.emplace(
      index, Waiter{state.tunnels.find_record(index)->uid(),
                    node_name.empty() ? get_assigned_node_name(state, index) : node_name,
                    std::move(callback), std::make_unique<Timer>(context_.loop)});
  waiter->second.timer->start_once(move_timeout, [this, waiter] {
    waiters_.extract(waiter).mapped().callback(/*is_complete=*/false);
  });
  notify_waiters(index);
}

std::optional<Expected<bool>> MoveWaiter::find_outcome(TunnelIndex index,
                                                       const Waiter& waiter) const {
  const ClusterState& state = context_.state;
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  if (tunnel == nullptr || tunnel->is_deleted() || tunnel->uid() != waiter.tunnel_uid) {
    return make_error(ErrorCode::not_found, "the tunnel was deleted during the move");
  }
  const proto::PlacementRecord* placement = state.placements.find_record(index);
  if (placement == nullptr || !placement->is_active() ||
      to_worker_id(placement->worker()) != get_assigned_worker(state, index)) {
    return std::nullopt;
  }
  const std::string node_name = get_assigned_node_name(state, index);
  if (node_name == waiter.node_name) return Expected<bool>(true);
  return make_error(ErrorCode::failed_precondition,
                    "a failover, drain or later move put the tunnel on node '{}' instead",
                    node_name);
}

void MoveWaiter::notify_waiters(TunnelIndex index) {
  for (auto [waiter, end] = waiters_.equal_range(index); waiter != end;) {
    const auto current = waiter++;
    if (const auto outcome = find_outcome(index, current->second)) {
      waiters_.extract(current).mapped().callback(*outcome);
    }
  }
}

}  // namespace ipsecgw
