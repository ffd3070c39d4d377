// When, and on which paths, the gateway starts the handshakes of a tunnel that has a peer_address
// or waits to reconnect.
#pragma once

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// The backoff is not stored, so a shard's successor starts again from min_interval.
class InitiationSchedule {
 public:
  // Between the starts of two attempts. The interval doubles with each attempt.
  static constexpr Duration min_interval = 2s;
  static constexpr Duration max_interval = 64s;

  // Schedules an attempt, unless one is scheduled. It is at least 0.5 s away, so that a peer that
  // has deleted its IKE SA in order to reauthenticate is first.
  void schedule_attempt(TimePoint current_time, RandomSource& random);
  void cancel_attempt() { start_time_ = no_deadline; }
  void start_attempt(TimePoint current_time);
  // After a successful handshake or a change of the configuration.
  void reset_backoff();

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  TimePoint start_time_ = no_deadline;
  TimePoint last_attempt_time_ = TimePoint::min();
  Duration interval_{};
};

struct InitiationPaths {
  ike::Path ike;
  ike::Path nat_t;
};

// Returns nullopt if the gateway only responds.
[[nodiscard]] std::optional<IpAddress> find_initiation_address(const TunnelRecords& records);

// Whether address has completed the handshake of SAs that the gateway has since lost.
[[nodiscard]] bool is_reconnection_address(const TunnelRecords& records, const IpAddress& address);

// Requires an initiation address. Fails if the gateway must not or cannot send to it. The error is
// for the tenant.
[[nodiscard]] Expected<InitiationPaths> get_initiation_paths(const TunnelContext& context);

}  // namespace ipsecgw
