// Inner packets that identify themselves. A test packet is IPv4 and UDP, and its payload is
//
//   direction (1 byte) | tunnel (3 bytes) | index (8 bytes) | filler
//
// The IP identification, the UDP source port and the filler follow from a hash of those fields, the
// size and the run's salt, so a receiver can check every byte without a copy of the packet.
#pragma once

#include <optional>

#include "checker/packet_record.h"
#include "shared/common/address.h"

namespace ipsecgw::checker {

inline constexpr std::size_t min_test_packet_size = 40;
inline constexpr std::size_t max_test_packet_size = 9000;

// What all test packets of one tunnel have in common.
struct TunnelIdentity {
  TunnelId id = 0;  // Below 2^24.
  std::uint64_t salt = 0;
  IpAddress peer_host;  // Inner IPv4 addresses. Other tenants use the same ones.
  IpAddress tenant_host;
  // Gives all packets the same source port, as the segments of one TCP connection have.
  bool is_single_flow = false;
};

struct PacketLabel {
  TunnelId tunnel = 0;
  Direction direction = Direction::inbound;
  std::uint64_t index = 0;
};

// Fills packet, whose size is in [min_test_packet_size, max_test_packet_size].
void write_test_packet(const TunnelIdentity& tunnel, Direction direction, std::uint64_t index,
                       MutableByteSpan packet);

// Returns the unverified label, or nullopt if packet cannot be a test packet.
[[nodiscard]] std::optional<PacketLabel> read_packet_label(ByteSpan packet);

// Returns whether packet, for which read_packet_label() returned label, is what write_test_packet()
// wrote. A router may have changed the TTL, if it also updated the header checksum.
[[nodiscard]] bool is_packet_intact(const TunnelIdentity& tunnel, const PacketLabel& label,
                                    ByteSpan packet);

}  // namespace ipsecgw::checker
