#include "shared/packet/drop_reason.h"

namespace ipsecgw {

std::uint64_t DropCounters::get_total_count() const {
  std::uint64_t total_count = 0;
  for (const Counter& counter : counters_) total_count += counter.get_value();
  return total_count;
}

Metric make_drop_metric(std::span<const DropCounters* const> thread_counters) {
  Metric metric{.name = "ipsecgw_dropped_packets_total", .help = "Packets dropped, by reason."};
  for (std::size_t index = 0; index < drop_reason_names.size(); ++index) {
    const auto reason = static_cast<DropReason>(index);
    std::uint64_t drop_count = 0;
    for (const DropCounters* counters : thread_counters) drop_count += counters->get_count(reason);
    metric.samples.push_back({.labels = {{"reason", std::string(to_string(reason))}},
                              .value = static_cast<double>(drop_count)});
  }
  return metric;
}

}  // namespace ipsecgw
