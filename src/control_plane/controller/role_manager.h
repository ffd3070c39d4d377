// Divides the shards and the scheduler among the live controllers.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "control_plane/controller/controller_monitor.h"
#include "control_plane/controller/quorum_tracker.h"
#include "control_plane/controller/scheduler_lease.h"
#include "control_plane/controller/takeover_backoff.h"

namespace ipsecgw {

struct RoleOptions {
  std::size_t controller_count = 1;  // As configured, live or not.
  Duration failure_timeout{};
  // From this many tunnels on, and until half as many remain, the scheduler runs no shards.
  std::size_t dedicated_scheduler_tunnel_count = 100'000;
};

// Each role belongs with the connected controller that rendezvous hashing selects. That controller
// takes it if the holder is silent, and a live holder hands a shard over by itself. Heartbeats
// carry the table of shards, so only the scheduler needs the store.
class RoleManager {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Never called from a table listener.
    virtual void start_shard(ShardIndex shard_index) = 0;
    virtual void stop_shard(ShardIndex shard_index) = 0;
    // A handover of a busy shard waits, for a bounded time.
    [[nodiscard]] virtual bool is_shard_busy(ShardIndex shard_index) const = 0;
    // As SchedulerLease::Callbacks.
    virtual void start_scheduler(const Lease& lease) = 0;
    virtual void stop_scheduler() = 0;
    // Called periodically with whether this controller would take the lease from its holder.
    virtual void set_scheduler_standby(bool is_standby) = 0;
    // Called periodically with the other controllers to which this one is connected.
    virtual void set_peers(const std::set<IncarnationId>& peers) = 0;
  };

  RoleManager(ControllerContext& context, const RoleOptions& options, Listener& listener);

  void handle_message(const Member& sender, const proto::ControlMessage& message);

  [[nodiscard]] std::size_t count_running_shards() const { return running_shards_.count(); }
  [[nodiscard]] const ControllerMonitor& get_monitor() const { return monitor_; }

 private:
  using Connections = std::vector<ControllerMonitor::Connection>;

  void handle_tick();
  void divide_shards(const Connections& connections);
  // Returns false while the shard is busy, for at most max_busy_handover_delay.
  [[nodiscard]] bool poll_handover(ShardIndex index);
  void update_dedication();
  void update_scheduler(const Connections& connections);
  // Returns whether holder has been silent for long enough to lose its roles to a controller that
  // is one of connected_count.
  [[nodiscard]] bool has_timed_out(const IncarnationId& holder, Duration silence,
                                   std::size_t connected_count);
  void run_granted_shards();
  void send_heartbeat();

  ControllerContext& context_;
  ShardTable& shards_ = context_.state.shard_holders;
  IncarnationId incarnation_;
  RoleOptions options_;
  Listener& listener_;
  ControllerMonitor monitor_;
  QuorumTracker quorums_{context_, options_.failure_timeout, options_.controller_count};
  SchedulerLease scheduler_lease_;
  TakeoverBackoff backoff_;
  std::bitset<shard_count> running_shards_;
  std::map<ShardIndex, TimePoint> handover_deadlines_;  // Of the shards whose handover waits.
  bool is_spare_standby_ = false;
  std::optional<TimePoint> scheduler_loss_time_;
  Timer tick_timer_;
};

}  // namespace ipsecgw
