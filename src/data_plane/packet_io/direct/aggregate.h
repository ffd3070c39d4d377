#pragma once

#include <vector>

#include "data_plane/packet_io/direct/steered_header.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

[[nodiscard]] inline bool has_steered_header(ByteSpan payload) {
  return payload.size() > sizeof(SteeredHeader) && payload[0] >= steered_kind_esp &&
         payload[0] <= steered_kind_tenant_aggregate;
}

// Appends the datagrams in the payload of message, whose segment_size is zero unless the kernel has
// received it as an aggregate. With keeps_steered_aggregates, one that was encapsulated as a whole
// stays one datagram, because only its first segment has headers.
void split_aggregate(ReceivedDatagram message, bool keeps_steered_aggregates,
                     std::vector<ReceivedDatagram>& datagrams);

// Takes the UDP payload of a VXLAN aggregate. If that is one inner packet, as a kernel VTEP sends
// TCP, it returns the size of the headers before the segments. For many datagrams, it returns zero.
[[nodiscard]] std::size_t get_inner_headers_size(ByteSpan payload, std::size_t segment_size);

// Counts each segment of a steered aggregate, and any other datagram once.
[[nodiscard]] std::size_t count_packets(std::span<const ReceivedDatagram> datagrams);

}  // namespace ipsecgw
