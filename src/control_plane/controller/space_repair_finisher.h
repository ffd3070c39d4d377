#pragma once

#include <future>

#include "control_plane/controller/controller_process.h"
#include "control_plane/store/store.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// While the store is full, calls finish_space_repair() on a thread of its own.
class SpaceRepairFinisher {
 public:
  // Every argument must outlive this object.
  SpaceRepairFinisher(EventLoop& loop, const Store& store, const ControllerConfig& config);

 private:
  std::future<void> attempt_;
  Timer timer_;
};

}  // namespace ipsecgw
