#include "data_plane/steering/node_links.h"

namespace ipsecgw {
namespace {

constexpr int max_extra_passive_round_count = 4;
constexpr int hosting_nodes_per_passive_round = 24;
// Each probe is a datagram of its own, so hundreds at once would delay packets by milliseconds.
constexpr int max_burst_size = 16;
constexpr Duration burst_interval = 1ms;

}  // namespace

NodeLinks::NodeLinks(LinkPort& port, Duration failure_timeout, TimePoint start_time)
    : port_(port), liveness_(failure_timeout, start_time) {}

void NodeLinks::handle_node_added(const OwnerId& owner, std::span<const Endpoint> workers) {
  IPSECGW_CHECK(!workers.empty(), "owner {} has no workers", owner.to_string());
  for (WorkerIndex index = 0; index < workers.size(); ++index) {
    const LinkMemberId worker = make_link_member_id(WorkerId{owner, index});
    port_.add_member(worker, workers[index]);
    nodes_[owner].workers.push_back(worker);
    owners_by_worker_[worker] = owner;
  }
  schedule_.push_front({.owner = owner});
}

void NodeLinks::handle_node_removed(const OwnerId& owner) {
  for (const LinkMemberId worker : nodes_.at(owner).workers) {
    port_.remove_member(worker);
    owners_by_worker_.erase(worker);
  }
  hosting_node_count_ -= static_cast<int>(nodes_.at(owner).has_tunnels);
  nodes_.erase(owner);
  silent_owners_.erase(owner);
  std::erase_if(schedule_, [&](const ScheduledProbe& probe) { return probe.owner == owner; });
}

void NodeLinks::handle_tunnel_switched(TunnelIndex tunnel_index, Epoch epoch,
                                       LinkMemberId previous_worker) {
  if (!port_.has_member(previous_worker)) return;
  port_.write_record(
      previous_worker,
      {.type = LinkRecordType::end_marker, .tunnel_index = tunnel_index, .epoch = epoch});
}

TimePoint NodeLinks::probe_nodes(const SteeringTable& table, TimePoint current_time) {
  liveness_.advance_time(current_time);
  if (schedule_.empty()) return TimePoint::max();
  if (current_time >= next_burst_time_) {
    for (int count = 0; count < max_burst_size && schedule_.front().due_time <= current_time;
         ++count) {
      const OwnerId owner = schedule_.front().owner;
      schedule_.pop_front();
      schedule_.push_back({owner, current_time + liveness_.get_timings().heartbeat_interval});
      probe_node(owner, table.has_tunnels(owner));
      next_burst_time_ = current_time + burst_interval;
    }
  }
  return std::max(schedule_.front().due_time, next_burst_time_);
}

void NodeLinks::probe_node(const OwnerId& owner, bool has_tunnels) {
  const LivenessTimings& timings = liveness_.get_timings();
  Node& node = nodes_.at(owner);
  ProbeState& probe = node.probe;
  hosting_node_count_ += static_cast<int>(has_tunnels) - static_cast<int>(node.has_tunnels);
  node.has_tunnels = has_tunnels;
  if (!probe.first_unanswered_time) {
    const bool is_passive = probe.passive_round_count > 0;
    if (is_passive && --probe.passive_round_count > 0) return;
    const auto rounds_per_idle_probe = timings.idle_probe_interval / timings.heartbeat_interval;
    if (probe.round_count++ % rounds_per_idle_probe != 0 && !has_tunnels) return;
    probe.first_unanswered_time = liveness_.get_observed_time();
    if (is_passive) return;
  }
  probe.is_response_requested = true;
  const Duration timeout =
      probe.has_responded ? timings.failure_timeout : timings.first_response_timeout;
  if (liveness_.get_silence(*probe.first_unanswered_time) >= timeout) {
    silent_owners_.insert(owner);
  }
  port_.write_record(node.workers[probe.worker_index], {.type = LinkRecordType::probe_request});
}

void NodeLinks::handle_probe_response(LinkMemberId worker) {
  const OwnerId& owner = owners_by_worker_.at(worker);
  Node& node = nodes_.at(owner);
  ProbeState& probe = node.probe;
  if (worker != node.workers[probe.worker_index]) return;
  probe.worker_index = (probe.worker_index + 1) % node.workers.size();
  probe.has_responded = true;
  probe.passive_round_count =
      std::exchange(probe.is_response_requested, false)
          ? 0
          : 1 + std::min(hosting_node_count_ / hosting_nodes_per_passive_round,
                         max_extra_passive_round_count);
  probe.first_unanswered_time.reset();
  silent_owners_.erase(owner);
}

void NodeLinks::reset_probes() {
  for (auto& [owner, node] : nodes_) node.probe = {};
  silent_owners_.clear();
}

std::size_t NodeLinks::count_responsive_nodes() const {
  return std::ranges::count_if(nodes_, [this](const auto& entry) {
    return entry.second.probe.has_responded && !silent_owners_.contains(entry.first);
  });
}

bool NodeLinks::is_every_node_responsive_or_silent() const {
  return count_responsive_nodes() + silent_owners_.size() == nodes_.size();
}

}  // namespace ipsecgw
