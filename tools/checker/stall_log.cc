#include "checker/stall_log.h"

#include <algorithm>

namespace ipsecgw::checker {
namespace {

// The thread that detects a stall may read the clock this much later than the CPU resumed.
constexpr Duration stall_end_tolerance = 200us;

// Returns how much of transit one CPU's stalls explain. A packet that a stall holds cannot arrive
// before its end, and the backlog that follows lasts no longer than the stall. If the packet then
// neither arrives nor meets the next stall, it was waiting for something else.
Duration measure_stall_delay(const std::map<TimePoint, TimePoint>& begin_times,
                             const TimeRange& transit) {
  Duration delay{};
  TimePoint explained_time = transit.end;
  for (auto stall =
           std::reverse_iterator(begin_times.upper_bound(transit.end + stall_end_tolerance));
       stall != begin_times.rend(); ++stall) {
    const auto& [end, begin] = *stall;
    if (end <= transit.begin || explained_time - end > end - begin) break;
    delay += std::min(end, transit.end) - std::max(begin, transit.begin);
    explained_time = begin;
  }
  return delay;
}

}  // namespace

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

Duration StallLog::get_max_stall_time() const {
  const std::scoped_lock lock(mutex_);
  Duration max_total{};
  for (const auto& [cpu_index, begin_times] : begin_times_) {
    Duration total{};
    for (const auto& [end, begin] : begin_times) total += end - begin;
    max_total = std::max(max_total, total);
  }
  return max_total;
}

void StallLog::subtract_from_delay(PacketRecord& packet) const {
  if (packet.added_delay < min_stall_duration) return;
  const TimePoint entry_time = packet.send_time + packet.wan_delay;
  const TimeRange range{entry_time, entry_time + packet.added_delay};
  if (!may_overlap_stall(range)) return;
  const std::scoped_lock lock(mutex_);
  Duration max_delay{};
  for (const auto& [cpu_index, begin_times] : begin_times_) {
    max_delay = std::max(max_delay, measure_stall_delay(begin_times, range));
  }
  packet.added_delay -= std::chrono::floor<Microseconds>(max_delay);
}

}  // namespace ipsecgw::checker
