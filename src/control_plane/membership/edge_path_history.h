#pragma once

#include <algorithm>
#include <cstdint>

#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// The replies to one series of probes. It counts probes instead of time, so a member that stalls
// misses none. Each sent_number is the sequence number of the latest probe that was reported.
class EdgePathHistory {
 public:
  // A path is lost after this many consecutive probes without a reply, and steady after as many
  // with one. There are four per failure_timeout.
  static constexpr std::uint64_t probe_count = 8;

  explicit EdgePathHistory(std::uint64_t sent_number) : reply_number_(sent_number - 1) {}

  // time is on the LivenessMonitor that is_steady() gets.
  void record_reply(std::uint64_t number, std::uint64_t sent_number, Duration time) {
    // Replies precede a report by less than probe_count.
    if (number <= reply_number_ || number > sent_number + probe_count) return;
    run_length_ = number == reply_number_ + 1 ? run_length_ + 1 : 1;
    reply_number_ = number;
    reply_time_ = time;
  }

  [[nodiscard]] std::uint64_t count_missed_probes(std::uint64_t sent_number) const {
    return sent_number - std::min(sent_number, reply_number_);
  }
  [[nodiscard]] bool is_lost(std::uint64_t sent_number) const {
    return count_missed_probes(sent_number) > probe_count;
  }
  [[nodiscard]] bool is_untested(std::uint64_t sent_number) const {
    return run_length_ == 0 && !is_lost(sent_number);
  }
  [[nodiscard]] bool is_steady(std::uint64_t sent_number, const LivenessMonitor& liveness) const {
    return run_length_ >= probe_count && count_missed_probes(sent_number) <= probe_count / 2 &&
           !liveness.is_silent(reply_time_);
  }

 private:
  std::uint64_t reply_number_;
  std::uint64_t run_length_ = 0;  // Consecutive replies up to reply_number_.
  Duration reply_time_{};
};

}  // namespace ipsecgw
