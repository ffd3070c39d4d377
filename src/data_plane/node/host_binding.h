#pragma once

#include <functional>

#include "shared/common/loop_binding.h"

namespace ipsecgw {

// A host, and the only way in which the agent may reach it once its thread runs.
template <typename Host>
struct HostBinding {
  Host* host = nullptr;
  // Runs tasks in order on the host's thread, each followed by an iteration of the host.
  std::function<void(Task)> post_task;
};

}  // namespace ipsecgw
