// The cluster's one writer of configuration, assignments and membership.
#pragma once

#include <memory>

#include "control_plane/scheduler/provisioner.h"
#include "control_plane/store/controller_context.h"
#include "control_plane/store/sign_in_acceptor.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

class ResponseIndex;
class SchedulerStandby;

// Runs on the controller that holds the scheduler lease. Destroy it when the lease is lost: it
// cancels its callbacks, and its successor resumes from the store.
class Scheduler {
 public:
  // Must not be called from a listener of context.state. provisioner may be null in a fixed pool.
  Scheduler(ControllerContext& context, const Lease& lease, Duration failure_timeout,
            SchedulerStandby& standby, const ResponseIndex& responses, Provisioner* provisioner,
            SignInAcceptor accept_sign_in);
  ~Scheduler();

  // Ignores the kinds of message that neither it nor Membership owns.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // See ReservationTable::get_reservation_count().
  [[nodiscard]] std::size_t get_reservation_count() const;
  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace ipsecgw
