// What a machine's configuration adds to the systemd units of packaging/systemd/.
#pragma once

#include "management/deployment/inventory.h"

namespace ipsecgw {

// Returns the texts for one of the machine's roles, by their paths under /etc/systemd/system. The
// paths depend only on role, so that installing the files also revokes what earlier ones granted.
// role_file must be valid.
[[nodiscard]] std::map<std::filesystem::path, std::string> make_unit_drop_ins(
    const InventoryMachine& machine, ProcessRole role, const nlohmann::ordered_json& role_file);

}  // namespace ipsecgw
