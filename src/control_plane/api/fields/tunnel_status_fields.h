// What the API reports about a tunnel's placement and session.
#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds the state, the nodes, the gateway's identity and endpoints, and the peer's endpoint.
void add_tunnel_status_fields(FieldTable<proto::TunnelRecord>& fields);

// Returns "pending", "down", "up" or "recovering".
[[nodiscard]] const char* get_tunnel_state(const ControllerContext& context, TunnelIndex index);

}  // namespace ipsecgw
