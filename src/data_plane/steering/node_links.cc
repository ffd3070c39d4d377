#include "data_plane/steering/node_links.h"

#include "data_plane/packet_io/link/link_format.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

constexpr int max_extra_passive_round_count = 4;
constexpr int hosting_nodes_per_passive_round = 24;
// Each probe is a datagram of its own, so hundreds at once would delay packets by milliseconds.
constexpr int max_burst_size = 16;
constexpr Duration burst_interval = 1ms;
constexpr int measurement_probes_per_round = 4;
constexpr Duration fence_poll_interval = 250us;

}  // namespace

NodeLinks::NodeLinks(LinkPort& port, SteeringMirror* mirror, std::size_t mtu,
                     Duration failure_timeout, TimePoint start_time)
    : port_(port), mirror_(mirror), mtu_(mtu), liveness_(failure_timeout, start_time) {}

void NodeLinks::handle_node_added(const OwnerId& owner, std::span<const Endpoint> workers) {
  IPSECGW_CHECK(!workers.empty(), "owner {} has no workers", owner.to_string());
  Node& node = nodes_[owner];
  node.endpoint = workers.front();
  poller_.add_node(owner);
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
  for (const LinkMemberId worker : node.workers) {
    port_.remove_member(worker);
    owners_by_worker_.erase(worker);
  }
  hosting_node_count_ -= static_cast<int>(node.has_tunnels);
  nodes_.erase(owner);
  poller_.remove_node(owner);
  silent_owners_.erase(owner);
  for (auto* schedule : {&schedule_, &measurement_schedule_}) {
    std::erase_if(*schedule, [&](const ScheduledProbe& probe) { return probe.owner == owner; });
  }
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
  handle_echoes(current_time);
  if (schedule_.empty()) return TimePoint::max();
  const auto get_measurement_time = [this] {
    return measurement_schedule_.empty() ? TimePoint::max()
                                         : measurement_schedule_.front().due_time;
  };
  if (current_time >= next_burst_time_) {
    for (int count = 0; count < max_burst_size && schedule_.front().due_time <= current_time;
         ++count) {
      const OwnerId owner = schedule_.front().owner;
      schedule_.pop_front();
      schedule_.push_back({owner, current_time + liveness_.get_timings().heartbeat_interval});
      nodes_.at(owner).is_optional = table.is_node_optional(owner);
      probe_node(owner, table.has_tunnels(owner));
      probe_for_loss(owner, current_time);
      next_burst_time_ = current_time + burst_interval;
    }
    for (int count = 0; count < max_burst_size && get_measurement_time() <= current_time; ++count) {
      const OwnerId owner = measurement_schedule_.front().owner;
      measurement_schedule_.pop_front();
      continue_measurement(owner, current_time);
      next_burst_time_ = current_time + burst_interval;
    }
  }
  return std::max(std::min(schedule_.front().due_time, get_measurement_time()), next_burst_time_);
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
  if (liveness_.get_silence(*probe.first_unanswered_time) >= timeout) set_silent(owner, node, true);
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
  if (probe.is_silent) set_silent(owner, node, false);
}

Expected<void, DropReason> NodeLinks::handle_failure_report(const ReceivedRecord& record) {
  ASSIGN_OR_RETURN(auto report, parse_failover_message<proto::FailureReport>(record));
  failure_reports_.emplace_back(owners_by_worker_.at(record.sender), std::move(report));
  return {};
}

TimePoint NodeLinks::poll_nodes(SteeringTable& table, TimePoint current_time) {
  for (const auto& [sender, report] : std::exchange(failure_reports_, {})) {
    if (nodes_.contains(sender)) poller_.handle_report(sender, report, current_time);
  }
  // The poll goes to the worker that the probes wait for, so a node with a hung one gives no
  // answer.
  for (const auto& [owner, poll] : poller_.take_due_polls(current_time)) {
    const Node& node = nodes_.at(owner);
    write_failover_message(port_, node.workers[node.probe.worker_index], poll);
  }
  for (const OwnerId& owner : poller_.take_failed_owners()) table.fail_node(owner);
  return poller_.get_deadline();
}

void NodeLinks::introduce_frontend(const proto::FrontendRecord& frontend) {
  proto::FailurePoll message;
  *message.add_new_frontends() = frontend;
  // The order of nodes_ differs between processes, and the simulator compares datagrams.
  std::set<OwnerId> owners;
  for (const auto& [owner, node] : nodes_) owners.insert(owner);
  for (const OwnerId& owner : owners) {
    write_failover_message(port_, nodes_.at(owner).workers.front(), message);
  }
}

void NodeLinks::probe_for_loss(const OwnerId& owner, TimePoint current_time) {
  const LivenessTimings& timings = liveness_.get_timings();
  Node& node = nodes_.at(owner);
  const bool is_due =
      ++node.loss_round_count % (timings.loss_probe_interval / timings.heartbeat_interval) == 1;
  if (!node.kind || node.probe.is_silent) return;
  if (node.is_measurement_scheduled) return;
  if (node.loss.is_measuring()) {
    continue_measurement(owner, current_time);
  } else if (is_due) {
    for (const std::size_t size : {get_large_probe_size(node), LossDetector::Probe::encoded_size}) {
      node.loss.write_probe(port_, node.workers.front(), size, current_time);
    }
  }
}

// Probes that are sent together tend to be lost together, and would then count as one interruption.
void NodeLinks::continue_measurement(const OwnerId& owner, TimePoint current_time) {
  Node& node = nodes_.at(owner);
  node.is_measurement_scheduled = node.loss.is_measuring() && node.kind && !node.probe.is_silent;
  if (!node.is_measurement_scheduled) return;
  node.loss.write_probe(port_, node.workers.front(),
                        node.loss.select_probe_size(get_large_probe_size(node)), current_time);
  const Duration interval =
      liveness_.get_timings().heartbeat_interval / measurement_probes_per_round;
  measurement_schedule_.push_back({owner, current_time + interval});
}

std::size_t NodeLinks::get_large_probe_size(const Node& node) const {
  const std::size_t payload_size =
      get_udp_payload_capacity(node.endpoint.address.get_family(), mtu_) - segment_header_size -
      get_record_header_size({.type = LinkRecordType::loss_probe});
  return std::min(payload_size, max_link_payload_size);
}

void NodeLinks::handle_loss_probe(const ReceivedRecord& record) {
  const OwnerId& owner = owners_by_worker_.at(record.sender);
  if (const auto probe = LossDetector::parse_probe(record.payload)) {
    echoes_.emplace_back(owner, *probe);
  } else {
    nodes_.at(owner).loss.suspect_loss();  // The worker has missed a probe response.
  }
}

void NodeLinks::handle_echoes(TimePoint current_time) {
  bool has_new_verdict = false;
  for (const auto& [owner, probe] : std::exchange(echoes_, {})) {
    const auto node = nodes_.find(owner);
    if (node == nodes_.end()) continue;
    LossDetector& loss = node->second.loss;
    const bool was_lossy = loss.is_lossy();
    loss.handle_echo(probe, current_time);
    has_new_verdict |= loss.is_lossy() && !was_lossy;
  }
  if (!has_new_verdict) return;
  // The other links show whether the fault is the front end's own.
  for (auto& [owner, node] : nodes_) node.loss.suspect_loss();
}

std::vector<proto::LinkLoss> NodeLinks::list_link_losses() const {
  std::vector<proto::LinkLoss> losses;
  for (const auto& [owner, node] : nodes_) {
    if (!node.loss.is_measuring() || node.loss.get_loss_ratio() == 0) continue;
    proto::LinkLoss& loss = losses.emplace_back();
    *loss.mutable_owner() = to_proto(owner);
    loss.set_loss_ratio(node.loss.get_loss_ratio());
    loss.set_is_lossy(node.loss.is_lossy());
  }
  // The order of nodes_ differs between processes, and a simulation must repeat exactly.
  std::ranges::sort(losses, {},
                    [](const proto::LinkLoss& loss) { return to_owner_id(loss.owner()); });
  return losses;
}

std::vector<OwnerId> NodeLinks::list_responsive_joining_owners(const SteeringTable& table) const {
  std::vector<OwnerId> owners;
  for (const auto& [owner, node] : nodes_) {
    if (node.probe.is_responsive() && table.is_node_optional(owner)) owners.push_back(owner);
  }
  std::ranges::sort(owners);
  return owners;
}

void NodeLinks::set_silent(const OwnerId& owner, Node& node, bool is_silent) {
  node.probe.is_silent = is_silent;
  // A joining node has nothing to fail over, and could not join once it had left the table.
  poller_.set_silent(owner, is_silent && !node.is_optional);
  if (is_silent) {
    silent_owners_.insert(owner);
  } else {
    silent_owners_.erase(owner);
  }
}

std::size_t NodeLinks::count_expected_nodes(const SteeringTable& table) const {
  return std::ranges::count_if(nodes_, [&](const auto& entry) {
    const auto& [owner, node] = entry;
    // A node answers only once it is active, so its first response follows the table's update.
    const bool awaits_first_response =
        !node.probe.has_responded && !node.probe.is_silent && !table.has_tunnels(owner);
    return node.probe.is_responsive() || !(awaits_first_response || table.is_node_optional(owner));
  });
}

std::size_t NodeLinks::count_responsive_nodes() const {
  return std::ranges::count_if(
      nodes_, [](const auto& entry) { return entry.second.probe.is_responsive(); });
}

bool NodeLinks::is_every_node_responsive_or_silent() const {
  return std::ranges::all_of(nodes_, [](const auto& entry) {
    return entry.second.probe.has_responded || entry.second.probe.is_silent;
  });
}

}  // namespace ipsecgw
