#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds the fields for initiation, dead peer detection, reauthentication and redundant tunnels.
void add_tunnel_session_fields(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
