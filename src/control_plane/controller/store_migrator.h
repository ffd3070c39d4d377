#pragma once

#include <functional>
#include <string>

#include "control_plane/controller/controller_process.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Repeats the migration of the store on a background thread, until it or that of another controller
// has finished.
class StoreMigrator {
 public:
  // Called once. An error means that further attempts would not help.
  using Callback = std::function<void(const Expected<void>& result)>;

  // config must outlive loop.
  StoreMigrator(EventLoop& loop, const ControllerConfig& config, Callback callback);

  // Says why the controller has not started.
  [[nodiscard]] std::string get_status_text() const;

 private:
  void start_attempt();
  void finish_attempt(const Expected<void>& result);

  EventLoop& loop_;
  const ControllerConfig& config_;
  Callback callback_;
  std::string last_failure_;
  Timer retry_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
