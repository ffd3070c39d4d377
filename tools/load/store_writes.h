#pragma once

#include <map>

#include "management/local_cluster/local_cluster.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::load {

[[nodiscard]] Expected<Revision> read_store_revision(const LocalCluster& cluster);

// Counts, by table, the records that were last written after revision. It omits the records that
// the cluster rewrites whatever its tunnels do.
[[nodiscard]] Expected<std::map<std::string, std::uint64_t>> count_written_records(
    const LocalCluster& cluster, Revision revision);

}  // namespace ipsecgw::load
