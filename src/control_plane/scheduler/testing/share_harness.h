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
  // Returns the mean of forwarded_rate.
  double measure_mean_rate(Duration duration);
  // Returns what the worker has last received for the tenant.
  [[nodiscard]] std::optional<proto::TenantShare> find_share(const WorkerId& worker);
  // Returns the time after which at least 99.9% of the demand was always forwarded.
  Duration run_demand(Duration duration);

  std::map<TunnelIndex, double> demands;
  std::map<TunnelIndex, double> committed_traffic;  // Within the tunnels' own commitments.
  // Other tenants then take all but the shares on every worker, and front ends pass only twice
  // what a worker forwards.
  bool is_flooded = true;
  double forwarded_rate = 0;       // At present.
  double forwarded_bit_count = 0;  // The integral of forwarded_rate.
  // The highest sum of own commitments and forwarded shares that any worker has had.
  double max_worker_rate = 0;

 private:
  static constexpr Duration step = 50ms;

  struct Node {
    std::unique_ptr<Transport> transport;
    proto::NodeShares shares;
  };

  Node& get_node(const OwnerId& owner);
  // Adds to forwarded_rate.
  proto::WorkerDemand forward_traffic(const WorkerId& worker,
                                      const std::vector<TunnelIndex>& indexes);

  std::map<OwnerId, Node> nodes_;
  // How long each tunnel's bucket of the fair rate needs to fill.
  std::map<std::pair<WorkerId, TunnelIndex>, double> fill_seconds_;
  std::mt19937_64 engine_;
  std::size_t step_count_ = 0;
};

}  // namespace ipsecgw
