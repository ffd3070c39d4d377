// Counters for the packet path, and the form in which they are exported.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Written by one thread and read by any. An increment is a plain add, with no locked instruction.
class Counter {
 public:
  void increment(std::uint64_t amount = 1) {
    value_.store(get_value() + amount, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

enum class MetricType { counter, gauge };

struct MetricSample {
  std::vector<std::pair<std::string, std::string>> labels;
  double value = 0;
};

struct Metric {
  std::string name;
  std::string help;
  MetricType type = MetricType::counter;
  std::vector<MetricSample> samples;
};

[[nodiscard]] inline Metric make_gauge(std::string name, std::string help, std::size_t value) {
  return {
      std::move(name), std::move(help), MetricType::gauge, {{.value = static_cast<double>(value)}}};
}

}  // namespace ipsecgw
