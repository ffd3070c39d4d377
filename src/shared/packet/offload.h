// Work that a sending kernel left to a network card. When a VTEP reaches the gateway over veth, a
// bridge or loopback, no card does it: inner checksums are incomplete, and TCP arrives in
// aggregates of up to 64 KiB. A UDP socket gets no metadata about either, so both are detected from
// the bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// The sender's segment size is unknown. A packet of this size fits MTU 1,500 with ESP over IPv6.
inline constexpr std::size_t segmented_packet_size = 1400;

enum class PendingOffload { none, checksum, tcp_segmentation };

// In each function, packet spans exactly the IP packet that info describes.

// An incomplete checksum field holds the sum of the pseudo-header. One correct checksum in 65,535
// does too, which is harmless: completing it changes nothing, and TCP tolerates segmentation.
[[nodiscard]] PendingOffload detect_offload(ByteSpan packet, const IpPacketInfo& info);

// Does the work of PendingOffload::checksum.
void complete_checksum(MutableByteSpan packet, const IpPacketInfo& info);

// Whether packet is unfragmented TCP whose headers take at most half of max_packet_size. Larger
// headers could turn one packet into thousands.
[[nodiscard]] bool can_segment_tcp_packet(ByteSpan packet, const IpPacketInfo& info,
                                          std::size_t max_packet_size);

// Does the work of PendingOffload::tcp_segmentation. Writes each packet, of at most
// max_packet_size bytes, to the space that reserve_packet returns for it.
void segment_tcp_packet(ByteSpan packet, const IpPacketInfo& info,
                        absl::FunctionRef<MutableByteSpan(std::size_t size)> reserve_packet,
                        std::size_t max_packet_size = segmented_packet_size);

}  // namespace ipsecgw
