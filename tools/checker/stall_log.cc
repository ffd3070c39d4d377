#include "checker/stall_log.h"

#include <algorithm>

namespace ipsecgw::checker {

void StallLog::add_stall(int cpu_index, TimeRange stall) {
  for (auto index = stall.begin.time_since_epoch() / bucket_duration;
       index <= stall.end.time_since_epoch() / bucket_duration; ++index) {
    stalled_buckets_[index % bucket_count] = true;
  }
  const std::scoped_lock lock(mutex_);
  std::map<TimePoint, TimePoint>& begin_times = begin_times_[cpu_index];
  auto other = begin_times.lower_bound(stall.begin);
  while (other != begin_times.end() && other->second <= stall.end) {
    stall = {std::min(stall.begin, other->second), std::max(stall.end, other->first)};
    other = begin_times.erase(other);
  }
  begin_times.emplace(stall.end, stall.begin);
}

bool StallLog::may_overlap_stall(const TimeRange& range) const {
  for (auto index = range.begin.time_since_epoch() / bucket_duration;
       index <= range.end.time_since_epoch() / bucket_duration; ++index) {
    if (stalled_buckets_[index % bucket_count]) return true;
  }
  return false;
}

Duration StallLog::measure_overlap(const TimeRange& range) const {
  const std::scoped_lock lock(mutex_);
  Duration max_overlap{};
  for (const auto& [cpu_index, begin_times] : begin_times_) {
    Duration overlap{};
    for (auto stall = begin_times.upper_bound(range.begin);
         stall != begin_times.end() && stall->second < range.end; ++stall) {
      overlap += std::min(stall->first, range.end) - std::max(stall->second, range.begin);
    }
    max_overlap = std::max(max_overlap, overlap);
  }
  return max_overlap;
}

void StallLog::subtract_from_delay(PacketRecord& packet) const {
  if (packet.added_delay < min_stall_duration) return;
  const TimePoint entry_time = packet.send_time + packet.wan_delay;
  const TimeRange range{entry_time, entry_time + packet.added_delay};
  if (!may_overlap_stall(range)) return;
  packet.added_delay -= std::chrono::floor<Microseconds>(measure_overlap(range));
}

}  // namespace ipsecgw::checker
