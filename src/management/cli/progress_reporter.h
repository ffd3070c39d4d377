#pragma once

#include <fmt/core.h>

#include <string>

#include "shared/common/time.h"

namespace ipsecgw::cli {

// Prints the progress of long work to standard error, at most twice a second.
class ProgressReporter {
 public:
  void report_progress(const std::string& text) {
    if (Clock::now() < next_time_ || text == printed_text_) return;
    fmt::print(stderr, "{}\n", text);
    printed_text_ = text;
    next_time_ = Clock::now() + 500ms;
  }

 private:
  TimePoint next_time_;
  std::string printed_text_;
};

}  // namespace ipsecgw::cli
