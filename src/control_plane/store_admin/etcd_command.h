#pragma once

#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// etcd takes a snapshot whenever it has applied more entries than this since the last one.
inline constexpr int etcd_snapshot_entry_count = 10'000;

// An override for an etcd that only this process calls, whose writes must succeed in a full store.
inline constexpr const char* no_quota_option = "--quota-backend-bytes=-1";

[[nodiscard]] std::string format_store_url(const Endpoint& endpoint);
[[nodiscard]] Expected<Endpoint> parse_store_url(std::string_view url);

// Returns the command that runs the local member with the settings that the gateway requires. An
// option in overrides replaces the one of the same name.
[[nodiscard]] std::vector<std::string> make_etcd_command(
    const StoreConfig& config, const std::vector<std::string>& overrides = {});

// etcd would take settings from ETCD_* variables that are meant for another instance. Call this
// before the process has a second thread.
void clear_etcd_environment();

}  // namespace ipsecgw
