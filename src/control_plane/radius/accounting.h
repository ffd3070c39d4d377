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

  // A controller that lags can send a Start after another one has sent the Stop. So the one that
  // has sent a Start also sends the Stop, and only after the Start has ended.
  struct StartState {
    bool is_sent = false;  // By this controller.
    bool is_finished = false;
    std::function<void()> send_stop;  // Set if the session has ended before is_finished.
  };

  void handle_tunnel_change(const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current);
  void schedule_update(const proto::TunnelRecord& session);
  void send_due_updates();
  [[nodiscard]] std::optional<Request> create_request(const proto::TunnelRecord& session,
                                                      Status status) const;
  void send_start(const proto::TunnelRecord& session);
  void send_stop(const proto::TunnelRecord& session);
  // handle_end runs if this controller has sent request, once it is answered or has failed.
  bool start_request(const std::string& tenant, Request request,
                     std::function<void()> handle_end = {});
  void add_usage(const proto::TunnelRecord& session, Packet& packet) const;

  ControllerContext& context_;
  const ServiceChannel& channel_;
  Client& client_;
  EventReporter report_event_;
  absl::btree_map<TunnelIndex, TimePoint> update_times_;
  absl::btree_set<std::pair<TimePoint, TunnelIndex>> update_order_;  // The same entries.
  absl::btree_map<TunnelIndex, std::weak_ptr<StartState>> starts_;   // Of open sessions.
  Timer update_timer_{context_.loop};
  bool is_started_ = false;
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::radius
