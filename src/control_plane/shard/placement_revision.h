// How a placement follows what runs, if another controller has acted without this one's knowledge.
// models/placement.pml shows that these rules converge.
#pragma once

#include "control_plane/shard/tunnel_records.h"

namespace ipsecgw {

// One that a worker has started, by the report of its node or of a front end.
struct ReportedTenure {
  WorkerId worker;
  Epoch epoch = 0;
  TenureId lineage = 0;  // Zero unless it is known to be active.
};

// Returns the placement that follows from tenure, or nullopt if that is the placement's or earlier.
// A later tenure is adopted. Two tenures of one epoch become the predecessors of a new one.
[[nodiscard]] std::optional<proto::PlacementRecord> revise_placement(const TunnelRecords& records,
                                                                     const ReportedTenure& tenure);

}  // namespace ipsecgw
