#pragma once

#include "control_plane/api/fields/field_table.h"
#include "control_plane/ike/encoding/algorithms.h"

namespace ipsecgw {

// Adds the settings that do not depend on the peer: rates, SA lifetimes and algorithms.
void add_tunnel_policy_fields(FieldTable<proto::TunnelRecord>& fields,
                              std::uint32_t default_child_lifetime_seconds,
                              const std::vector<ike::Cipher>& initial_esp_ciphers = {});

}  // namespace ipsecgw
