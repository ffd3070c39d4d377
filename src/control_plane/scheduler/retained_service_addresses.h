// A network keeps its service address for a while after its endpoint has lost its radius_servers,
// so that those still get the Stop of each session. See journal/radius.md.
#pragma once

#include <map>

#include "control_plane/scheduler/resource_model.h"

namespace ipsecgw {

class RetainedServiceAddresses {
 public:
  static constexpr Duration retention = 1min;

  // The references must outlive this object.
  RetainedServiceAddresses(const ClusterState& state, ResourceModel& resources,
                           CommitQueue& commits)
      : state_(state), resources_(resources), commits_(commits) {}

  // Call it periodically. The retention of an address starts at the first call that finds it.
  void release_expired_addresses(TimePoint current_time);

 private:
  const ClusterState& state_;
  ResourceModel& resources_;
  CommitQueue& commits_;
  // By VNI and the endpoint's revision, which is zero if the endpoint is deleted.
  std::map<std::pair<Vni, Revision>, TimePoint> deadlines_;
};

}  // namespace ipsecgw
