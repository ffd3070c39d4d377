// Control messages between processes. Controllers reach every process; nodes reach only
// controllers, and front ends also each other.
#pragma once

#include <functional>
#include <string>

#include "proto/control.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

enum class Role { controller, node, frontend };

// A dedicated scheduler gets no shards and no IKE messages while this many other controllers run.
inline constexpr std::ptrdiff_t min_ike_controller_count = 2;

struct Member {
  IncarnationId incarnation;
  Role role = Role::node;  // Of a sender: taken from its certificate.
  std::string name;
  std::string failure_domain;
  std::string version;  // Of its program.
};

// Messages are authenticated, confidential and one-way. Any may be lost, delayed, duplicated or
// reordered, so a sender repeats a request until it sees the effect. A message reaches only the
// incarnation that it names, and only if the sender's role may send its kind. Used on one event
// loop.
class Transport {
 public:
  static constexpr std::size_t max_message_size = std::size_t{32} << 20U;

  using MessageHandler = std::function<void(const Member& sender, const proto::ControlMessage&)>;

  virtual ~Transport() = default;

  [[nodiscard]] virtual const Member& get_local_member() const = 0;
  virtual void set_message_handler(MessageHandler handler) = 0;

  // Neither blocks or calls a handler before it returns. A controller also reaches itself.
  virtual void send_message(const IncarnationId& recipient, proto::ControlMessage message) = 0;
  virtual void send_to_controllers(const proto::ControlMessage& message) = 0;
  // For a front end. The first call starts the connections.
  virtual void send_to_siblings(const proto::ControlMessage& message) = 0;

  // Says that member should be sending to this process, so that a path to it can be sought.
  virtual void expect_member(const IncarnationId& /*member*/) {}
  // Whether this controller has only just started or become reachable again, and member has not yet
  // had the time to connect. Its silence is then no evidence of a failure.
  [[nodiscard]] virtual bool may_be_reconnecting(const IncarnationId& /*member*/) const {
    return false;
  }
};

}  // namespace ipsecgw
