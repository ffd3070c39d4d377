// Measures the flows that a front end reads, and divides its spare capacity between them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <vector>

#include "shared/common/identifiers.h"
#include "shared/common/time.h"

namespace ipsecgw {

using FlowId = std::uint64_t;  // An element of FlowIds in ingress_rules.h.

// A datagram that was read.
struct FlowSample {
  FlowId flow = 0;
  FlowId aggregate = 0;  // Contains flow, and has a lower precedence.
  Vni network = 0;       // Zero unless the source is one of that network's VTEPs or peers.
  double weight = 1;     // The inverse of the probability with which the kernel passed it.
  TimePoint arrival_time;
  // With GRO, the kernel passes or drops all datagrams of a message together.
  bool is_first_segment = true;
  bool is_accepted = false;
  TunnelIndex tunnel_index = 0;
  double committed_rate = 0;          // Of its tunnel, in packets per second.
  bool is_committed = false;          // Accepted, and within committed_rate.
  bool is_tunnel_conforming = false;  // So were all samples of its tunnel.
};

class FlowTable {
 public:
  // The further flows of an aggregate share its rule, so varying a field evades nothing.
  static constexpr int max_flows_per_aggregate = 16;

  // A filtered aggregate takes flows of conforming tunnels up to this count, to spare them its
  // rule.
  static constexpr int max_flows_with_conforming = 4 * max_flows_per_aggregate;

  // A sample without an aggregate has a flow that never gets members.
  void add_sample(const FlowSample& sample);

  // Turns the samples since the last call into rates, and forgets idle flows. interval is the time
  // in which those of the slowest queue arrived.
  void finish_interval(Duration interval, TimePoint current_time);

  // Returns ascending rules that pass each flow's commitment, and spare_rate packets per second
  // more. That rate is divided max-min fairly between networks, and then between their flows. If
  // the total would exceed max_rate, large flows above their commitments get less in proportion.
  // A rule of flow_kind_any_peer does not apply to known_peers.
  [[nodiscard]] std::vector<std::uint64_t> make_rules(
      double spare_rate, TimePoint current_time, double max_rate = HUGE_VAL,
      const absl::flat_hash_set<FlowId>& known_peers = {});

 private:
  struct Traffic {
    double offered = 0;  // With what the kernel dropped.
    double accepted = 0;
    double committed = 0;
  };

  struct Measurement {
    Traffic counts;
    double datagram_count = 0;
    double message_count = 0;
    Duration duration{};
    TimePoint first_arrival_time;
    TimePoint last_arrival_time;
    bool has_new_sample = false;  // In the current interval.
    // The integral of the pass probability over the intervals since the last sample.
    double silent_pass_seconds = 0;
    bool is_commitment_exceeded = false;
    bool is_provisional = false;  // rates is a lower bound from the first samples.
  };

  struct Flow {
    void update_rates(Duration interval);
    void correct_overestimate(Duration interval);
    void merge_member(const Flow& member);
    [[nodiscard]] bool can_add_member(const FlowSample& sample) const;
    [[nodiscard]] double get_reserved_rate() const;
    [[nodiscard]] double get_excess_demand() const;
    [[nodiscard]] double get_pass_rate() const;

    FlowId aggregate = 0;    // Zero in an aggregate.
    int member_count = 0;    // Of an aggregate.
    bool is_merged = false;  // An aggregate that takes no members until expiry_time.
    Vni network = 0;
    Traffic rates;                      // Per second.
    double committed_rate = 0;          // Of the last sample that had one.
    TunnelIndex tunnel_index = 0;       // Likewise.
    bool is_tunnel_conforming = false;  // At the last sample.
    double mean_segment_count = 1;
    Measurement measurement;  // Since rates was updated.
    TimePoint expiry_time;
    std::uint16_t pass_limit = UINT16_MAX;
  };

  [[nodiscard]] bool is_kept_while_idle(const Flow& flow) const;
  void divide_commitments();
  void set_pass_limits(double spare_rate, double max_rate);
  [[nodiscard]] bool needs_rule(const Flow& flow) const;
  // If there are too many rules, adds flows to their aggregates, starting with the aggregate that
  // has the most filtered ones. Returns whether it did.
  bool merge_flows();

  absl::flat_hash_map<FlowId, Flow> flows_;
};

}  // namespace ipsecgw
