// Runs the migration of the store (control_plane/migration) on etcd.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// Blocks until the store needs no migration, or until one attempt has failed. After
// ErrorCode::unavailable, the caller tries again. It changes nothing while a process listens on one
// of controller_endpoints, because a controller that needs the migration listens only after it.
[[nodiscard]] Expected<void> migrate_etcd_store(StoreClient& client,
                                                const std::vector<Endpoint>& store_endpoints,
                                                const std::vector<Endpoint>& controller_endpoints,
                                                const MasterKey& master_key);

// Fails if the store of endpoint needs the migration.
[[nodiscard]] Expected<void> check_store_format(StoreClient& client, const Endpoint& endpoint);

}  // namespace ipsecgw
