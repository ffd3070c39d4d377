#include "control_plane/scheduler/testing/simulated_fleet.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr int max_named_tunnel_count = 64;

proto::WorkerLoad summarize_worker(std::vector<std::pair<double, TunnelIndex>>& tunnels) {
  std::sort(tunnels.begin(), tunnels.end(), std::greater());
  proto::WorkerLoad summary;
  double total = 0;
  for (const auto& [utilization, index] : tunnels) {
    total += utilization;
    if (utilization == 0 || summary.busiest_tunnels_size() == max_named_tunnel_count) continue;
    proto::TunnelLoad& tunnel = *summary.add_busiest_tunnels();
    tunnel.set_tunnel_index(index);
    tunnel.set_utilization(static_cast<float>(utilization));
  }
  summary.set_utilization(static_cast<float>(total));
  return summary;
}

}  // namespace

void SimulatedFleet::start_node(const std::string& name, Callback callback) {
  const auto [entry, is_new] = machines_.try_emplace(name, loop_);
  Machine& machine = entry->second;
  machine.on_start = std::move(callback);
  if (!is_new) return;
  ++start_count_;
  StartBehavior behavior = start_policy_(name);
  behavior.node.name = name;
  machine.start_timer.start_once(behavior.delay, [this, &machine, behavior] {
    if (behavior.is_failure)
      return machine.on_start(make_error(ErrorCode::internal, "boot failure"));
    if (behavior.node.name.starts_with("frontend-")) {
      control_plane_.add_frontend("edge", behavior.node.capacity, nullptr, behavior.node.name);
    } else {
      machine.owner = control_plane_.add_node(behavior.node);
    }
    machine.on_start({});
  });
}

void SimulatedFleet::stop_node(const std::string& name, Callback callback) {
  const auto machine = machines_.extract(name);
  if (machine && machine.mapped().owner) control_plane_.remove_node(*machine.mapped().owner);
  if (name.starts_with("frontend-")) control_plane_.remove_frontend(name);
  loop_.post_task([callback = std::move(callback)] { callback({}); });
}

SimulatedFleet::WorkerTunnels SimulatedFleet::report_load(
    absl::FunctionRef<double(TunnelIndex)> get_utilization) {
  const ClusterState& state = control_plane_.get_state();
  WorkerTunnels tunnels;
  for (const auto& [index, entry] : state.placements.get_entries()) {
    tunnels[to_worker_id(entry.record.worker())].emplace_back(get_utilization(index), index);
  }
  ++report_count_;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    proto::NodeLoad summary;
    *summary.mutable_owner() = to_proto(owner);
    summary.set_sequence_number(report_count_);
    for (int index = 0; index < entry.record.node().workers_size(); ++index) {
      *summary.add_workers() = summarize_worker(tunnels[{owner, static_cast<WorkerIndex>(index)}]);
    }
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      if (auto& service = control_plane_.get_controller(index).service)
        service->get_pool_manager().handle_load(summary);
    }
  }
  return tunnels;
}

}  // namespace ipsecgw
