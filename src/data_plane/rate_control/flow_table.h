// Measures the flows that a front end reads, and divides its spare capacity between them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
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
  bool is_accepted = false;
  bool is_committed = false;
  // The packets per second of a commitment that would cover the datagram, but is used up.
  std::optional<double> exceeded_rate;
};

class FlowTable {
 public:
  // The further flows of an aggregate share its rule, so varying a field evades nothing.
  static constexpr int max_flows_per_aggregate = 16;

  void add_sample(const FlowSample& sample);

  // Turns the samples since the last call into rates, and forgets idle flows.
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

  struct Flow {
    void update_rates(Duration interval);
    [[nodiscard]] double get_reserved_rate() const;
    [[nodiscard]] double get_excess_demand() const;

    FlowId aggregate = 0;  // Zero in an aggregate.
    int member_count = 0;  // Of an aggregate.
    Vni network = 0;
    Traffic rates;  // Per second.
    // Since rates was updated.
    Traffic counts;
    double sample_count = 0;
    Duration sample_duration{};
    std::optional<double> exceeded_rate;
    TimePoint expiry_time;
    std::uint16_t pass_limit = UINT16_MAX;
  };

  void set_pass_limits(double spare_rate);

  absl::flat_hash_map<FlowId, Flow> flows_;
};

}  // namespace ipsecgw
