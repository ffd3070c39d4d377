// The rules that relate the fields of one record. Each fails with ErrorCode::invalid_argument.
#pragma once

#include "proto/configuration.pb.h"
#include "proto/remote_access.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

[[nodiscard]] Expected<void> check_tenant_fields(const proto::TenantRecord& tenant);
// tunnel may be the template of an endpoint.
[[nodiscard]] Expected<void> check_tunnel_fields(const proto::TunnelRecord& tunnel);

[[nodiscard]] Expected<void> check_radius_fields(const proto::RemoteEndpointRecord& endpoint);

}  // namespace ipsecgw
