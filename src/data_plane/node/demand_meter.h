// Measures, for the scheduler, the demand of the tenants that have a share on a worker.
#pragma once

#include "data_plane/node/tunnel_table.h"
#include "shared/capacity/demand_histogram.h"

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
  struct TenantScan {
    std::array<DemandHistogram, 2> histograms;  // Inbound and outbound.
    std::uint32_t tunnel_count = 0;
    proto::TenantDemand report;
  };
  // A tunnel that uses a shared commitment.
  struct TunnelScan {
    TenantScan* tenant = nullptr;
    TunnelIndex index = 0;
    TwoWayRate excess;
    bool is_shed = false;
  };

  void sample_tunnel(TunnelMeters& meters, Duration elapsed_time);
  void list_largest_tunnels();
  [[nodiscard]] proto::WorkerDemand finish_scan(Duration elapsed_time);

  TunnelTable& tunnels_;
  TimePoint last_scan_time_;
  TunnelIndex last_scanned_index_ = 0;
  // Both of the present scan.
  std::map<std::string, TenantScan> tenants_;
  std::vector<TunnelScan> excess_tunnels_;
  std::optional<proto::WorkerDemand> demand_;
};

}  // namespace ipsecgw
