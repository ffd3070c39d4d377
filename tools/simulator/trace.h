// What a simulated run leaves behind.
#pragma once

#include <fmt/core.h>

#include <map>
#include <string>

#include "shared/common/event_loop.h"

namespace ipsecgw::simulator {

struct RunResult {
  std::string violation;         // The first one, or empty if the run passed.
  std::uint64_t trace_hash = 0;  // Covers the time and content of every message and store write.
  std::map<std::string, std::uint64_t> event_counts;
  Duration max_outage{};  // Among the faults to which P3 applies.

  // The hash of merged results does not depend on their order.
  void merge(const RunResult& other);
};

class Trace {
 public:
  // If is_verbose, events are printed to standard error, where the production code logs too.
  Trace(const EventLoop& loop, bool is_verbose)
      : loop_(loop), start_time_(loop.get_time()), is_verbose_(is_verbose) {}

  [[nodiscard]] bool is_verbose() const { return is_verbose_; }
  template <typename... Args>
  void print_event(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_verbose_) print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  void hash_event(std::string_view content);
  void count_event(const std::string& name, std::uint64_t count = 1) {
    result_.event_counts[name] += count;
  }
  void record_outage(Duration outage) { result_.max_outage = std::max(result_.max_outage, outage); }

  // property names the promise or invariant. Only the first report is kept.
  template <typename... Args>
  void report_violation(std::string_view property, fmt::format_string<Args...> format,
                        Args&&... args) {
    if (has_violation()) return;
    result_.violation = fmt::format("{} violated at {:.6f} s: {}", property, get_elapsed_seconds(),
                                    fmt::format(format, std::forward<Args>(args)...));
  }
  [[nodiscard]] bool has_violation() const { return !result_.violation.empty(); }

  [[nodiscard]] double get_elapsed_seconds() const {
    return to_seconds(loop_.get_time() - start_time_);
  }
  [[nodiscard]] const RunResult& get_result() const { return result_; }

 private:
  void print_line(std::string_view text) const;

  const EventLoop& loop_;
  TimePoint start_time_;
  bool is_verbose_;
  RunResult result_;
};

}  // namespace ipsecgw::simulator
