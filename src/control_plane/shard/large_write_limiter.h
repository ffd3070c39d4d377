#pragma once

#include <map>
#include <string>

#include "shared/common/time.h"

namespace ipsecgw {

// Limits the bytes that one tenant's devices add to the store's history with very large sessions.
class LargeWriteLimiter {
 public:
  static constexpr std::size_t max_exempt_byte_count = std::size_t{16} << 10U;
  static constexpr Duration time_per_byte = 1us;

  // Charges tenant for a write, and returns the earliest time of the same session's next write.
  [[nodiscard]] TimePoint charge_write(const std::string& tenant, std::size_t byte_count,
                                       TimePoint current_time) {
    if (byte_count <= max_exempt_byte_count) return current_time;
    std::erase_if(end_times_, [&](const auto& entry) { return entry.second < current_time; });
    return end_times_.try_emplace(tenant, current_time).first->second +=
           static_cast<std::int64_t>(byte_count - max_exempt_byte_count) * time_per_byte;
  }

 private:
  std::map<std::string, TimePoint> end_times_;
};

}  // namespace ipsecgw
