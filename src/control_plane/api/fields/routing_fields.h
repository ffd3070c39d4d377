// The fields that let packets go elsewhere than between a tunnel and a VTEP.
#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

void add_transit_field(FieldTable<proto::NetworkRecord>& fields);
void add_inside_addresses_field(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
