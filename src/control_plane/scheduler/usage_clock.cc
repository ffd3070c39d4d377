#include "control_plane/scheduler/usage_clock.h"

#include <algorithm>

namespace ipsecgw {
namespace {

constexpr Duration max_clock_difference = 1min;
constexpr Duration node_reading_lifetime = 10s;
// Covers the backlog of reports, and a write of every chunk.
constexpr Duration min_time_until_final = 1min;

std::set<UnixHour> list_open_hours(const ClusterState& state) {
  std::set<UnixHour> hours;
  for (const auto* table : {&state.usage_baselines, &state.usage_changes}) {
    for (const auto& [key, entry] : table->get_entries()) {
      if (!entry.record.accounts().empty()) hours.insert(entry.record.unix_hour());
    }
  }
  return hours;
}

// Whether a chunk with records of hour has gone on to a later one. Records alone do not show that,
// because a clock that was ahead leaves some in the future.
bool has_passed(const ClusterState& state, UnixHour hour) {
  std::map<std::uint32_t, std::uint32_t> sequence_numbers;  // Of hour, by chunk.
  const auto& records = state.usage.get_entries();
  for (auto record = records.lower_bound({hour}); record != records.end(); ++record) {
    const UsageKey& key = record->first;
    if (key.unix_hour == hour) {
      const proto::UsageAccountsRecord* open = state.usage_baselines.find_record(key.chunk_key);
      if (open != nullptr && open->unix_hour() > hour) return true;
      sequence_numbers.try_emplace(key.chunk_key, key.sequence_number);
    } else if (const auto number = sequence_numbers.find(key.chunk_key);
               number != sequence_numbers.end() && number->second < key.sequence_number) {
      return true;
    }
  }
  return false;
}

// Returns the key of a stored range of ended hours that contains hour.
std::optional<std::uint32_t> find_hour_range(const ClusterState& state, UnixHour hour) {
  const auto& entries = state.usage_baselines.get_entries();
  for (auto range = entries.lower_bound(first_hour_range_key);
       range != entries.end() && range->first - first_hour_range_key <= hour; ++range) {
    if (hour < range->second.record.unix_hour()) return range->first;
  }
  return std::nullopt;
}

}  // namespace

UsageClock::UsageClock(const EventLoop& loop, const ClusterState& state)
    : loop_(loop), state_(state) {
  const std::set<UnixHour> open_hours = list_open_hours(state);
  if (!open_hours.empty()) selected_hour_ = *open_hours.rbegin();
}

bool UsageClock::ClockReading::agrees_with(const ClockReading& other) const {
  return std::chrono::abs((wall_time - other.wall_time) - (time - other.time)) <
         max_clock_difference;
}

void UsageClock::record_node_time(const OwnerId& owner, WallTime time) {
  node_readings_[owner] = {time, loop_.get_time()};
  // This controller's clock may have stepped out of the open hour before its takeover.
  if (clock_hour_ == 0 && to_unix_hour(time) == selected_hour_ &&
      to_unix_hour(loop_.get_wall_time()) != selected_hour_) {
    trusted_reading_ = node_readings_[owner];
  }
}

// The nodes can only veto a step, so their wrong clocks do not affect one that runs steadily.
WallTime UsageClock::read_wall_time() {
  const ClockReading reading{loop_.get_wall_time(), loop_.get_time()};
  std::erase_if(node_readings_, [&](const auto& entry) {
    return reading.time - entry.second.time > node_reading_lifetime;
  });
  const auto is_veto = [this](const auto& entry) {
    return entry.second.agrees_with(trusted_reading_);
  };
  if (reading.agrees_with(trusted_reading_) ||
      2 * std::ranges::count_if(node_readings_, is_veto) <= std::ssize(node_readings_)) {
    trusted_reading_ = reading;
  }
  return trusted_reading_.wall_time +
         std::chrono::duration_cast<WallTime::duration>(reading.time - trusted_reading_.time);
}

std::optional<UnixHour> UsageClock::find_resumable_hour() {
  const WallTime time = read_wall_time();
  const UnixHour hour = to_unix_hour(time) - 1;
  if (time.time_since_epoch() % 1h > usage_settlement_delay - min_time_until_final ||
      selected_hour_ > hour || hour < get_first_retained_hour(state_) || is_closed(hour)) {
    return std::nullopt;
  }
  return hour;
}

UnixHour UsageClock::select_hour() {
  const WallTime time = read_wall_time();
  const TimePoint previous_end =
      std::exchange(clock_hour_end_, loop_.get_time() + (1h - time.time_since_epoch() % 1h));
  if (std::exchange(clock_hour_, to_unix_hour(time)) == to_unix_hour(time)) return selected_hour_;
  UnixHour hour = std::max(clock_hour_, get_first_retained_hour(state_));
  while (is_closed(hour)) ++hour;
  if (selected_hour_ != 0 && hour > selected_hour_)
    unstored_hour_ends_[selected_hour_] = previous_end;
  unstored_hour_ends_.erase(hour);
  return selected_hour_ = hour;
}

void UsageClock::add_ended_hour(Transaction& transaction) {
  std::erase_if(unstored_hour_ends_, [this](const auto& entry) {
    return find_hour_range(state_, entry.first).has_value();
  });
  const auto ended = std::ranges::find_if(
      unstored_hour_ends_, [this](const auto& entry) { return entry.second <= loop_.get_time(); });
  if (ended == unstored_hour_ends_.end()) return;
  const UnixHour hour = ended->first;
  const std::uint32_t key = find_hour_range(state_, hour - 1).value_or(first_hour_range_key + hour);
  proto::UsageAccountsRecord range;
  range.set_unix_hour(hour + 1);
  range.set_closed_hour_count(hour + 1 - (key - first_hour_range_key));
  state_.usage_baselines.add_put(transaction, key, range);
}

// The previous hour counts without records too: it may have been idle, or be about to close.
bool UsageClock::is_closed(UnixHour hour) const {
  if (hour == selected_hour_) return false;
  const auto end = unstored_hour_ends_.find(hour);
  const bool is_left = end != unstored_hour_ends_.end();
  const bool is_left_early = is_left && end->second > loop_.get_time();
  if (hour + 1 == selected_hour_ && !is_left_early) return true;
  const bool has_ended =
      (is_left && !is_left_early) || find_hour_range(state_, hour) || has_passed(state_, hour);
  return has_ended && !list_open_hours(state_).contains(hour);
}

}  // namespace ipsecgw
