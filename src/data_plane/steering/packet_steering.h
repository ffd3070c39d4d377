// The user-space build of steering_function.h.
#pragma once

#include "data_plane/steering/steering_table.h"

namespace ipsecgw {

[[nodiscard]] inline SteeringPacket make_steering_packet(const IpAddress& source, ByteSpan payload,
                                                         bool is_from_tenant) {
  return {.source = to_steering_address(source),
          .size = static_cast<std::uint32_t>(payload.size()),
          .is_from_tenant = is_from_tenant};
}

// payload is that of make_steering_packet().
[[nodiscard]] SteeringVerdict select_tunnel(const SteeringTable& table, ByteSpan payload,
                                            SteeringPacket& packet);
[[nodiscard]] SteeringVerdict select_worker(const SteeringTable& table, SteeringPacket& packet);
[[nodiscard]] SteeringVerdict police_packet(const TunnelLimits& limits,
                                            std::span<MeterState, steering_class_count> meters,
                                            const SteeringPacket& packet, TimePoint time);

}  // namespace ipsecgw
