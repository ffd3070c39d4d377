#pragma once

#include <functional>
#include <string>

#include "shared/common/error.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Starts and stops the machine or process of the data node or front end with a given name. Both
// operations must be idempotent, because a new scheduler repeats those that its predecessor may not
// have finished.
//
// A call does not block. Its callback runs later on the event loop, at most once: an operation may
// hang, and a later call for the same name cancels it.
class Provisioner {
 public:
  using Callback = std::function<void(const Expected<void>&)>;

  virtual ~Provisioner() = default;

  // May succeed before the node has joined.
  virtual void start_node(const std::string& name, Callback callback) = 0;
  // Succeeds once the node's process has ended.
  virtual void stop_node(const std::string& name, Callback callback) = 0;

  // No operation begins after deadline, or before the first call: the caller may have been deposed.
  virtual void permit_operations_until(TimePoint deadline) = 0;
  // Cancels every operation, and withdraws the permission.
  virtual void cancel_operations() = 0;
};

}  // namespace ipsecgw
