// A removed controller or store member is no loss, but a controller that has not yet restarted
// still lists it. The distributed role file shows the removal.
#pragma once

#include "control_plane/controller/controller_process.h"
#include "control_plane/store/etcd_store.h"

namespace ipsecgw {

// Reads the role file periodically, and tells context and store which members readiness requires.
// Nothing else follows the file.
class RemovalWatcher {
 public:
  // Every argument must outlive this object.
  RemovalWatcher(const ControllerConfig& config, ControllerContext& context,
                 ReplicatedStore& store);

 private:
  Timer timer_;
};

}  // namespace ipsecgw
