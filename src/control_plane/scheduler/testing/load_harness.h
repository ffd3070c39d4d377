// An AdminHarness whose tunnels have traffic.
#pragma once

#include "control_plane/scheduler/testing/admin_harness.h"

namespace ipsecgw {

struct LoadHarness : AdminHarness {
  static constexpr Duration report_interval = 500ms;

  explicit LoadHarness(const PoolOptions& options = {});

  void set_utilizations(double utilization);  // Of every tunnel.
  // Runs the loop while the nodes report utilizations.
  void run_traffic(Duration duration);

  std::map<TunnelIndex, double> utilizations;
  double max_utilization = 0;  // Of any worker, in the latest summaries.
  std::size_t move_count = 0;
  // Tunnels that were placed on a node at the time when it stopped.
  std::size_t orphaned_tunnel_count = 0;

 private:
  std::map<OwnerId, std::size_t> tunnel_counts_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
