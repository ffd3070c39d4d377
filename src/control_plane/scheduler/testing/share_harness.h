// An AdminHarness whose nodes enforce the shares of the tenant "acme" on a fluid model of traffic.
#pragma once

#include "control_plane/scheduler/testing/load_harness.h"

namespace ipsecgw {

// Returns an update that replaces all shared rates of "acme" with those of values.
[[nodiscard]] proto::AdminRequest make_update_shared_rates(proto::TenantRecord values);
[[nodiscard]] proto::AdminRequest make_share_commitment(std::uint64_t bits_per_second,
                                                        std::uint64_t peak_bits_per_second = 0);

// Rates are bits per second in each direction, above the tunnels' own commitments.
struct ShareHarness : LoadHarness {
  using LoadHarness::LoadHarness;

  // Spreads total_rate over the tenant's tunnels by Zipf's law, in a random order.
  void shuffle_demand(double total_rate, double exponent);
  // Returns the time after which at least 99.9% of the demand was always forwarded.
  Duration run_demand(Duration duration);

  std::map<TunnelIndex, double> demands;
  std::map<TunnelIndex, double> committed_traffic;  // Within the tunnels' own commitments.
  proto::TenantTotals totals;                       // Of the share that a worker has enforced last.
  // Other tenants then take all but the shares on every worker, and front ends pass only twice
  // what a worker forwards.
  bool is_flooded = true;
  double forwarded_rate = 0;  // At present.
  // The highest sum of own commitments and forwarded shares that any worker has had.
  double max_worker_rate = 0;

 private:
  struct Node {
    std::unique_ptr<Transport> transport;
    proto::NodeShares shares;
  };

  Node& get_node(const OwnerId& owner);
  // Adds to forwarded_rate.
  proto::WorkerDemand forward_traffic(const WorkerId& worker,
                                      const std::vector<TunnelIndex>& indexes);

  std::map<OwnerId, Node> nodes_;
  std::mt19937_64 engine_;
  std::size_t step_count_ = 0;
};

}  // namespace ipsecgw
