// Bounds how often a large network's record is written. See journal/route-edits.md.
#pragma once

#include "control_plane/scheduler/resource_model.h"

namespace ipsecgw {

// Each write of a network costs every controller and front end time for all its routes. So the
// changes that follow one within merge_interval are stored as edits, and merged at its end.
class RouteEditMerger {
 public:
  static constexpr Duration merge_interval = 500ms;
  // A smaller network is written at each change.
  static constexpr int min_route_count = 256;

  // The references must outlive this object.
  RouteEditMerger(EventLoop& loop, ResourceModel& resources, CommitQueue& commits)
      : loop_(loop), resources_(resources), commits_(commits) {}

  [[nodiscard]] Expected<Change> change_routes(const proto::ChangeRoutesRequest& request);

 private:
  void start_interval(Vni vni);

  EventLoop& loop_;
  ResourceModel& resources_;
  CommitQueue& commits_;
  std::map<Vni, Timer> timers_;
};

}  // namespace ipsecgw
