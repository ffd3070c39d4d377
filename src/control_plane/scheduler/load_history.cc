#include "control_plane/scheduler/load_history.h"

#include "control_plane/placement/load_forecast.h"

namespace ipsecgw {
namespace {

constexpr std::int64_t kept_hour_count =
    (std::chrono::weeks(forecast_week_count) + forecast_time_tolerance) / 1h + 2;
constexpr float unmeasured_load = -1;

}  // namespace

std::uint32_t LoadHistory::get_key(std::int64_t unix_hour) {
  return static_cast<std::uint32_t>(unix_hour % kept_hour_count);
}

void LoadHistory::record_load(LoadSeries series, double load) {
  if (horizon_ == 0s) return;
  const UnixMinutes minute = get_current_minute();
  if (last_minute_ && minute != last_minute_) {
    // It bypasses the scheduler's queue, because no change should wait for it in a full store. If
    // it fails, the next write has its minutes too.
    Transaction transaction;
    context_.state.load_history.add_put(transaction, get_key(open_hour_.unix_hour()), open_hour_);
    context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
  }
  const std::int64_t unix_hour = minute / 1h;
  if (!last_minute_ || unix_hour != open_hour_.unix_hour()) {
    const proto::LoadHistoryRecord* stored = find_hour(unix_hour);
    open_hour_ = stored != nullptr ? *stored : proto::LoadHistoryRecord();
    open_hour_.set_unix_hour(unix_hour);
  }
  last_minute_ = minute;
  auto& loads = series == LoadSeries::nodes ? *open_hour_.mutable_node_loads()
                                            : *open_hour_.mutable_frontend_loads();
  const auto index = static_cast<int>((minute % 1h).count());
  if (loads.size() <= index) loads.Resize(index + 1, unmeasured_load);
  loads[index] = std::max(loads[index], static_cast<float>(load));
}

double LoadHistory::compute_forecast(LoadSeries series, double current_load) const {
  const UnixMinutes current_minute = get_current_minute();
  return forecast_load(current_load, horizon_, [&](UnixMinutes age) -> std::optional<double> {
    const UnixMinutes minute = current_minute - age;
    const proto::LoadHistoryRecord* record = minute < 0min ? nullptr : find_hour(minute / 1h);
    if (record == nullptr) return std::nullopt;
    const auto& loads =
        series == LoadSeries::nodes ? record->node_loads() : record->frontend_loads();
    const auto index = static_cast<int>((minute % 1h).count());
    return index < loads.size() && loads[index] >= 0 ? std::optional(loads[index]) : std::nullopt;
  });
}

LoadHistory::UnixMinutes LoadHistory::get_current_minute() const {
  return std::chrono::floor<UnixMinutes>(context_.loop.get_wall_time().time_since_epoch());
}

const proto::LoadHistoryRecord* LoadHistory::find_hour(std::int64_t unix_hour) const {
  if (last_minute_ && unix_hour == open_hour_.unix_hour()) return &open_hour_;
  const proto::LoadHistoryRecord* record =
      context_.state.load_history.find_record(get_key(unix_hour));
  return record != nullptr && record->unix_hour() == unix_hour ? record : nullptr;
}

}  // namespace ipsecgw
