#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds the totals of a tunnel since its creation.
void add_tunnel_traffic_fields(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
