#pragma once

#include "data_plane/packet_io/direct/steered_header.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

struct SteeredFields {
  SteeredKind kind = steered_kind_esp;
  TunnelIndex tunnel_index = 0;
  std::uint32_t counter = 0;
  std::uint64_t link_id = 0;
  // Of the packet that reached the gateway. With raw_esp_port in source, it has no UDP header.
  Endpoint source;
  Endpoint destination;
  std::uint8_t ds_field = 0;
  NetworkUid network_uid = 0;
};

// Returns what a steering program sends for a packet with payload, for measurements and tests.
[[nodiscard]] Bytes make_steered_datagram(const SteeredFields& fields, ByteSpan payload);

}  // namespace ipsecgw
