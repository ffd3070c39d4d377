#include "control_plane/api/pool_history.h"

#include <algorithm>

namespace ipsecgw {

PoolSample sum_node_usages(const std::vector<NodeUsage>& nodes, WallTime time) {
  PoolSample sample{time};
  for (const NodeUsage& node : nodes) {
    sample.node_count += node.state == "failed" ? 0 : 1;
    sample.active_node_count += node.state == "active" ? 1 : 0;
    sample.committed_demand += node.committed_utilization;
    sample.measured_demand += node.utilization;
    sample.bits_per_second += node.bits_per_second;
  }
  return sample;
}

PoolHistory::PoolHistory(EventLoop& loop, const ClusterReporter& reporter) : timer_(loop) {
  timer_.start_periodic(sample_interval, [this, &loop, &reporter] {
    add_sample(sum_node_usages(reporter.list_node_usages(), loop.get_wall_time()));
  });
}

void PoolHistory::add_sample(const PoolSample& sample) {
  for (auto& [duration, samples] : series_) {
    if (sample_count_ % (duration / sample_interval / max_sample_count) == 0) {
      if (samples.size() == max_sample_count) samples.pop_front();
      samples.push_back(sample);
    }
    PoolSample& last = samples.back();
    last.node_count = std::max(last.node_count, sample.node_count);
    last.active_node_count = std::max(last.active_node_count, sample.active_node_count);
    last.committed_demand = std::max(last.committed_demand, sample.committed_demand);
    last.measured_demand = std::max(last.measured_demand, sample.measured_demand);
    last.bits_per_second = std::max(last.bits_per_second, sample.bits_per_second);
  }
  ++sample_count_;
}

}  // namespace ipsecgw
