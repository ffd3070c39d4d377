// Measures the flows that a front end reads, and divides its spare capacity between them.
#pragma once

#include <absl/container/flat_hash_map.h>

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
  double committed_rate = 0;  // Of its tunnel, in packets per second.
  bool is_committed = false;  // Accepted, and within committed_rate.
};

class FlowTable {
 public:
  // The further flows of an aggregate share its rule, so varying a field evades nothing.
  static constexpr int max_flows_per_aggregate = 16;

  void add_sample(const FlowSample& sample);

  // Turns the samples since the last call into rates, and forgets idle flows. interval is the time
  // in which those of the slowest queue arrived.
  void finish_interval(Duration interval, TimePoint current_time);

  // Returns ascending rules that pass each flow's commitment, and spare_rate packets per second
  // more. That rate is divided max-min fairly between networks, and then between their flows.
  [[nodiscard]] std::vector<std::uint64_t> make_rules(double spare_rate, TimePoint current_time);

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
    [[nodiscard]] double get_reserved_rate() const;
    [[nodiscard]] double get_excess_demand() const;

    FlowId aggregate = 0;  // Zero in an aggregate.
    int member_count = 0;  // Of an aggregate.
    Vni network = 0;
    Traffic rates;              // Per second.
    double committed_rate = 0;  // Of the last sample that had one.
    double mean_segment_count = 1;
    Measurement measurement;  // Since rates was updated.
    TimePoint expiry_time;
    std::uint16_t pass_limit = UINT16_MAX;
  };

  void set_pass_limits(double spare_rate);

  absl::flat_hash_map<FlowId, Flow> flows_;
};

}  // namespace ipsecgw
