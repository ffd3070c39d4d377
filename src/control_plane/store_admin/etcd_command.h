#pragma once

#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

[[nodiscard]] std::string format_store_url(const Endpoint& endpoint);

// Returns the command that runs the local member with the settings that the gateway requires. An
// option in overrides replaces the one of the same name.
[[nodiscard]] std::vector<std::string> make_etcd_command(
    const StoreConfig& config, const std::vector<std::string>& overrides = {});

// etcd would take settings from ETCD_* variables that are meant for another instance. Call this
// before the process has a second thread.
void clear_etcd_environment();

}  // namespace ipsecgw
