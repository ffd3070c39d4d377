#include "control_plane/scheduler/route_edit_merger.h"

namespace ipsecgw {

Expected<Change> RouteEditMerger::change_routes(const proto::ChangeRoutesRequest& request) {
  const Catalog& catalog = resources_.get_catalog();
  ASSIGN_OR_RETURN(const Vni vni, catalog.find_vni(to_qualified_name(request.network())));
  const bool may_defer = timers_.contains(vni);
  ASSIGN_OR_RETURN(Change change, resources_.change_routes(request, may_defer));
  if (!may_defer && catalog.get_network(vni).routes_size() >= min_route_count) start_interval(vni);
  return change;
}

void RouteEditMerger::start_interval(Vni vni) {
  timers_.try_emplace(vni, loop_).first->second.start_once(merge_interval, [this, vni] {
    std::optional<Change> change = resources_.merge_route_edits(vni);
    if (!change) {
      timers_.erase(vni);
      return;
    }
    commits_.enqueue_change(std::move(*change));
    start_interval(vni);
  });
}

}  // namespace ipsecgw
