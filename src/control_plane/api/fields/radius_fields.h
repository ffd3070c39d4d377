// The fields of an endpoint that concern its RADIUS servers and its groups.
#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

void add_radius_fields(FieldTable<proto::RemoteEndpointRecord>& fields);
void add_group_route_fields(FieldTable<proto::RemoteEndpointRecord>& fields);

}  // namespace ipsecgw
