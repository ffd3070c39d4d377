#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/steering/failure_poller.h"
#include "data_plane/steering/loss_detector.h"
#include "data_plane/steering/steering_table.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Keeps a front end's links in step with its steering table, and probes the nodes over them.
//
// A node gets one probe per quarter of failure_timeout, or fewer if it answers and has no tunnel of
// the table. The probes rotate over its workers and stay on a worker until it answers. A node with
// tunnels normally gets none, because its own probes carry a response. An idle node sends those
// rarely, so the more nodes have tunnels, the longer the front end waits for the next one.
class NodeLinks final : public SteeringTable::Listener {
 public:
  // mirror may be null.
  NodeLinks(LinkPort& port, SteeringMirror* mirror, std::size_t mtu, Duration failure_timeout,
            TimePoint start_time);

  void handle_node_added(const OwnerId& owner, std::span<const Endpoint> workers) override;
  void handle_node_removed(const OwnerId& owner) override;
  // Writes the end marker, behind every packet for previous_worker.
  void handle_tunnel_switched(TunnelIndex tunnel_index, Epoch epoch,
                              LinkMemberId previous_worker) override;

  // Writes the end markers that have waited for the mirror, and returns when to call it again.
  [[nodiscard]] TimePoint release_end_markers(TimePoint current_time);

  // Writes the probes that are due, and returns when to call it again.
  [[nodiscard]] TimePoint probe_nodes(const SteeringTable& table, TimePoint current_time);
  void handle_probe_response(const ReceivedRecord& record);
  void handle_loss_probe(const ReceivedRecord& record);

  [[nodiscard]] Expected<void, DropReason> handle_failure_report(const ReceivedRecord& record);
  // Runs the pre-vote, removes the failed nodes from table, and returns when to call it again.
  [[nodiscard]] TimePoint poll_nodes(SteeringTable& table, TimePoint current_time);
  // Asks every node to accept frontend.
  void introduce_frontend(const proto::FrontendRecord& frontend);
  void cancel_announcement(const OwnerId& owner) { poller_.cancel_announcement(owner); }

  // Returns the owners with a worker that has not answered for failure_timeout.
  [[nodiscard]] const std::set<OwnerId>& get_silent_owners() const { return silent_owners_; }
  // Returns, sorted, the responsive nodes that are joining or drained.
  [[nodiscard]] std::vector<OwnerId> list_responsive_joining_owners(
      const SteeringTable& table) const;
  // Returns the running measurements that have lost a probe.
  [[nodiscard]] std::vector<proto::LinkLoss> list_link_losses() const;
  // Whether the node of worker is in the table, has answered a probe and is not silent.
  [[nodiscard]] bool is_responsive(LinkMemberId worker) const {
    const auto owner = owners_by_worker_.find(worker);
    if (owner == owners_by_worker_.end()) return false;
    return nodes_.at(owner->second).probe.is_responsive();
  }
  // Requires is_responsive(worker).
  [[nodiscard]] bool accepts_drop_reports(LinkMemberId worker) const {
    return nodes_.at(owners_by_worker_.at(worker)).kind.has_value();
  }
  [[nodiscard]] bool is_every_node_responsive_or_silent() const;
  // Counts the nodes that are responsive or should be.
  [[nodiscard]] std::size_t count_expected_nodes(const SteeringTable& table) const;
  // Counts the nodes that have answered a probe and are not silent.
  [[nodiscard]] std::size_t count_responsive_nodes() const;

 private:
  struct ProbeState {
    std::size_t worker_index = 0;
    bool has_responded = false;
    bool is_silent = false;
    bool is_response_requested = false;
    int passive_round_count = 0;  // How many more rounds wait for an unrequested response.
    std::optional<Duration> first_unanswered_time;  // On liveness_.
    unsigned round_count = 0;

    [[nodiscard]] bool is_responsive() const { return has_responded && !is_silent; }
  };
  struct Node {
    std::vector<LinkMemberId> workers;
    ProbeState probe;
    bool has_tunnels = false;
    bool is_optional = false;  // As SteeringTable::is_node_optional() at the latest probe.
    std::optional<ProbeResponseKind> kind;
    Endpoint endpoint;  // Of the first worker, which gets the loss probes.
    LossDetector loss;
    unsigned loss_round_count = 0;
    bool is_measurement_scheduled = false;
  };
  struct ScheduledProbe {
    OwnerId owner;
    TimePoint due_time;
  };
  struct EndMarker {
    LinkMemberId worker;
    LinkRecord record;
  };

  void write_end_marker(const EndMarker& marker);
  void probe_node(const OwnerId& owner, bool has_tunnels);
  void probe_for_loss(const OwnerId& owner, TimePoint current_time);
  void continue_measurement(const OwnerId& owner, TimePoint current_time);
  [[nodiscard]] std::size_t get_large_probe_size(const Node& node) const;
  void set_silent(const OwnerId& owner, Node& node, bool is_silent);
  void handle_echoes(TimePoint current_time);

  LinkPort& port_;
  SteeringMirror* mirror_;
  std::vector<EndMarker> fenced_markers_;    // They wait for the running fence.
  std::vector<EndMarker> unfenced_markers_;  // They wait for the next one.
  std::size_t mtu_;
  LivenessMonitor liveness_;
  FailurePoller poller_{liveness_.get_timings()};
  std::vector<std::pair<OwnerId, proto::FailureReport>> failure_reports_;  // Until poll_nodes().
  absl::flat_hash_map<OwnerId, Node> nodes_;
  absl::flat_hash_map<LinkMemberId, OwnerId> owners_by_worker_;
  std::deque<ScheduledProbe> schedule_;              // One per node, earliest first.
  std::deque<ScheduledProbe> measurement_schedule_;  // Likewise, for the links that are measured.
  TimePoint next_burst_time_;
  int hosting_node_count_ = 0;  // Nodes with has_tunnels.
  std::set<OwnerId> silent_owners_;
  std::vector<std::pair<OwnerId, LossDetector::Probe>> echoes_;  // Until the next probe_nodes().
};

}  // namespace ipsecgw
