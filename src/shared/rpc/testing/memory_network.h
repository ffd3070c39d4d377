#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "shared/common/event_loop.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Connects Transports in one thread, deterministically.
class MemoryNetwork {
 public:
  // Returns the delay of each copy to deliver: none loses the message and two duplicate it.
  using DeliveryPolicy = std::function<std::vector<Duration>(
      const Member& sender, const Member& recipient, const proto::ControlMessage&)>;

  // The result receives on loop. This network must outlive it, and destroying it models a crash.
  [[nodiscard]] std::unique_ptr<Transport> create_transport(EventLoop& loop, Member member);

  // Models the machine of a crashed node, which closes its connections to the controllers.
  void close_connections(const std::string& node_name);

  // Later transports route around a broken link, as those of real processes do.
  void enable_relays(Duration failure_timeout) { relay_failure_timeout_ = failure_timeout; }

  // The default policy delivers each message once after 100 microseconds.
  void set_delivery_policy(DeliveryPolicy policy) { policy_ = std::move(policy); }
  // rewriter, unless it is empty, changes each message that is sent from now on.
  void set_message_rewriter(std::function<void(proto::ControlMessage&)> rewriter) {
    rewriter_ = std::move(rewriter);
  }
  // Sets the result of every Transport::may_be_reconnecting().
  void set_reconnecting(bool is_reconnecting) { is_reconnecting_ = is_reconnecting; }

 private:
  class MemoryTransport;

  std::map<IncarnationId, MemoryTransport*> transports_;
  std::function<void(proto::ControlMessage&)> rewriter_;
  std::optional<Duration> relay_failure_timeout_;
  bool is_reconnecting_ = false;
  DeliveryPolicy policy_ = [](const auto&...) { return std::vector<Duration>{100us}; };
};

}  // namespace ipsecgw
