// The controller's side of the transfer protocol for one tunnel.
#pragma once

#include <vector>

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// First placement, planned move and failover are the same steps:
//
//   publish the acquire -> command the target -> steer the front ends to it once it buffers
//     -> publish the activation -> discard on the predecessors
//
// The activation names a standby. A failover to it needs no first step, because the owner's failure
// record implies the acquire, and the front ends switch to the standby by themselves.
//
// No step waits for the store.
//
// Each step is chosen from the records. This object only remembers what nodes and front ends have
// confirmed, which a successor learns again by repeating the commands.
class TunnelPlacement {
 public:
  // A planned move waits this long at most for the previous acquire to be activated.
  static constexpr Duration activation_timeout = 2s;
  // A record that no packet waits for is deferred at least this long. An outage has then ended, and
  // the scheduler has usually named the next fallback, which the same record names as the standby.
  static constexpr Duration deferred_write_delay = 400ms;
  // Only another controller's acquire makes a target refuse or stall. If no report of that acquire
  // arrives in this time, a new one starts. A claim of counters ends within stall_timeout.
  static constexpr Duration refusal_timeout = 2s;
  static constexpr Duration stall_timeout = 12s;

  // Takes the next steps, and returns the time at which to resend or retry. With
  // is_activation_awaited, the write of the activation is not deferred.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context,
                                            bool is_activation_awaited);

  // Returns false, and ignores status, unless it is from the target of the current acquire.
  bool handle_status(const TunnelContext& context, const proto::TunnelStatus& status);
  void handle_steer_acknowledgement(const IncarnationId& frontend, Epoch epoch);

  // Returns true if the mirror's SA set is active on a node to which the front ends steer.
  [[nodiscard]] bool is_sa_set_installed(const TunnelRecords& records) const;
  // Returns true once for each command whose SA set was unreadable.
  [[nodiscard]] bool take_sa_set_failure() { return std::exchange(has_unreadable_sa_set_, false); }

 private:
  // Changes whenever the AcquireCommand of one epoch has something new for the target.
  struct CommandVersion {
    std::uint64_t sa_set_version = 0;
    Revision spec_revision = 0;
    int predecessor_state_sum = 0;  // Owner states only advance.
    bool is_query = false;

    bool operator==(const CommandVersion&) const = default;
  };

  // The progress of the current acquire. Statuses may be reordered, so it only advances.
  struct Progress {
    Epoch epoch = 0;
    WorkerId target;
    TimePoint start_time;
    std::vector<WorkerId> undiscarded_workers;

    CommandVersion sent_version;
    ResendSchedule acquire_schedule;
    proto::TunnelPhase phase = proto::TUNNEL_PHASE_UNSPECIFIED;
    bool is_takeover = false;  // As of the latest status. Any command confirms a takeover.
    TenureId lineage = 0;      // Known in the active phase.
    std::uint64_t active_sa_set_version = 0;
    std::uint64_t received_sa_set_version = 0;
    Revision received_spec_revision = 0;

    Epoch refused_epoch = 0;  // The target starts no epoch up to this one.
    TimePoint refusal_deadline = no_deadline;

    ResendSchedule steer_schedule;
    std::vector<IncarnationId> steered_frontends;
    std::optional<TimePoint> deferred_write_time;
  };

  void track_placement(const TunnelContext& context);
  [[nodiscard]] TimePoint change_target(const TunnelContext& context);
  [[nodiscard]] TimePoint restart_acquire(const TunnelContext& context);
  [[nodiscard]] TimePoint command_target(const TunnelContext& context);
  [[nodiscard]] TimePoint complete_acquire(const TunnelContext& context, bool is_awaited);
  [[nodiscard]] TimePoint update_activation(const TunnelContext& context);
  [[nodiscard]] bool has_new_lineage(const TunnelContext& context) const;
  // Returns true until progress_.deferred_write_time, which the first call sets.
  [[nodiscard]] bool defer_write(const TunnelContext& context);
  void publish_activation(const TunnelContext& context);

  Progress progress_;
  bool has_unreadable_sa_set_ = false;
  MoveLimiter::Permit move_permit_;
};

}  // namespace ipsecgw
