#include "data_plane/steering/congestion_notifier.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/capacity/capacity_model.h"

namespace ipsecgw {

void CongestionNotifier::notify_senders(std::span<const ReceivedRecord> records) {
  if (!is_congested_) return;
  proto::OverloadFeedback feedback;
  feedback.set_is_congested(true);
  for (const ReceivedRecord& record : records) {
    if (notified_workers_.insert(record.sender).second)
      write_feedback(port_, record.sender, feedback);
  }
}

void CongestionNotifier::finish_iteration(TimePoint current_time) {
  // Reading the busy time is a system call, and the detector ignores the work without a backlog.
  constexpr Duration min_backlog_delay = 1ms;
  const std::optional<Duration> previous_busy_time = std::exchange(busy_time_, std::nullopt);
  double work = 0;
  if (queue_delay_ > min_backlog_delay) {
    busy_time_ = read_busy_time_();
    work = to_seconds(*busy_time_ - previous_busy_time.value_or(*busy_time_)) / committable_share;
  }
  const std::optional<QueueState> state =
      detector_.record_iteration(std::exchange(queue_delay_, {}), work, current_time);
  if (!state) return;
  is_congested_ = state == QueueState::congested;
  notified_workers_.clear();
}

}  // namespace ipsecgw
