// Measures, for the scheduler, the demand of the tenants that have a share on a worker.
#pragma once

#include "data_plane/node/tunnel_table.h"

namespace ipsecgw {

class DemandMeter {
 public:
  // tunnels must outlive this object.
  explicit DemandMeter(TunnelTable& tunnels) : tunnels_(tunnels) {}

  // Call it in each iteration. Examines a bounded number of tunnels, and none before the deadline.
  void scan_tunnels(TimePoint current_time);
  // It is the same on all workers of a node, so that one message has their reports.
  [[nodiscard]] TimePoint get_deadline() const;

  // Returns each finished measurement once.
  [[nodiscard]] std::optional<proto::WorkerDemand> take_demand() {
    return std::exchange(demand_, {});
  }

 private:
  void sample_tunnel(TunnelMeters& meters, Duration elapsed_time);

  TunnelTable& tunnels_;
  TimePoint last_scan_time_;
  TunnelIndex last_scanned_index_ = 0;
  std::map<std::string, proto::TenantDemand> tenants_;   // Of the present scan.
  std::map<std::string, TwoWayRate> uncapped_excesses_;  // Likewise.
  std::optional<proto::WorkerDemand> demand_;
};

}  // namespace ipsecgw
