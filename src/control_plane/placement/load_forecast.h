// Predicts the load from its trend and from earlier weeks. See journal/load-forecast.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "shared/common/time.h"

namespace ipsecgw {

inline constexpr int forecast_week_count = 3;
// A rise of an earlier week is expected this much earlier or later too.
inline constexpr std::chrono::minutes forecast_time_tolerance = 30min;

// Returns the peak load of the minute that began age before the current one, if it was measured.
using LoadLookup = absl::FunctionRef<std::optional<double>(std::chrono::minutes age)>;

// Returns the highest load to expect within horizon, which is at least current_load.
[[nodiscard]] double forecast_load(double current_load, Duration horizon, LoadLookup find_load);

}  // namespace ipsecgw
