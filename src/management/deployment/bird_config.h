#pragma once

#include "management/deployment/inventory.h"

namespace ipsecgw {

// Returns the BIRD 2 configuration of a front-end machine whose group has EdgeAddressing::bgp. It
// announces the group's addresses only while its protocols "ipsecgw_*" are enabled.
[[nodiscard]] std::string make_bird_config(const InventoryMachine& machine);
[[nodiscard]] bool is_generated_bird_config(std::string_view text);

}  // namespace ipsecgw
