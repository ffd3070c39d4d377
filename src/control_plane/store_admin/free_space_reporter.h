// etcd does not report its disk's free space, and before 3.4.35 and 3.5.17 it panics if a
// defragmentation fills that disk. So the sidecar of each member answers requests for it. They
// pass through the store, which needs no further port.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// Of the keys that a repair of the store's space writes. Controllers and backups ignore them.
inline constexpr std::string_view space_repair_key_prefix = "ipsecgw-store/space-repair/";

// Runs in the member's sidecar, and returns when a call to its etcd fails.
void answer_free_space_requests(const StoreConfig& config, StoreClient& client);

// Returns the bytes that are available on the member's disk now. Fails with a store-full error if
// etcd refuses nested puts.
[[nodiscard]] Expected<std::uint64_t> fetch_free_space(StoreClient& client,
                                                       const Endpoint& endpoint);

}  // namespace ipsecgw
