#include "data_plane/steering/node_links.h"

#include "data_plane/packet_io/link/link_format.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

constexpr int max_extra_passive_round_count = 4;
constexpr int hosting_nodes_per_passive_round = 24;
// Each probe is a datagram of its own, so hundreds at once would delay packets by milliseconds.
constexpr int max_burst_size = 16;
constexpr Duration burst_interval = 1ms;
constexpr Duration fence_poll_interval = 250us;

}  // namespace

NodeLinks::NodeLinks(LinkPort& port, SteeringMirror* mirror, std::size_t mtu,
                     Duration failure_timeout, TimePoint start_time)
    : port_(port), mirror_(mirror), mtu_(mtu), liveness_(failure_timeout, start_time) {}

void NodeLinks::handle_node_added(const OwnerId& owner, std::span<const Endpoint> workers) {
  IPSECGW_CHECK(!workers.empty(), "owner {} has no workers", owner.to_string());
  Node& node = nodes_[owner];
  node.endpoint = workers.front();
  if (const auto link = lossy_links_.extract(node.endpoint)) node.loss = link.mapped();
  update_reachability(owner, node);
  for (WorkerIndex index = 0; index < workers.size(); ++index) {
    const LinkMemberId worker = make_link_member_id(WorkerId{owner, index});
    port_.add_member(worker, workers[index]);
    node.workers.push_back(worker);
    owners_by_worker_[worker] = owner;
  }
  schedule_.push_front({.owner = owner});
}

void NodeLinks::handle_node_removed(const OwnerId& owner) {
  const Node& node = nodes_.at(owner);
  if (node.loss.is_lossy()) lossy_links_[node.endpoint] = node.loss;
  for (const LinkMemberId worker : node.workers) {
    port_.remove_member(worker);
    owners_by_worker_.erase(worker);
  }
  hosting_node_count_ -= static_cast<int>(node.has_tunnels);
  nodes_.erase(owner);
  unreachable_owners_.erase(owner);
  std::erase_if(schedule_, [&](const ScheduledProbe& probe) { return probe.owner == owner; });
}

void NodeLinks::handle_tunnel_switched(TunnelIndex tunnel_index, Epoch epoch,
                                       LinkMemberId previous_worker) {
  const EndMarker marker{
      previous_worker,
      {.type = LinkRecordType::end_marker, .tunnel_index = tunnel_index, .epoch = epoch}};
  if (mirror_ == nullptr) return write_end_marker(marker);
  unfenced_markers_.push_back(marker);
}

void NodeLinks::write_end_marker(const EndMarker& marker) {
  if (port_.has_member(marker.worker)) port_.write_record(marker.worker, marker.record);
}

TimePoint NodeLinks::release_end_markers(TimePoint current_time) {
  while (!fenced_markers_.empty() || !unfenced_markers_.empty()) {
    if (fenced_markers_.empty()) {
      fenced_markers_.swap(unfenced_markers_);
      mirror_->start_fence();
    }
    if (!mirror_->poll_fence(current_time)) return current_time + fence_poll_interval;
    for (const EndMarker& marker : std::exchange(fenced_markers_, {})) write_end_marker(marker);
  }
  return TimePoint::max();
}

TimePoint NodeLinks::probe_nodes(const SteeringTable& table, TimePoint current_time) {
  liveness_.advance_time(current_time);
  for (const auto& [owner, probe] : echoes_) {
    if (const auto node = nodes_.find(owner); node != nodes_.end()) {
      node->second.loss.handle_echo(probe, current_time);
      update_reachability(owner, node->second);
    }
  }
  echoes_.clear();
  if (schedule_.empty()) return TimePoint::max();
  if (current_time >= next_burst_time_) {
    for (int count = 0; count < max_burst_size && schedule_.front().due_time <= current_time;
         ++count) {
      const OwnerId owner = schedule_.front().owner;
      schedule_.pop_front();
      schedule_.push_back({owner, current_time + liveness_.get_timings().heartbeat_interval});
      probe_node(owner, table.has_tunnels(owner));
      probe_for_loss(nodes_.at(owner), current_time);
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
  } else {
    node.loss_round_count = 0;  // A response is late, so loss probes are due.
  }
  if (std::exchange(probe.is_response_requested, true) && probe.has_responded)
    node.loss.suspect_loss();
  const Duration timeout =
      probe.has_responded ? timings.failure_timeout : timings.first_response_timeout;
  if (liveness_.get_silence(*probe.first_unanswered_time) >= timeout) {
    probe.is_silent = true;
    update_reachability(owner, node);
  }
  port_.write_record(node.workers[probe.worker_index], {.type = LinkRecordType::probe_request});
}

void NodeLinks::handle_probe_response(const ReceivedRecord& record) {
  const OwnerId& owner = owners_by_worker_.at(record.sender);
  Node& node = nodes_.at(owner);
  ProbeState& probe = node.probe;
  std::optional<ProbeResponseKind> kind;
  if (!record.payload.empty()) kind = ProbeResponseKind{record.payload[0]};
  if (std::exchange(node.kind, kind) != kind && mirror_ != nullptr) {
    for (const LinkMemberId worker : node.workers) mirror_->set_worker_kind(worker, kind);
  }
  if (record.sender != node.workers[probe.worker_index]) return;
  probe.worker_index = (probe.worker_index + 1) % node.workers.size();
  probe.has_responded = true;
  probe.passive_round_count =
      std::exchange(probe.is_response_requested, false)
          ? 0
          : 1 + std::min(hosting_node_count_ / hosting_nodes_per_passive_round,
                         max_extra_passive_round_count);
  probe.first_unanswered_time.reset();
  if (std::exchange(probe.is_silent, false)) update_reachability(owner, node);
}

void NodeLinks::probe_for_loss(Node& node, TimePoint current_time) {
  const LivenessTimings& timings = liveness_.get_timings();
  const bool is_due =
      ++node.loss_round_count % (timings.loss_probe_interval / timings.heartbeat_interval) == 1;
  if (!node.kind || node.probe.is_silent || !(is_due || node.loss.is_measuring())) return;
  const std::size_t payload_size =
      get_udp_payload_capacity(node.endpoint.address.get_family(), mtu_) - segment_header_size -
      get_record_header_size({.type = LinkRecordType::loss_probe});
  node.loss.write_probes(port_, node.workers.front(), std::min(payload_size, max_link_payload_size),
                         current_time);
}

void NodeLinks::handle_loss_probe(const ReceivedRecord& record) {
  if (const auto probe = LossDetector::parse_probe(record.payload)) {
    echoes_.emplace_back(owners_by_worker_.at(record.sender), *probe);
  }
}

void NodeLinks::update_reachability(const OwnerId& owner, const Node& node) {
  if (node.probe.is_silent || node.loss.is_lossy()) {
    unreachable_owners_.insert(owner);
  } else {
    unreachable_owners_.erase(owner);
  }
}

std::size_t NodeLinks::count_responsive_nodes() const {
  return std::ranges::count_if(nodes_, [](const auto& entry) {
    return entry.second.probe.has_responded && !entry.second.probe.is_silent;
  });
}

bool NodeLinks::is_every_node_responsive_or_silent() const {
  return std::ranges::all_of(nodes_, [](const auto& entry) {
    return entry.second.probe.has_responded || entry.second.probe.is_silent;
  });
}

}  // namespace ipsecgw
