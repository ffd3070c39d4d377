// Keeps a flood from filling the receive queues that all tenants share (journal/flood-filter.md).
#pragma once

#include <deque>

#include "data_plane/packet_io/ingress_rules.h"
#include "data_plane/rate_control/flow_table.h"
#include "data_plane/steering/steering_table.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// The backlog of a front end's thread after an iteration.
struct Backlog {
  double occupancy = 0;  // Of the fullest receive queue, from 0 to 1.
  Duration delay{};      // In the slowest one.
};

// It is idle until a queue is about to overflow. It then has the kernel sample the flows that
// exceed their commitments, at rates that the thread can read. Sans-I/O and not thread-safe.
class FloodLimiter {
 public:
  // table and drops must outlive this object. seed must be secret.
  FloodLimiter(const SteeringTable& table, std::uint32_t seed, DropCounters& drops);

  // Takes each datagram that was read at the edge, and whether the forwarder accepted it.
  void record_datagram(IngressSide side, const ReceivedDatagram& datagram, bool is_accepted) {
    if (episode_) [[unlikely]]
      measure_datagram(side, datagram, is_accepted);
  }

  // Returns the rules that the edge must apply from now on, or null if they are unchanged.
  // current_time must be later than this iteration's reads.
  [[nodiscard]] const IngressRules* finish_iteration(const Backlog& backlog,
                                                     TimePoint current_time);

  // Call it as soon as the edge applies the rules that finish_iteration() returned.
  void confirm_rules(TimePoint current_time) { rule_history_.back().max_start_time = current_time; }

 private:
  struct Interval {
    TimePoint start_time;
    Duration start_delay{};
    Duration standing_delay = Duration::max();
    double read_count = 0;
    double excess_count = 0;  // Of those read, above their commitments.
  };

  // Its weight depends on the time at which the iteration ends.
  struct PendingSample {
    FlowSample sample;
    FlowIds flows;
    Duration queue_delay;
  };

  // Lasts from a backlog until that has drained, or until the flood has ended.
  struct Episode {
    Interval interval;
    Backlog reference_backlog;  // To measure growth from.
    TimePoint reference_time;
    // Packets per second above the commitments. Unset until a queue has been filling.
    std::optional<double> spare_rate;
    double max_read_rate = 0;
    double sampling_rate = 0;  // The rules pass at least this much above the commitments.
    bool is_draining = false;
    TimePoint end_time;
    double filtered_count = 0;  // Estimated, and not yet added to drops_.
    std::vector<PendingSample> pending_samples;
    const std::uint8_t* payload_end = nullptr;  // Of the last datagram.
    FlowTable flows;
    // The times until which packets have used up each commitment.
    absl::flat_hash_map<std::pair<TunnelIndex, IngressSide>, TimePoint> charged_until;
    absl::flat_hash_map<std::pair<Vni, IngressSide>, TimePoint> shared_charged_until;
    absl::flat_hash_set<std::pair<TunnelIndex, IngressSide>> exceeded_commitments;
    // Both are of flow_kind_peer. If rules can name every tunnel's peer, other sources beyond the
    // measured ones share one flow for IKE, and one for the rest.
    bool can_name_peers = false;
    absl::flat_hash_set<FlowId> known_peers;
    absl::flat_hash_map<FlowId, TimePoint>
        measured_unknown_peers;  // With the time of its last datagram.
  };

  struct AppliedRules {
    // The kernel started to apply them between these times.
    TimePoint min_start_time;
    TimePoint max_start_time = TimePoint::max();
    IngressRules rules{};
  };

  void measure_datagram(IngressSide side, const ReceivedDatagram& datagram, bool is_accepted);
  // Each sets the flows and the network of sample, and returns the tunnel whose commitment covers
  // the datagram, if any.
  std::optional<TunnelIndex> classify_peer_datagram(const ReceivedDatagram& datagram,
                                                    const FlowIds& flows, FlowSample& sample);
  std::optional<TunnelIndex> classify_tenant_datagram(const ReceivedDatagram& datagram,
                                                      const FlowIds& flows,
                                                      FlowSample& sample) const;
  // Sets committed_rate and is_committed of sample.
  void charge_commitment(TunnelIndex tunnel_index, IngressSide side, TimePoint arrival_time,
                         FlowSample& sample);
  // Returns the highest pass limit that may have applied at any time in the range.
  [[nodiscard]] std::uint32_t find_max_pass_limit(const FlowIds& flows, TimePoint min_arrival_time,
                                                  TimePoint max_arrival_time) const;
  void add_pending_samples(TimePoint current_time);

  void update_peers();
  // Returns whether source gets flows of its own.
  bool admit_source(FlowId source);

  bool detect_filling_queue();
  void finish_interval(bool is_queue_filling);
  const IngressRules* replace_rules(std::span<const std::uint64_t> rules);

  const SteeringTable& table_;
  DropCounters& drops_;
  TimePoint time_;
  Backlog backlog_;
  std::optional<Episode> episode_;
  // Oldest first, and never empty. A queued datagram passed the rules of its arrival time.
  std::deque<AppliedRules> rule_history_;
};

}  // namespace ipsecgw
