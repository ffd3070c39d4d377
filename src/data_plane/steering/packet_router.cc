#include "data_plane/steering/packet_router.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/offload.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t nat_keepalive = 0xff;  // RFC 3948, section 2.3.
constexpr std::size_t esp_header_size = 8;

// Does not validate the header.
Vni peek_vni(const ReceivedDatagram& datagram) {
  return datagram.payload.size() < vxlan_headers_size
             ? 0
             : read_big_endian<Vni>(&datagram.payload[4]) >> 8U;
}

// One packet's lookups are a chain of dependent cache misses. These passes over the batch let the
// misses of different packets overlap. See journal/route-lookup.md.
void prefetch_workers(const SteeringTable& table, std::span<const ReceivedDatagram> datagrams) {
  for (const ReceivedDatagram& datagram : datagrams) {
    if (datagram.payload.size() < esp_header_size) continue;
    table.prefetch_worker(get_tunnel_index(read_big_endian<Spi>(datagram.payload.data())));
  }
}

void prefetch_networks(const SteeringTable& table, std::span<const ReceivedDatagram> datagrams) {
  for (const ReceivedDatagram& datagram : datagrams) table.prefetch_network(peek_vni(datagram));
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const TenantNetwork* network = table.find_network(peek_vni(datagram))) {
      network->prefetch_routes();
    }
  }
}

void send_datagrams(std::vector<OutgoingDatagram>& datagrams, DatagramOutput& output,
                    Counter& counter) {
  output.send_batch(datagrams);
  counter.increment(datagrams.size());
  datagrams.clear();
}

}  // namespace

PacketRouter::PacketRouter(const SteeringTable& table, LinkPort& port, NodeLinks& node_links,
                           IkeQueue& ike_queue, EdgeInputLog& edge_inputs,
                           BusyTimeReader read_busy_time, PacketCounters& counters)
    : table_(table),
      port_(port),
      node_links_(node_links),
      ike_queue_(ike_queue),
      edge_inputs_(edge_inputs),
      counters_(counters),
      congestion_(port, std::move(read_busy_time)) {}

template <typename Handler>
void PacketRouter::handle_edge_batch(IngressSide side, std::span<const ReceivedDatagram> datagrams,
                                     Handler handle_datagram) {
  for (const ReceivedDatagram& datagram : datagrams) {
    const Verdict verdict = handle_datagram(datagram);
    if (!verdict) counters_.drops.count_drop(verdict.error());
    if (flood_limiter_ != nullptr)
      flood_limiter_->record_datagram(side, datagram, verdict.has_value());
  }
}

void PacketRouter::handle_ike_datagrams(std::span<const ReceivedDatagram> datagrams,
                                        TimePoint current_time) {
  counters_.received_from_peers.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  handle_edge_batch(ingress_side_peer, datagrams, [&](const ReceivedDatagram& datagram) {
    return ike_queue_.add_datagram(datagram, /*is_nat_t_port=*/false, current_time);
  });
}

void PacketRouter::handle_nat_t_datagrams(std::span<const ReceivedDatagram> datagrams,
                                          TimePoint current_time) {
  counters_.received_from_peers.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  prefetch_workers(table_, datagrams);
  handle_edge_batch(ingress_side_peer, datagrams, [&](const ReceivedDatagram& datagram) {
    return handle_nat_t_datagram(datagram, current_time);
  });
}

void PacketRouter::handle_vxlan_datagrams(std::span<const ReceivedDatagram> datagrams) {
  counters_.received_from_tenants.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  prefetch_networks(table_, datagrams);
  handle_edge_batch(ingress_side_tenant, datagrams, [this](const ReceivedDatagram& datagram) {
    return handle_vxlan_datagram(datagram);
  });
}

void PacketRouter::handle_icmp_messages(std::span<const ReceivedDatagram> messages,
                                        TimePoint current_time) {
  for (const ReceivedDatagram& message : messages) {
    const auto report = parse_too_big_message(message.payload, message.source.address.get_family());
    if (report) path_mtus_.add_report(*report, current_time);
  }
}

void PacketRouter::handle_link_segments(std::span<const ReceivedDatagram> datagrams) {
  const std::span<const ReceivedRecord> records = port_.read_segments(datagrams);
  congestion_.record_batch(datagrams);
  congestion_.notify_senders(records);
  for (const ReceivedRecord& record : records) {
    const Verdict verdict = handle_link_record(record);
    if (!verdict) counters_.drops.count_drop(verdict.error());
  }
  if (!edge_) return;
  send_datagrams(peer_datagrams_, edge_->nat_t, counters_.sent_to_peers);
  send_datagrams(vtep_datagrams_, edge_->vxlan, counters_.sent_to_tenants);
  if (edge_->raw_esp != nullptr) {
    send_datagrams(raw_esp_packets_, *edge_->raw_esp, counters_.sent_to_peers);
  }
}

void PacketRouter::send_ike_datagram(const proto::IkeDatagram& message) {
  if (!edge_) {
    counters_.drops.count_drop(DropReason::edge_closed);
    return;
  }
  const OutgoingDatagram datagram{
      .destination = to_endpoint(message.peer()),
      .header = message.is_nat_t_port() ? ByteSpan(non_esp_marker) : ByteSpan(),
      .payload = as_byte_span(message.payload()),
      .allows_fragmentation = true};
  (message.is_nat_t_port() ? edge_->nat_t : edge_->ike).send_batch({&datagram, 1});
  counters_.sent_to_peers.increment();
}

void PacketRouter::send_edge_probes(std::span<const EdgeProbe> probes) {
  if (!edge_) return;
  for (const EdgeProbe& probe : probes) {
    DatagramOutput& output = probe.side_index == peer_side_index ? edge_->nat_t : edge_->vxlan;
    output.send_datagram(probe.destination, probe.payload);
  }
}

void PacketRouter::finish_iteration(TimePoint current_time) {
  path_mtus_.expire_reports(current_time);
  // In arrival time, a backlog is thinned evenly instead of passing as one burst and then one gap.
  policers_.advance_time(current_time - congestion_.get_queue_delay());
  congestion_.finish_iteration(current_time);
}

PacketRouter::Verdict PacketRouter::handle_nat_t_datagram(const ReceivedDatagram& datagram,
                                                          TimePoint current_time) {
  const MutableByteSpan payload = datagram.payload;
  if (edge_inputs_.record_datagram(peer_side_index, payload)) return {};
  const bool is_udp = datagram.source.port != raw_esp_port;
  if (is_udp && payload.size() == 1 && payload[0] == nat_keepalive) return {};
  if (is_udp && payload.size() >= non_esp_marker.size() &&
      read_big_endian<Spi>(payload.data()) == 0) {
    return ike_queue_.add_datagram(datagram, /*is_nat_t_port=*/true, current_time);
  }
  const auto ecn = static_cast<std::uint8_t>(datagram.ds_field & ecn_mask);
  return steer_esp_packet(
      {{.type = LinkRecordType::esp_packet, .endpoint = datagram.source, .ds_field = ecn},
       /*sender=*/{},
       payload});
}

PacketRouter::Verdict PacketRouter::handle_vxlan_datagram(const ReceivedDatagram& datagram) {
  if (edge_inputs_.record_datagram(tenant_side_index, datagram.payload)) return {};
  ASSIGN_OR_RETURN(const VxlanHeaders headers, parse_vxlan_headers(datagram.payload));
  const TenantNetwork* network = table_.find_network(headers.vni);
  if (network == nullptr) return make_unexpected(DropReason::unknown_vni);
  const Endpoint* vtep = network->find_vtep(datagram.source.address);
  if (vtep == nullptr) return make_unexpected(DropReason::unknown_vtep);

  const MutableByteSpan packet = datagram.payload.subspan(vxlan_headers_size);
  if (const auto request = parse_neighbor_request(headers, packet)) {
    return answer_neighbor_request(*network, *vtep, *request);
  }
  if (headers.ether_type != EtherType::ipv4 && headers.ether_type != EtherType::ipv6) {
    return make_unexpected(DropReason::unsupported_ether_type);
  }
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(packet));
  if (headers.ether_type != get_ether_type(info.destination.get_family())) {
    return make_unexpected(DropReason::malformed_ip_packet);
  }
  const std::optional<TunnelIndex> tunnel_index = network->find_tunnel(info);
  // A router does not forward link-layer broadcasts or multicasts, even by a default route.
  if (!tunnel_index || is_group_address(headers.destination_mac)) {
    return make_unexpected(DropReason::no_route);
  }
  RETURN_IF_ERROR(decapsulate_ecn(packet, datagram.ds_field));
  return steer_tenant_packet(
      {.type = LinkRecordType::tenant_packet, .tunnel_index = *tunnel_index, .vni = headers.vni},
      packet.first(info.total_size), info);
}

PacketRouter::Verdict PacketRouter::handle_link_record(const ReceivedRecord& record) {
  switch (record.type) {
    case LinkRecordType::peer_datagram:
    case LinkRecordType::vtep_datagram:
      return queue_edge_datagram(record);
    case LinkRecordType::esp_packet:
      if (!record.is_forwarded) break;
      return steer_esp_packet(record);
    case LinkRecordType::tenant_packet:
      if (!record.is_forwarded) break;
      return steer_record(record.tunnel_index, record);
    case LinkRecordType::echo_request:
      // The response waits in port_ until after the datagrams of this batch have been sent.
      port_.write_record(record.sender, {.type = LinkRecordType::echo_response,
                                         .tunnel_index = record.tunnel_index,
                                         .epoch = record.epoch});
      return {};
    case LinkRecordType::probe_request:
      RETURN_IF_ERROR(policers_.apply_feedback(record));
      if (edge_ && !is_standby_) {
        port_.write_record(record.sender, {.type = LinkRecordType::probe_response},
                           path_mtus_.take_unsent_reports(record.sender));
      }
      return {};
    case LinkRecordType::probe_response:
      node_links_.handle_probe_response(record);
      return {};
    case LinkRecordType::loss_probe:
      node_links_.handle_loss_probe(record);
      return {};
    case LinkRecordType::end_marker:
    case LinkRecordType::echo_response:
      break;
  }
  return make_unexpected(DropReason::unexpected_record);
}

PacketRouter::Verdict PacketRouter::queue_edge_datagram(const ReceivedRecord& record) {
  const OutgoingDatagram datagram{.destination = record.endpoint,
                                  .payload = record.payload,
                                  .ds_field = record.ds_field,
                                  .allows_fragmentation = record.allows_fragmentation};
  if (!edge_) return make_unexpected(DropReason::edge_closed);
  if (record.type == LinkRecordType::vtep_datagram) {
    vtep_datagrams_.push_back(datagram);
  } else if (record.uses_ike_port) [[unlikely]] {
    edge_->ike.send_batch({&datagram, 1});
    counters_.sent_to_peers.increment();
  } else if (record.endpoint.port != raw_esp_port) {
    peer_datagrams_.push_back(datagram);
  } else if (edge_->raw_esp != nullptr) {
    raw_esp_packets_.push_back(datagram);
  } else {
    return make_unexpected(DropReason::raw_esp_disabled);
  }
  return {};
}

PacketRouter::Verdict PacketRouter::steer_esp_packet(const ReceivedRecord& record) {
  if (record.payload.size() < esp_header_size) return make_unexpected(DropReason::malformed_esp);
  return steer_record(get_tunnel_index(read_big_endian<Spi>(record.payload.data())), record);
}

PacketRouter::Verdict PacketRouter::steer_tenant_packet(LinkRecord record, MutableByteSpan packet,
                                                        const IpPacketInfo& info) {
  const PendingOffload offload = detect_offload(packet, info);
  // A small aggregate looks like a single packet.
  record.is_from_aggregate = offload != PendingOffload::none && info.protocol == ip_protocol_tcp;
  if (offload != PendingOffload::tcp_segmentation) {
    if (offload == PendingOffload::checksum) complete_checksum(packet, info);
    return steer_record(record.tunnel_index, {record, /*sender=*/{}, packet});
  }
  ASSIGN_OR_RETURN(const LinkMemberId worker,
                   admit_packet(record.tunnel_index, record, packet.size()));
  segment_tcp_packet(packet, info,
                     [&](std::size_t size) { return port_.reserve_record(worker, record, size); });
  return {};
}

PacketRouter::Verdict PacketRouter::steer_record(TunnelIndex tunnel_index,
                                                 const ReceivedRecord& record) {
  if (record.payload.size() > max_steered_packet_size) {
    return make_unexpected(DropReason::packet_too_large);
  }
  ASSIGN_OR_RETURN(const LinkMemberId worker,
                   admit_packet(tunnel_index, record, record.payload.size()));
  if (worker == record.sender) return make_unexpected(DropReason::no_worker);
  port_.write_record(worker, record, record.payload);
  return {};
}

Expected<LinkMemberId, DropReason> PacketRouter::admit_packet(TunnelIndex tunnel_index,
                                                              const LinkRecord& record,
                                                              std::size_t size) {
  const std::optional<LinkMemberId> worker = table_.find_worker(tunnel_index);
  if (!worker) return make_unexpected(DropReason::unknown_tunnel);
  if (!port_.has_member(*worker)) return make_unexpected(DropReason::no_worker);
  if (!policers_.admit_packet(tunnel_index, *worker, record, size)) {
    return make_unexpected(DropReason::worker_rate_limit);
  }
  return *worker;
}

PacketRouter::Verdict PacketRouter::answer_neighbor_request(const TenantNetwork& network,
                                                            const Endpoint& vtep,
                                                            const NeighborRequest& request) {
  if (!network.is_next_hop(request.requester_mac, request.target)) {
    return make_unexpected(DropReason::no_route);
  }
  edge_->vxlan.send_datagram(vtep, build_neighbor_reply(request, network.get_gateway_mac()));
  counters_.sent_to_tenants.increment();
  return {};
}

}  // namespace ipsecgw
