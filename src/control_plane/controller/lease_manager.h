// Divides the shard leases and the scheduler lease among the live controllers.
#pragma once

#include <map>
#include <set>

#include "control_plane/controller/controller_monitor.h"
#include "control_plane/controller/takeover_backoff.h"

namespace ipsecgw {

struct LeaseOptions {
  std::size_t controller_count = 1;  // As configured, live or not.
  Duration failure_timeout{};
};

// Each lease belongs with the connected controller that rendezvous hashing selects. That controller
// takes it by compare-and-swap if the holder is silent, and a live holder hands a shard over by
// itself. A wrong suspicion costs a takeover and nothing else, because the lease's condition fences
// every write of the previous holder.
class LeaseManager {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Called at most once per epoch, and never from a table listener.
    virtual void handle_lease_acquired(std::uint32_t lease_index, const Lease& lease) = 0;
    // Called from a table listener, as soon as the state shows the loss.
    virtual void handle_lease_lost(std::uint32_t lease_index) = 0;
    // Called periodically with the other controllers to which this one is connected.
    virtual void handle_peers(const std::set<IncarnationId>& /*peers*/) {}
  };

  LeaseManager(ControllerContext& context, const LeaseOptions& options, Listener& listener);

  void handle_message(const Member& sender, const proto::ControlMessage& message);

  [[nodiscard]] const std::set<std::uint32_t>& get_held_leases() const { return held_leases_; }
  // If true, other controllers may have taken the held leases.
  [[nodiscard]] bool has_lost_store() const { return monitor_.has_lost_store(); }
  // Whether it has lost its leases, and is connected to none of the controllers that hold any.
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }

 private:
  void handle_tick();
  [[nodiscard]] std::optional<Duration> get_takeover_timeout(std::size_t connected_count);
  void write_lease(std::uint32_t lease_index, const IncarnationId& holder);
  void start_acquired_leases();

  ControllerContext& context_;
  IncarnationId incarnation_;
  LeaseOptions options_;
  Listener& listener_;
  ControllerMonitor monitor_;
  TakeoverBackoff backoff_;
  std::set<std::uint32_t> held_leases_;
  std::set<std::uint32_t> pending_writes_;
  std::optional<TimePoint> last_loss_time_;
  bool has_lost_lease_ = false;
  bool is_isolated_ = false;
  Timer tick_timer_;
  Timer start_timer_;
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
