#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// The setting post_quantum, which tunnels and endpoints have.
void add_post_quantum_field(FieldTable<proto::TunnelRecord>& fields);

// What the active IKE SA of a tunnel or session has negotiated.
void add_key_exchange_status_fields(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
