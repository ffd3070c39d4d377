// A tenant's quotas, and the totals of its tunnels that they limit.
#pragma once

#include "control_plane/placement/reservation.h"
#include "proto/configuration.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

struct QuotaUsage {
  std::uint64_t tunnel_count = 0;
  Rate committed;
  Rate session_committed;  // The part of committed that remote users' sessions have.

  void add_tunnel(const proto::TunnelRecord& tunnel);
  void remove_tunnel(const proto::TunnelRecord& tunnel);
};

inline constexpr QuotaUsage default_quotas{.tunnel_count = 1000,
                                           .committed = {1'000'000'000, 500'000}};

// Fails with ErrorCode::quota_exceeded, and names the quota, if usage exceeds one.
// With has_writable_token, each absent quota has a default, because the tenant could otherwise
// reserve all spare capacity, and so measure it.
[[nodiscard]] Expected<void> check_quotas(const proto::TenantRecord& tenant,
                                          const QuotaUsage& usage, bool has_writable_token);

// Returns the capacity that the tenant must leave free: as much as it uses, in each dimension that
// has only the default quota. That may exceed a small cluster, which no tenant must be able to
// fill.
[[nodiscard]] Rate compute_quota_headroom(const proto::TenantRecord& tenant,
                                          const QuotaUsage& usage, bool has_writable_token);
// For a commitment that does not leave that capacity free.
[[nodiscard]] tl::unexpected<Error> make_headroom_error(const std::string& tenant);

}  // namespace ipsecgw
