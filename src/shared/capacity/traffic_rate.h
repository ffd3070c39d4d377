#pragma once

#include <cstdint>

#include "shared/common/time.h"

namespace ipsecgw {

// The burst that every rate allows. It exceeds TCP's minimum retransmission timeout of 200 ms on
// Linux, so a policed connection forfeits no credit while it waits for one.
inline constexpr Duration rate_burst_duration = 250ms;

// In one direction.
struct TrafficRate {
  double bits_per_second = 0;
  double packets_per_second = 0;
};

// A running total.
struct TrafficCount {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;

  void add_packet(std::size_t size) {
    ++packet_count;
    byte_count += size;
  }

  // other is an earlier value or a part of this total.
  [[nodiscard]] TrafficCount operator-(const TrafficCount& other) const {
    return {packet_count - other.packet_count, byte_count - other.byte_count};
  }

  // elapsed_time is positive.
  [[nodiscard]] TrafficRate get_rate(Duration elapsed_time) const {
    const double seconds = to_seconds(elapsed_time);
    return {8 * static_cast<double>(byte_count) / seconds,
            static_cast<double>(packet_count) / seconds};
  }
};

}  // namespace ipsecgw
