#pragma once

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

class StoreClient;

[[nodiscard]] Expected<StoreClient> create_store_client(const LocalCluster& cluster);

// Returns when every process of manifest has joined cluster and can carry packets. Fails as soon as
// one has exited, with the end of its log, or after a minute, with what is missing.
[[nodiscard]] Expected<void> wait_until_ready(const LocalCluster& cluster,
                                              const Manifest& manifest);

// Returns whether the store's cluster record is damaged or marks an unfinished restore. No
// controller starts until `store restore` has replaced that record.
[[nodiscard]] Expected<bool> needs_restore(const LocalCluster& cluster, const Manifest& manifest);

[[nodiscard]] Expected<void> wait_for_edge_sockets(const LocalCluster& cluster,
                                                   const Manifest& manifest,
                                                   const ProcessRecord& frontend);

}  // namespace ipsecgw
