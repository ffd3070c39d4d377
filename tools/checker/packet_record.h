// What the checker remembers about one test packet.
#pragma once

#include <array>
#include <cstdint>

#include "shared/common/time.h"

namespace ipsecgw::checker {

// Names a tunnel within one run. It is unrelated to the gateway's TunnelIndex.
using TunnelId = std::uint32_t;

// As the gateway sees it: inbound is from the peer to the tenant network.
enum class Direction : std::uint8_t { inbound, outbound };
inline constexpr std::array all_directions{Direction::inbound, Direction::outbound};

template <typename T>
struct PerDirection {
  T inbound{};
  T outbound{};

  T& operator[](Direction direction) {
    return direction == Direction::inbound ? inbound : outbound;
  }
  const T& operator[](Direction direction) const {
    return direction == Direction::inbound ? inbound : outbound;
  }
};

// Half-open: [begin, end).
struct TimeRange {
  TimePoint begin;
  TimePoint end;

  [[nodiscard]] bool contains(TimePoint time) const { return begin <= time && time < end; }
};

using Microseconds = std::chrono::duration<std::int32_t, std::micro>;

struct PacketRecord {
  TimePoint send_time;
  Microseconds wan_delay{};    // Time in the simulated WAN before the packet reaches the gateway.
  Microseconds added_delay{};  // Time in the gateway. Zero unless is_delivered.
  std::uint16_t size = 0;
  Direction direction = Direction::inbound;
  bool is_delivered = false;
  bool is_exempt = false;  // The test itself may have dropped it, so its loss does not count.
};

}  // namespace ipsecgw::checker
