#pragma once

#include <cstdint>
#include <optional>

#include "shared/common/time.h"

namespace ipsecgw {

// Detects a front end that sends at its edge but receives nothing there, as when its load balancer
// no longer reaches it.
class IngressMonitor {
 public:
  explicit IngressMonitor(Duration timeout) : timeout_(timeout) {}

  // sent_count is the total of the edge's datagrams.
  void record_interval(bool has_received, std::uint64_t sent_count, TimePoint current_time) {
    if (has_received) {
      deadline_.reset();
    } else if (sent_count != sent_count_ && !deadline_) {
      deadline_ = current_time + timeout_;
    }
    sent_count_ = sent_count;
  }

  // True from timeout after the first datagram that was sent since the last was received.
  [[nodiscard]] bool has_lost_ingress(TimePoint current_time) const {
    return deadline_ && current_time >= *deadline_;
  }

 private:
  Duration timeout_;
  std::uint64_t sent_count_ = 0;
  std::optional<TimePoint> deadline_;
};

}  // namespace ipsecgw
