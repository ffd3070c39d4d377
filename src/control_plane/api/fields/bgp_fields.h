#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

void add_bgp_fields(FieldTable<proto::NetworkRecord>& fields);
void add_bgp_fields(FieldTable<proto::TunnelRecord>& fields);

[[nodiscard]] FieldSpec make_bgp_state_spec();

}  // namespace ipsecgw
