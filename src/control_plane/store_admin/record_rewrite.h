// Rewrites records of a running cluster, from outside its controllers.
#pragma once

#include "control_plane/store/cluster_state.h"
#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

// Fills state, and returns every key.
[[nodiscard]] Expected<StoreUpdate> load_state(StoreClient& client, const Endpoint& endpoint,
                                               ClusterState& state);

// Returns the number of writes that were applied. Each is conditional on the cluster record, so
// none follows a restore or a rotation of the master key.
[[nodiscard]] Expected<std::size_t> commit_in_batches(StoreClient& client, const Endpoint& endpoint,
                                                      const ClusterState& state,
                                                      const std::vector<Transaction>& transactions);

// Deletes each damaged record or stores its substitute, and returns their keys.
[[nodiscard]] Expected<std::vector<std::string>> discard_damaged_records(StoreClient& client,
                                                                         const Endpoint& endpoint);

}  // namespace ipsecgw
