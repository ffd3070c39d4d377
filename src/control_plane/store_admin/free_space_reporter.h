// etcd does not report its disk's free space, and before 3.4.35 and 3.5.17 it panics if a
// defragmentation fills that disk. So a child process of each member answers requests for it. They
// pass through the store, which needs no further port.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// Of the keys that a repair of the store's space writes. Controllers and backups ignore them.
inline constexpr std::string_view space_repair_key_prefix = "ipsecgw-store/space-repair/";

// Forks the child, so the process must have only one thread. The child waits until the result is
// closed, which executing etcd does, and it ends with this process.
[[nodiscard]] Expected<FileDescriptor> start_free_space_reporter(const StoreConfig& config);

// Returns the bytes that are available on the member's disk now. Fails with a store-full error if
// etcd refuses nested puts.
[[nodiscard]] Expected<std::uint64_t> fetch_free_space(StoreClient& client,
                                                       const Endpoint& endpoint);

}  // namespace ipsecgw
