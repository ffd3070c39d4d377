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

}  // namespace ipsecgw
