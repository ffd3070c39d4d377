// Front ends on the nodes' machines, which the autoscaler starts and stops with the nodes.
#pragma once

#include "control_plane/placement/node_pool.h"

namespace ipsecgw {

// Whether every node's machine has a front end of group, so that a new machine will too.
[[nodiscard]] bool grows_with_pool(const NodePool& pool, const FrontendGroup& group);

// The front-end groups as they will be once the machines of the draining nodes have stopped.
class RemainingFrontends {
 public:
  explicit RemainingFrontends(const NodePool& pool);

  // Removes the front end on the node's machine, if any. Returns false, and changes nothing, if its
  // group needs it for commitments or as its second front end.
  bool remove_machine(const PoolNode& node);

 private:
  FrontendGroups groups_;
  std::map<OwnerId, const proto::FrontendRecord*> frontends_;  // By their nodes.
};

}  // namespace ipsecgw
