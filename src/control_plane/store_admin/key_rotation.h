// Rotation of the master key of a running cluster.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "shared/common/secret.h"

namespace ipsecgw {

// Makes the last of key_versions the cluster's master key, and encrypts every stored secret under
// it. Returns the number of records that it rewrote. It changes nothing unless each controller
// that holds a lease has that key, and it can be interrupted and repeated at any point. endpoint is
// that of a member with a quorum.
[[nodiscard]] Expected<std::size_t> rotate_master_key(StoreClient& client, const Endpoint& endpoint,
                                                      const SecretBytes& key_versions);

}  // namespace ipsecgw
