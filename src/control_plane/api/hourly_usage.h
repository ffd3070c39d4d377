// The sums of one hour's usage, computed on demand from its open and closed batches.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "control_plane/store/controller_context.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

struct ApiBackend;

enum class UsageGrouping { tunnel, tenant };

struct HourlyUsageQuery {
  UnixHour hour = 0;
  std::string tenant;  // Empty for every tenant.
  UsageGrouping grouping = UsageGrouping::tunnel;

  bool operator==(const HourlyUsageQuery&) const = default;
};

struct HourlyUsage {
  struct Sum {
    std::string user;
    proto::UsageCounters counters;
  };

  HourlyUsageQuery query;
  Revision revision = 0;  // Of the store, at which the sums hold.
  bool is_final = false;
  absl::btree_map<QualifiedName, Sum> sums;  // The name is empty in a tenant's sum.
  std::size_t read_record_count = 0;
  std::size_t read_byte_count = 0;
};

// Returns the first hour from first_hour on that has a batch.
[[nodiscard]] std::optional<UnixHour> find_usage_hour(const ClusterState& state,
                                                      UnixHour first_hour);

// Runs as jobs of backend. callback never runs before this function returns.
void compute_hourly_usage(
    ApiBackend& backend, HourlyUsageQuery query,
    std::function<void(Expected<std::shared_ptr<const HourlyUsage>>)> callback);

}  // namespace ipsecgw
