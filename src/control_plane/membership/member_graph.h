#pragma once

#include <set>

#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/membership/reachability_graph.h"

namespace ipsecgw {

// The graph of the scheduler, the stored front ends and the active owners, from their latest
// statuses. It aliases the state, so an update ends its use.
struct MemberGraph : ReachabilityGraph {
  struct Identity {
    IncarnationId incarnation;
    OwnerId owner;  // Of a node.
    Revision join_revision = 0;
  };

  MemberGraph(const ClusterState& state, const MemberReports& reports);

  std::vector<Identity> identities;  // By vertex index.
  std::map<IncarnationId, std::size_t> indexes_by_incarnation;
  std::map<OwnerId, std::size_t> indexes_by_owner;
};

}  // namespace ipsecgw
