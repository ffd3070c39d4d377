#pragma once

#include <string>

#include "control_plane/api/operation.h"
#include "proto/usage.pb.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// GET /v1/usage: sums by hour, tenant and tunnel.
[[nodiscard]] ApiOperation make_usage_operation();
// GET /v1/usage/entries: the immutable entries of which those sums consist, from a cursor on.
[[nodiscard]] ApiOperation make_usage_entries_operation();

// The fields that the items of both lists have. An empty name or user becomes null.
[[nodiscard]] FieldSpecs get_common_usage_specs();
[[nodiscard]] nlohmann::json describe_usage(UnixHour hour, const std::string& tenant,
                                            const std::string& name, const std::string& user,
                                            const proto::UsageCounters& counters);

}  // namespace ipsecgw
