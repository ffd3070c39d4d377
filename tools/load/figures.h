// The numeric fields of the report. docs/load-testing.md defines them.
#pragma once

#include <span>

#include "checker/promises.h"
#include "load/run_record.h"
#include "scenario/event.h"

namespace ipsecgw::load {

struct Figure {
  std::string_view name;
  std::optional<double> value;  // nullopt if the figure does not apply to the run.
};

// Always returns the same names in the same order.
[[nodiscard]] std::vector<Figure> compute_figures(const RunRecord& record);
[[nodiscard]] std::vector<std::string_view> get_figure_names();

// Returns the reasons why the run's packets_per_cpu_second does not count.
[[nodiscard]] std::vector<std::string> find_unmet_efficiency_conditions(const RunRecord& record);

// Returns the reasons why the run proves nothing about the gateway.
[[nodiscard]] std::vector<std::string> find_invalidity_reasons(const RunRecord& record,
                                                               checker::TimeLimits time_limits);

// Returns one message for each bound that does not hold. A figure without a value meets no bound.
// The time limits are the maximums of durations and the minimums of rates, which the unit at the
// end of a name identifies.
[[nodiscard]] std::vector<std::string> find_unmet_bounds(
    const std::vector<Figure>& figures, std::span<const scenario::FigureBound> minimums,
    std::span<const scenario::FigureBound> maximums, checker::TimeLimits time_limits);

}  // namespace ipsecgw::load
