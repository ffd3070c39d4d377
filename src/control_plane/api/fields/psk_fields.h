#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// The pre-shared key (RFC 7296, section 2.15) and the post-quantum one (RFC 8784), each as text or
// in hexadecimal.
void add_psk_fields(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
