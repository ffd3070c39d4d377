#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

enum class LoadSeries : std::uint8_t { nodes, frontends };

// Keeps the peak load of each minute in the store, so that a new scheduler has the same forecast.
class LoadHistory {
 public:
  // With a horizon of zero, it stores nothing.
  LoadHistory(ControllerContext& context, Duration horizon)
      : context_(context), horizon_(horizon) {}

  // Of ClusterState::load_history.
  [[nodiscard]] static std::uint32_t get_key(std::int64_t unix_hour);

  void record_load(LoadSeries series, double load);
  // See forecast_load().
  [[nodiscard]] double compute_forecast(LoadSeries series, double current_load) const;

 private:
  using UnixMinutes = std::chrono::minutes;

  [[nodiscard]] UnixMinutes get_current_minute() const;
  // Returns null if the hour has no record.
  [[nodiscard]] const proto::LoadHistoryRecord* find_hour(std::int64_t unix_hour) const;

  ControllerContext& context_;
  const Duration horizon_;
  std::optional<UnixMinutes> last_minute_;  // Of the latest load.
  proto::LoadHistoryRecord open_hour_;      // The hour of last_minute_, ahead of the store.
};

}  // namespace ipsecgw
