#pragma once

#include <array>
#include <deque>

#include "control_plane/api/cluster_reporter.h"

namespace ipsecgw {

// A demand is a sum of the nodes' utilizations, so its unit is nodes.
struct PoolSample {
  WallTime time;
  std::size_t node_count = 0;  // Without failed ones.
  std::size_t active_node_count = 0;
  double committed_demand = 0;
  double measured_demand = 0;
  double bits_per_second = 0;
};

[[nodiscard]] PoolSample sum_node_usages(const std::vector<NodeUsage>& nodes, WallTime time);

enum class HistoryRange { ten_minutes, hour, day, week };

// Samples the pool from this controller's start.
class PoolHistory {
 public:
  static constexpr Duration sample_interval = 2s;
  static constexpr std::size_t max_sample_count = 300;

  // Both arguments must outlive this object.
  PoolHistory(EventLoop& loop, const ClusterReporter& reporter);

  // Oldest first. Each sample has the maximums of its interval, and the time of its start.
  [[nodiscard]] const std::deque<PoolSample>& get_samples(HistoryRange range) const {
    return series_.at(static_cast<std::size_t>(range)).samples;
  }

 private:
  struct Series {
    Duration duration;
    std::deque<PoolSample> samples;
  };

  void add_sample(const PoolSample& sample);

  std::array<Series, 4> series_{{{10min}, {1h}, {24h}, {7 * 24h}}};  // By HistoryRange.
  std::size_t sample_count_ = 0;
  Timer timer_;
};

}  // namespace ipsecgw
