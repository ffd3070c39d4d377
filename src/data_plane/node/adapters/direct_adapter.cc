#include "data_plane/node/adapters/direct_adapter.h"

#include <utility>

namespace ipsecgw {
namespace {

// RFC 7348, section 5, recommends a hash of the inner packet within the dynamic ports.
constexpr std::uint16_t dynamic_port_prefix = 0xc000;

Expected<Endpoint, DropReason> select_source(const OutputHeader& header) {
  const GroupEndpoints& group = *header.egress.group;
  if (header.source_port == GatewayPort::vxlan) {
    return Endpoint{group.vxlan.address,
                    static_cast<std::uint16_t>(dynamic_port_prefix | header.flow_hash)};
  }
  if (header.source_port == GatewayPort::ike) return group.ike;
  if (header.destination.port != raw_esp_port) return group.nat_t;
  if (!group.accepts_raw_esp) return make_unexpected(DropReason::raw_esp_disabled);
  return Endpoint{group.nat_t.address, raw_esp_port};
}

}  // namespace

Expected<MutableByteSpan, DropReason> DirectAdapter::reserve_datagram(const OutputHeader& header,
                                                                      std::size_t payload_size) {
  ASSIGN_OR_RETURN(const Endpoint& source, select_source(header));
  if (source.address.get_family() != header.destination.address.get_family()) {
    return make_unexpected(DropReason::send_failed);
  }
  return edge_.reserve_datagram({.source = source,
                                 .destination = header.destination,
                                 .ds_field = header.ds_field,
                                 .allows_fragmentation = header.allows_fragmentation,
                                 .path_mtu = header.path_mtu},
                                payload_size);
}

bool DirectAdapter::write_barrier(const Egress& /*egress*/, const OutputBarrier& barrier) {
  barriers_.push_back(barrier);
  return true;
}

PacketOutput::FlushResult DirectAdapter::flush_output() {
  FlushResult result = relay_.flush_output();
  result.has_unsent_output = !edge_.flush_datagrams();
  if (!result.has_unsent_output) result.completed_barriers = std::exchange(barriers_, {});
  return result;
}

}  // namespace ipsecgw
