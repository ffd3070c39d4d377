// Which of a tunnel's prefixes have a child SA.
#pragma once

#include "control_plane/api/fields/field_table.h"
#include "proto/configuration.pb.h"

namespace ipsecgw {

void add_tunnel_coverage_fields(FieldTable<proto::TunnelRecord>& fields);

// Returns "none", "partial" or "full".
[[nodiscard]] std::string_view get_tunnel_coverage(const ClusterState& state, TunnelIndex index);

// Returns sentences that name the addresses without a child SA. The coverage must be partial.
[[nodiscard]] std::string describe_missing_selectors(const ClusterState& state, TunnelIndex index);

}  // namespace ipsecgw
