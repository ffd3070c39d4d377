#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "shared/common/event_loop.h"
#include "shared/common/liveness_monitor.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Keeps a controller and another process in contact while only the link between them is broken.
//
// Every process sends periodically to every controller. A controller that stops hearing one sends
// it path requests through the other controllers. For as long as requests or their confirmations
// arrive, each end sends a copy of its messages through the controller that relayed the latest.
// Without a fault it sends nothing of its own. See journal/partial-partitions.md.
class RelayingTransport final : public Transport {
 public:
  RelayingTransport(EventLoop& loop, std::unique_ptr<Transport> direct, Duration failure_timeout);

  [[nodiscard]] const Member& get_local_member() const override {
    return direct_->get_local_member();
  }
  void set_message_handler(MessageHandler handler) override { handler_ = std::move(handler); }
  void send_message(const IncarnationId& recipient, proto::ControlMessage message) override;
  void send_to_controllers(const proto::ControlMessage& message) override;
  void send_to_siblings(const proto::ControlMessage& message) override {
    direct_->send_to_siblings(message);
  }
  void expect_member(const IncarnationId& member) override;
  [[nodiscard]] bool may_be_reconnecting(const IncarnationId& member) const override;

 private:
  struct Path {
    IncarnationId relay;
    Role role = Role::node;  // Of the other end.
    TimePoint expiry_time;
  };
  // Values of liveness_.
  struct Contact {
    Duration silence_time{};  // From then on, its next direct message is overdue.
    Duration expiry_time{};
    bool is_controller = false;
  };

  void handle_message(const Member& sender, const proto::ControlMessage& message);
  void deliver_message(const Member& origin, const proto::ControlMessage& message);
  void record_status(const Member& origin);
  [[nodiscard]] bool was_recently_isolated() const;
  void forward_message(const Member& sender, proto::ControlMessage message);
  void accept_message(const Member& relay, const proto::RelayedMessage& relayed);
  void send_copy(const IncarnationId& recipient, const Path& path,
                 const proto::ControlMessage& message);
  void request_paths();
  [[nodiscard]] Duration get_contact_expiry_time() const;
  [[nodiscard]] bool is_controller() const { return get_local_member().role == Role::controller; }

  EventLoop& loop_;
  MessageHandler handler_ = [](const Member&, const proto::ControlMessage&) {};
  std::map<IncarnationId, Path> paths_;
  std::map<IncarnationId, Contact> contacts_;  // Kept by controllers only.
  LivenessMonitor liveness_;
  // On liveness_: the latest status from another failure domain, and the latest that ended a
  // silence.
  std::optional<Duration> remote_status_time_;
  std::optional<Duration> isolation_end_time_;
  std::set<IncarnationId> reconnected_members_;  // Have sent a status since isolation_end_time_.
  Timer request_timer_;
  std::unique_ptr<Transport> direct_;
};

}  // namespace ipsecgw
