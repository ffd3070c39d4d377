// Measures the load of a worker and its tunnels for the scheduler.
#pragma once

#include <map>

#include "data_plane/node/tunnel_table.h"
#include "proto/load.pb.h"

namespace ipsecgw {

class LoadMeter {
 public:
  static constexpr Duration interval = 500ms;

  // tunnels must outlive this object.
  LoadMeter(TunnelTable& tunnels, CapacityModel capacity, TimePoint current_time)
      : tunnels_(tunnels), capacity_(std::move(capacity)), last_scan_time_(current_time) {}

  void set_capacity(CapacityModel capacity) { capacity_ = std::move(capacity); }

  // Examines a bounded number of tunnels. Does nothing before get_deadline().
  void scan_tunnels(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const { return last_scan_time_ + interval; }

  // Returns each finished measurement once.
  [[nodiscard]] std::optional<proto::WorkerLoad> take_load() { return std::exchange(load_, {}); }

 private:
  struct TwoWayRate {
    TrafficRate inbound;
    TrafficRate outbound;
  };

  void finish_scan();

  TunnelTable& tunnels_;
  CapacityModel capacity_;
  TimePoint last_scan_time_;
  TunnelIndex last_scanned_index_ = 0;
  std::map<proto::EspCipher, TwoWayRate> totals_;             // Of the present scan.
  std::vector<std::pair<double, TunnelIndex>> utilizations_;  // Of this scan, without zeros.
  std::optional<proto::WorkerLoad> load_;
};

}  // namespace ipsecgw
