#pragma once

#include <cstdint>
#include <optional>

#include "shared/common/time.h"

namespace ipsecgw {

// Detects a front end that sends at its edge but receives nothing there. Behind a load balancer,
// that is the only sign that it is cut off from the outside while it still reaches the nodes.
class IngressMonitor {
 public:
  explicit IngressMonitor(Duration timeout) : timeout_(timeout) {}

  // Each count is the total of the edge's datagrams.
  void record_counts(std::uint64_t received_count, std::uint64_t sent_count,
                     TimePoint current_time) {
    if (received_count != received_count_) {
      deadline_.reset();
    } else if (sent_count != sent_count_ && !deadline_) {
      deadline_ = current_time + timeout_;
    }
    received_count_ = received_count;
    sent_count_ = sent_count;
  }

  // True from timeout after the first datagram that was sent since the last was received.
  [[nodiscard]] bool has_lost_ingress(TimePoint current_time) const {
    return deadline_ && current_time >= *deadline_;
  }

 private:
  Duration timeout_;
  std::uint64_t received_count_ = 0;
  std::uint64_t sent_count_ = 0;
  std::optional<TimePoint> deadline_;
};

}  // namespace ipsecgw
