#pragma once

#include <optional>

#include "control_plane/controller/controller_monitor.h"

namespace ipsecgw {

// Takes the scheduler's lease in the store by compare-and-swap, and stores which controllers run.
// A wrong suspicion costs a takeover and nothing else, because the lease's condition fences every
// write of the previous holder.
class SchedulerLease {
 public:
  struct Callbacks {
    // Called at most once per epoch, and never from a table listener.
    std::function<void(const Lease&)> on_acquired;
    // Called from a table listener, as soon as the state shows the loss.
    Task on_lost;
  };

  SchedulerLease(ControllerContext& context, Callbacks callbacks);

  // Returns zero if the lease is vacant.
  [[nodiscard]] IncarnationId get_holder() const;
  [[nodiscard]] bool is_held() const { return is_held_; }

  // Each does nothing while an earlier write is in flight.
  void take_lease();
  void store_roster(const std::vector<ControllerMonitor::Connection>& connections);

 private:
  void commit_transaction(Transaction transaction);

  ControllerContext& context_;
  IncarnationId incarnation_;
  Callbacks callbacks_;
  bool is_held_ = false;
  bool is_writing_ = false;
  Timer start_timer_{context_.loop};
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
