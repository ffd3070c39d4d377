#pragma once

#include <map>

#include "control_plane/store/cluster_state.h"
#include "shared/common/low_priority_queue.h"
#include "shared/common/metrics.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Orders a controller's incoming messages by urgency. Heartbeats, membership and the steps of moves
// and failovers are handled at once. The kinds whose rate devices and API clients decide wait in
// one low-priority queue per class, and are dropped when that is full: their senders repeat them.
// The queues are throttled while the store shows a failover making progress, for at most a second
// after the last change of a failed node.
class MessageBacklog {
 public:
  // Per class. About two seconds of work, so a device gets its answer before it retransmits.
  static constexpr std::size_t max_byte_count = 4 << 20;

  MessageBacklog(EventLoop& loop, const ClusterState& state, Transport::MessageHandler handler);

  void handle_message(const Member& sender, const proto::ControlMessage& message);

  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  struct MessageClass {
    explicit MessageClass(EventLoop& loop) : queue(loop) {}

    LowPriorityQueue queue;
    std::uint64_t drop_count = 0;
  };

  void throttle_for_failover();

  EventLoop& loop_;
  Transport::MessageHandler handler_;
  std::map<std::string_view, MessageClass> classes_;  // By metric label.
  TimePoint max_throttle_end_time_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
