#include "data_plane/node/adapters/relay_adapter.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {

static_assert(max_worker_packet_size == max_steered_packet_size);

Expected<MutableByteSpan, DropReason> RelayAdapter::reserve_datagram(const OutputHeader& header,
                                                                     std::size_t payload_size) {
  if (!link_.has_member(header.egress.frontend)) return make_unexpected(DropReason::no_frontend);
  if (header.transit_source != 0) [[unlikely]] {
    return link_.reserve_record(header.egress.frontend,
                                {.type = LinkRecordType::transit_datagram,
                                 .tunnel_index = header.transit_source,
                                 .network_uid = header.network_uid},
                                payload_size);
  }
  const bool is_vxlan = header.source_port == GatewayPort::vxlan;
  return link_.reserve_record(
      header.egress.frontend,
      {.type = is_vxlan ? LinkRecordType::vtep_datagram : LinkRecordType::peer_datagram,
       .endpoint = header.destination,
       .ds_field = header.ds_field,
       .allows_fragmentation = header.allows_fragmentation,
       .uses_ike_port = header.source_port == GatewayPort::ike},
      payload_size);
}

Expected<void, DropReason> RelayAdapter::queue_datagram(const OutputHeader& header,
                                                        MutableByteSpan payload,
                                                        bool /*has_headroom*/) {
  ASSIGN_OR_RETURN(const MutableByteSpan& copy, reserve_datagram(header, payload.size()));
  copy_bytes(payload, copy);
  return {};
}

bool RelayAdapter::write_barrier(const Egress& egress, const OutputBarrier& barrier) {
  if (!link_.has_member(egress.frontend)) return false;
  link_.write_record(egress.frontend, {.type = LinkRecordType::echo_request,
                                       .tunnel_index = barrier.tunnel_index,
                                       .epoch = barrier.epoch});
  return true;
}

Expected<void, DropReason> RelayAdapter::return_packet(FrontendId frontend, const Packet& packet) {
  if (!link_.has_member(frontend)) return make_unexpected(DropReason::no_frontend);
  link_.write_record(
      frontend,
      {.type = packet.is_esp ? LinkRecordType::esp_packet : LinkRecordType::tenant_packet,
       .is_forwarded = true,
       .endpoint = packet.is_esp ? packet.source : Endpoint(),
       .tunnel_index = packet.tunnel_index,
       .vni = packet.vni,
       .network_uid = packet.network_uid,
       .ds_field = packet.is_esp ? packet.outer_ds_field : std::uint8_t{0},
       .is_from_aggregate = packet.is_from_aggregate,
       .is_transit = packet.is_transit},
      packet.bytes);
  return {};
}

PacketOutput::FlushResult RelayAdapter::flush_output() {
  link_.flush_segments();
  return {};
}

}  // namespace ipsecgw
