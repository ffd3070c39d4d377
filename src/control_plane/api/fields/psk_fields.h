#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// The pre-shared key, as text or in hexadecimal (RFC 7296, section 2.15).
void add_psk_fields(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
