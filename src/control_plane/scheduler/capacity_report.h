// Tells operators how much more admission accepts.
#pragma once

#include "control_plane/placement/node_pool.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// query.cipher_tier() is at most max_cipher_tier. Tenants' quotas are not considered.
[[nodiscard]] proto::CapacityReport make_capacity_report(const NodePool& pool,
                                                         const proto::CapacityQuery& query);

[[nodiscard]] Metric make_capacity_metric(const NodePool& pool);

}  // namespace ipsecgw
