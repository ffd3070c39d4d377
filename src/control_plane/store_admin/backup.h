// A backup has no SA: its counters move on, so using it again would repeat sequence numbers.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// Returns the configuration and history at one revision, with their secrets still encrypted.
// Tunnels are sorted by age. endpoint is that of a member with a quorum.
[[nodiscard]] Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint);

[[nodiscard]] std::size_t count_records(const proto::Backup& backup, std::string_view table_name);

}  // namespace ipsecgw
