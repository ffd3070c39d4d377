// The fields and the action with which a tenant manages certificates.
#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

void add_certificate_fields(FieldTable<proto::TenantRecord>& fields);
void add_certificate_fields(FieldTable<proto::TunnelRecord>& fields);

// Prints the authority of the gateway's built-in certificate.
[[nodiscard]] ResourceAction make_gateway_ca_action();

}  // namespace ipsecgw
