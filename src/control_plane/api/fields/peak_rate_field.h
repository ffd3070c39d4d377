#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds peak_rate and is_peak_rate_locked. A tenant's token cannot evade a rate that an operator
// set.
void add_peak_rate_field(FieldTable<proto::TunnelRecord>& fields);

}  // namespace ipsecgw
