#pragma once

#include "proto/configuration.pb.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Whether one of the tenant's CRLs is past its nextUpdate. Such a list still applies.
[[nodiscard]] inline bool has_stale_revocation_list(const proto::TenantRecord& tenant,
                                                    WallTime wall_time) {
  const std::int64_t unix_seconds = tenant.revocation_lists().next_update_unix_seconds();
  return unix_seconds != 0 && unix_seconds <= wall_time.time_since_epoch() / 1s;
}

}  // namespace ipsecgw
