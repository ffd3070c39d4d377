#pragma once

#include <set>

#include "control_plane/store/cluster_state.h"
#include "control_plane/store/etcd_store.h"

namespace ipsecgw {

// A controller that starts while a store member is silent may have loaded data that a repair from
// that member gave up. Its peers would know, so it acknowledges no change before they can report.
class GenerationSurvey {
 public:
  // Calls on_finish once: when every member of store has answered, when every front end of state
  // has connected, or after timeout. A front end that learns of a repair gets a new incarnation, so
  // those that connect know of none. store must outlive this object.
  GenerationSurvey(EventLoop& loop, const ReplicatedStore& store, const ClusterState& state,
                   Duration timeout, Task on_finish);

  void record_connection(const IncarnationId& peer);

 private:
  std::set<IncarnationId> pending_frontends_;
  bool has_every_frontend_connected_ = false;
  Timer check_timer_;
};

}  // namespace ipsecgw
