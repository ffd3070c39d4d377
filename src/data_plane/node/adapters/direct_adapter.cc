#include "data_plane/node/adapters/direct_adapter.h"

#include <utility>

#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

bool can_send(const OutputHeader& header) {
  return header.destination.port != raw_esp_port || header.egress.group->accepts_raw_esp;
}

EdgeHeader make_edge_header(const OutputHeader& header) {
  const GroupEndpoints& group = *header.egress.group;
  const bool is_vxlan = header.source_port == GatewayPort::vxlan;
  const Endpoint& peer_side = header.source_port == GatewayPort::ike ? group.ike : group.nat_t;
  EdgeHeader result{.source = is_vxlan ? group.vxlan : peer_side,
                    .destination = header.destination,
                    .ds_field = header.ds_field,
                    .allows_fragmentation = header.allows_fragmentation,
                    .path_mtu = header.path_mtu,
                    .is_vxlan = is_vxlan};
  if (is_vxlan) result.source.port = vxlan_source_port_prefix | header.flow_hash;
  if (header.destination.port == raw_esp_port) result.source.port = raw_esp_port;
  return result;
}

}  // namespace

Expected<MutableByteSpan, DropReason> DirectAdapter::reserve_datagram(const OutputHeader& header,
                                                                      std::size_t payload_size) {
  if (!can_send(header)) return make_unexpected(DropReason::raw_esp_disabled);
  return edge_.reserve_datagram(make_edge_header(header), payload_size);
}

Expected<void, DropReason> DirectAdapter::queue_datagram(const OutputHeader& header,
                                                         MutableByteSpan payload,
                                                         bool has_headroom) {
  if (header.transit_source != 0) [[unlikely]] {
    return relay_.queue_datagram(header, payload, has_headroom);
  }
  if (!can_send(header)) return make_unexpected(DropReason::raw_esp_disabled);
  edge_.queue_datagram(make_edge_header(header), payload, has_headroom);
  return {};
}

FrameTemplate DirectAdapter::make_template(const OutputHeader& header) {
  const EdgeHeader edge_header = make_edge_header(header);
  const IpAddress& source = edge_header.source.address;
  const IpAddress& destination = edge_header.destination.address;
  FramePort* port = get_frame_port();
  if (port == nullptr || !can_send(header) || source.get_family() != destination.get_family()) {
    return {};
  }
  const std::optional<FrameRoute> route = port->find_route(source, destination);
  return route ? FrameTemplate(edge_header, *route) : FrameTemplate();
}

bool DirectAdapter::write_barrier(const Egress& egress, const OutputBarrier& barrier) {
  barriers_.emplace_back(egress, barrier);
  return true;
}

PacketOutput::FlushResult DirectAdapter::flush_output() {
  FlushResult result{.has_unsent_output = !edge_.flush_datagrams()};
  if (!result.has_unsent_output) {
    for (const auto& [egress, barrier] : std::exchange(barriers_, {})) {
      if (barrier.follows_transit && relay_.write_barrier(egress, barrier)) continue;
      result.completed_barriers.push_back(barrier);
    }
  }
  std::ignore = relay_.flush_output();
  return result;
}

}  // namespace ipsecgw
