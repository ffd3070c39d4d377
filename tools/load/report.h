// The outcome of a run, for programs and for people.
#pragma once

#include "checker/promises.h"
#include "load/figures.h"
#include "scenario/scenario.h"

namespace ipsecgw::load {

class Report {
 public:
  Report(const scenario::Scenario& scenario, RunRecord record,
         checker::TimeLimits time_limits = checker::TimeLimits::enforced);

  // Whether the run is valid, violated no promise and met the scenario's minimums and maximums.
  [[nodiscard]] bool has_passed() const { return failures_.empty(); }

  [[nodiscard]] std::string format_json() const;
  [[nodiscard]] std::string format_html() const;
  [[nodiscard]] std::string format_summary() const;

 private:
  [[nodiscard]] std::optional<double> get_figure(std::string_view name) const;
  [[nodiscard]] std::string format_speed() const;

  std::string title_;
  RunRecord record_;
  checker::TimeLimits time_limits_;
  std::vector<Figure> figures_;
  std::vector<checker::PromiseResult> promises_;
  std::vector<std::string> failures_;
  std::string bounded_figures_;  // One line for each of the scenario's bounds.
};

}  // namespace ipsecgw::load
