#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds the commitment and the peak rate that a tenant's tunnels share.
void add_shared_rate_fields(FieldTable<proto::TenantRecord>& fields);

}  // namespace ipsecgw
