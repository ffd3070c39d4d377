// Tells an endpoint's RADIUS server when the sessions that it admitted start and stop (RFC 2866).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "control_plane/radius/client.h"

namespace ipsecgw::radius {

// The holder of a session's shard sends its requests. The other controllers keep each Start and
// Stop until they see its response, and so send it if they get the shard first.
class Accounting {
 public:
  static constexpr Duration default_update_interval = 10min;
  static constexpr Duration min_update_interval = 1min;  // RFC 2869, section 5.16.

  Accounting(ControllerContext& context, const ServiceChannel& channel, Client& client,
             EventReporter report_event);

 private:
  enum class Status : std::uint8_t { start = 1, stop = 2, update = 3 };

  void handle_tunnel_change(const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current);
  void schedule_update(const proto::TunnelRecord& session);
  void send_due_updates();
  void send_status(const proto::TunnelRecord& session, Status status);
  void add_usage(const proto::TunnelRecord& session, Packet& packet) const;

  ControllerContext& context_;
  const ServiceChannel& channel_;
  Client& client_;
  EventReporter report_event_;
  absl::btree_map<TunnelIndex, TimePoint> update_times_;
  absl::btree_set<std::pair<TimePoint, TunnelIndex>> update_order_;  // The same entries.
  Timer update_timer_{context_.loop};
  bool is_started_ = false;
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::radius
