#pragma once

#include <fmt/core.h>

#include "shared/common/printable_text.h"
#include "shared/common/time.h"

namespace ipsecgw::load {

// Writes one line to standard error. A closed pipe is no error, so that the run still cleans up.
template <typename... Args>
void print_progress(fmt::format_string<Args...> format, Args&&... args) {
  std::fputs(escape_lines(fmt::format(format, std::forward<Args>(args)...) + '\n').c_str(), stderr);
}

inline void print_timed_progress(Duration scenario_time, std::string_view message) {
  print_progress("{:6.1f} s  {}", to_seconds(scenario_time), message);
}

}  // namespace ipsecgw::load
