// The rules that relate the fields of one record. Each fails with ErrorCode::invalid_argument.
#pragma once

#include "proto/configuration.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

[[nodiscard]] Expected<void> check_tenant_fields(const proto::TenantRecord& tenant);
// tunnel may be the template of an endpoint.
[[nodiscard]] Expected<void> check_tunnel_fields(const proto::TunnelRecord& tunnel);

}  // namespace ipsecgw
