// A restore adds the usage and traffic totals that the store lacks, and removes no usage. See
// journal/restore-replaces-usage-of-rebuilt-store.md.
#pragma once

#include "control_plane/store_admin/imported_counts.h"

namespace ipsecgw {

// The transactions are to be applied in order. A plan that follows any prefix of them completes the
// same usage.
[[nodiscard]] std::vector<Transaction> plan_usage(const ClusterState& backup,
                                                  const ClusterState& stored,
                                                  const ImportedCounts& imported);

}  // namespace ipsecgw
