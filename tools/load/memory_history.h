#pragma once

#include <map>
#include <span>

#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::load {

struct MemorySample {
  Duration time{};  // Since the start of traffic.
  pid_t pid = 0;
  // Resident anonymous memory. Mapped files, such as etcd's database, are the kernel's cache.
  std::uint64_t byte_count = 0;
};

using MemoryHistory = std::map<std::string, std::vector<MemorySample>>;  // By process name.

// Adds a sample of each process that runs.
void sample_memory(std::span<const LocalProcess> processes, Duration time, MemoryHistory& history);

// Adds the size of the first store member's database file, if that exists.
void sample_store_size(const LocalCluster& cluster, Duration time,
                       std::vector<MemorySample>& sizes);

// Returns the ratio of the median of the last third of samples to that of the middle third.
[[nodiscard]] std::optional<double> compute_growth(std::span<const MemorySample> samples);

// Returns the largest sample of each process of role, in ascending order.
[[nodiscard]] std::vector<std::uint64_t> list_peak_memory(const MemoryHistory& history,
                                                          ProcessRole role);

// Returns the greatest growth among the gateway's own processes that were never restarted.
[[nodiscard]] std::optional<double> compute_max_memory_growth(const MemoryHistory& history);

}  // namespace ipsecgw::load
