#include "data_plane/steering/packet_router.h"

#include "data_plane/edge_probes/edge_side.h"
#include "data_plane/edge_probes/mtu_probe_format.h"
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
    table.get_workers().prefetch_target(
        get_tunnel_index(read_big_endian<Spi>(datagram.payload.data())));
  }
}

void prefetch_networks(const SteeringTable& table, std::span<const ReceivedDatagram> datagrams) {
  for (const ReceivedDatagram& datagram : datagrams) table.prefetch_network(peek_vni(datagram));
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const TenantNetwork* network = table.find_network(peek_vni(datagram))) {
      network->prefetch_entry();
    }
  }
}

void send_datagrams(std::vector<OutgoingDatagram>& datagrams, DatagramOutput& output,
                    Counter& counter) {
  output.send_batch(datagrams);
  counter.increment(datagrams.size());
  datagrams.clear();
}

bool has_non_esp_marker(ByteSpan payload) {
  return payload.size() >= non_esp_marker.size() && read_big_endian<Spi>(payload.data()) == 0;
}

}  // namespace

PacketRouter::PacketRouter(const SteeringTable& table, LinkPort& port, NodeLinks& node_links,
                           IkeQueue& ike_queue, EdgeInput& edge_input,
                           BusyTimeReader read_busy_time, std::size_t underlay_mtu,
                           PacketCounters& counters)
    : table_(table),
      port_(port),
      node_links_(node_links),
      ike_queue_(ike_queue),
      edge_input_(edge_input),
      counters_(counters),
      policers_(table),
      congestion_(port, std::move(read_busy_time)),
      vtep_prober_(underlay_mtu) {}

template <typename Handler>
void PacketRouter::handle_edge_batch(std::span<const ReceivedDatagram> datagrams,
                                     Handler handle_datagram) {
  for (const ReceivedDatagram& datagram : datagrams) {
    const Verdict verdict = handle_datagram(datagram);
    if (!verdict) counters_.drops.count_drop(verdict.error());
    counters_.received_bytes.increment(datagram.payload.size());
  }
}

void PacketRouter::handle_ike_datagrams(std::span<const ReceivedDatagram> datagrams,
                                        TimePoint current_time) {
  counters_.received_from_peers.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  handle_edge_batch(datagrams, [&](const ReceivedDatagram& datagram) {
    if (handle_mtu_probe_reply(datagram.payload, current_time)) return Verdict();
    return ike_queue_.add_datagram(datagram, /*is_nat_t_port=*/false, current_time);
  });
}

void PacketRouter::handle_nat_t_datagrams(std::span<const ReceivedDatagram> datagrams,
                                          TimePoint current_time) {
  counters_.received_from_peers.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  prefetch_workers(table_, datagrams);
  handle_edge_batch(datagrams, [&](const ReceivedDatagram& datagram) {
    return handle_nat_t_datagram(datagram, current_time);
  });
}

void PacketRouter::handle_vxlan_datagrams(std::span<const ReceivedDatagram> datagrams) {
  counters_.received_from_tenants.increment(datagrams.size());
  congestion_.record_batch(datagrams);
  prefetch_networks(table_, datagrams);
  handle_edge_batch(datagrams, [this](const ReceivedDatagram& datagram) {
    return handle_vxlan_datagram(datagram);
  });
}

void PacketRouter::handle_icmp_messages(std::span<const ReceivedDatagram> messages,
                                        TimePoint current_time) {
  for (const ReceivedDatagram& message : messages) {
    const AddressFamily family = message.source.address.get_family();
    if (const auto report = parse_too_big_message(message.payload, family)) {
      path_mtus_.add_report(*report, current_time);
    }
    const auto spi = parse_quoted_mtu_probe(find_quoted_udp_payload(message.payload, family));
    if (spi && !WorkerProbeId::from_spi(*spi)) device_prober_.record_reply(*spi, current_time);
  }
}

bool PacketRouter::handle_mtu_probe_reply(ByteSpan message, TimePoint current_time) {
  const std::optional<std::uint64_t> spi = parse_mtu_probe_reply(message);
  if (!spi) return false;
  const std::optional<WorkerProbeId> id = WorkerProbeId::from_spi(*spi);
  if (!id) {
    device_prober_.record_reply(*spi, current_time);
  } else if (const auto worker = table_.find_worker(id->tunnel_index);
             worker && node_links_.is_responsive(*worker) &&
             mtu_probe_reply_limiter_.take_tokens(current_time)) {
    port_.write_record(*worker, {.type = LinkRecordType::mtu_probe_reply},
                       message.first(sizeof(*spi)));
  }
  return true;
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

void PacketRouter::send_service_packet(const proto::HostPacket& message) {
  const Verdict verdict = route_service_packet(message);
  if (!verdict) counters_.drops.count_drop(verdict.error());
}

PacketRouter::Verdict PacketRouter::route_service_packet(const proto::HostPacket& message) {
  const TenantNetwork* network = table_.find_network(message.vni());
  if (network == nullptr || network->get_entry().uid != message.network_uid()) {
    return make_unexpected(DropReason::vni_mismatch);
  }
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(as_byte_span(message.ip_packet())));
  const NetworkConfiguration& configuration = network->get_configuration();
  const NetworkService* service = configuration.get_service();
  const NetworkService::Peer* peer = service ? service->find_peer(info.destination) : nullptr;
  if (peer == nullptr || info.source != service->address) {
    return make_unexpected(DropReason::no_route);
  }
  Bytes datagram(vxlan_headers_size);
  datagram.insert(datagram.end(), message.ip_packet().begin(), message.ip_packet().end());
  write_vxlan_headers(datagram,
                      {message.vni(), peer->next_hop.router_mac, configuration.get_gateway_mac()});
  if (peer->route_length > network->get_match_length(peer->address)) {
    if (!edge_) return make_unexpected(DropReason::edge_closed);
    edge_->vxlan.send_datagram(peer->next_hop.vtep, datagram);
    counters_.sent_to_tenants.increment();
    return {};
  }
  SteeringPacket packet{.source = network->get_entry().first_vtep,
                        .size = static_cast<std::uint32_t>(datagram.size()),
                        .is_from_tenant = true};
  RETURN_IF_ERROR(check_verdict(packet, select_tunnel(table_, datagram, packet)));
  return steer_tenant_packet(packet, MutableByteSpan(datagram).subspan(vxlan_headers_size),
                             /*ds_field=*/0);
}

PacketRouter::Verdict PacketRouter::queue_service_packet(const SteeringPacket& packet,
                                                         ByteSpan bytes) {
  return service_queue_.add_packet(packet.vni, table_.find_network(packet.vni)->get_configuration(),
                                   bytes);
}

void PacketRouter::send_edge_probe(const EdgeProbe& probe) {
  if (!edge_) return;
  DatagramOutput& output = probe.path.side_index() == peer_side_index ? edge_->nat_t : edge_->vxlan;
  output.send_datagram(to_endpoint(probe.path.responder()), make_probe_payload(probe.id));
}

std::optional<proto::PathCheckResponse> PacketRouter::check_path(
    const proto::PathCheckRequest& request) {
  if (!request.probe_routes().empty()) {
    if (!edge_) return std::nullopt;
    vtep_prober_.send_probes(table_, request, edge_->vxlan);
    DeviceProber::send_probes(request,
                              request.device_probe().is_nat_t_port() ? edge_->nat_t : edge_->ike);
    return std::nullopt;
  }
  proto::PathCheckResponse response;
  response.set_request_id(request.request_id());
  const std::optional<LinkMemberId> worker = table_.find_worker(request.tunnel_index());
  response.set_reaches_worker(worker && node_links_.is_responsive(*worker));
  drop_accounts_.add_network_drops(request.vni(), response);
  vtep_prober_.add_replies(request.vni(), response);
  response.set_device_probe_size(device_prober_.get_largest_size(request.request_id()));
  return response;
}

void PacketRouter::remove_network(Vni vni) {
  drop_accounts_.remove_network(vni);
  vtep_prober_.remove_network(vni);
}

void PacketRouter::finish_iteration(TimePoint current_time) {
  drop_accounts_.send_reports(current_time);
  vtep_prober_.expire_replies(current_time);
  service_queue_.advance_time(current_time);
  path_mtus_.expire_reports(current_time);
  // In arrival time, a backlog is thinned evenly instead of passing as one burst and then one gap.
  policers_.advance_time(current_time - congestion_.get_queue_delay());
  congestion_.finish_iteration(current_time);
}

PacketRouter::Verdict PacketRouter::handle_nat_t_datagram(const ReceivedDatagram& datagram,
                                                          TimePoint current_time) {
  const MutableByteSpan payload = datagram.payload;
  if (edge_input_.record_datagram(payload)) return {};
  const bool is_udp = datagram.source.port != raw_esp_port;
  if (is_udp && payload.size() == 1 && payload[0] == nat_keepalive) return {};
  if (is_udp && has_non_esp_marker(payload)) {
    if (handle_mtu_probe_reply(payload.subspan(non_esp_marker.size()), current_time)) return {};
    return ike_queue_.add_datagram(datagram, /*is_nat_t_port=*/true, current_time);
  }
  return steer_esp_packet({{.type = LinkRecordType::esp_packet,
                            .endpoint = datagram.source,
                            .ds_field = datagram.ds_field},
                           /*sender=*/{},
                           payload});
}

PacketRouter::Verdict PacketRouter::handle_vxlan_datagram(const ReceivedDatagram& datagram) {
  if (edge_input_.record_datagram(datagram.payload)) return {};
  SteeringPacket packet =
      make_steering_packet(datagram.source.address, datagram.payload, /*is_from_tenant=*/true);
  const SteeringVerdict verdict = select_tunnel(table_, datagram.payload, packet);
  if (packet.may_be_neighbor_request) {
    if (vtep_prober_.record_reply(datagram)) return {};
    if (const std::optional<Verdict> result = answer_neighbor_request(datagram)) return *result;
  }
  RETURN_IF_ERROR(check_verdict(packet, verdict));
  return steer_tenant_packet(
      packet, datagram.payload.subspan(vxlan_headers_size, packet.payload_size), datagram.ds_field);
}

PacketRouter::Verdict PacketRouter::handle_link_record(const ReceivedRecord& record) {
  switch (record.type) {
    case LinkRecordType::peer_datagram:
    case LinkRecordType::vtep_datagram:
      return queue_edge_datagram(record);
    case LinkRecordType::esp_packet:
      if (!record.is_forwarded) break;
      return steer_esp_packet(record);
    case LinkRecordType::tenant_packet: {
      if (!record.is_forwarded) break;
      SteeringPacket packet{.is_from_tenant = true,
                            .tunnel_index = record.tunnel_index,
                            .payload_size = static_cast<std::uint32_t>(record.payload.size())};
      return steer_record(packet, record);
    }
    case LinkRecordType::transit_datagram:
      return steer_transit_datagram(record);
    case LinkRecordType::echo_request:
      // The response waits in port_ until after the datagrams of this batch have been sent.
      port_.write_record(record.sender, {.type = LinkRecordType::echo_response,
                                         .tunnel_index = record.tunnel_index,
                                         .epoch = record.epoch});
      return {};
    case LinkRecordType::probe_request:
      RETURN_IF_ERROR(policers_.apply_feedback(record));
      if (edge_ && !is_egress_declined_) {
        port_.write_record(record.sender, {.type = LinkRecordType::probe_response},
                           path_mtus_.take_unsent_reports(record.sender));
      }
      return {};
    case LinkRecordType::probe_response:
      node_links_.handle_probe_response(record);
      return {};
    case LinkRecordType::failover_message:
      return node_links_.handle_failure_report(record);
    case LinkRecordType::loss_probe:
      node_links_.handle_loss_probe(record);
      return {};
    case LinkRecordType::end_marker:
    case LinkRecordType::drop_report:
    case LinkRecordType::mtu_probe_reply:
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

PacketRouter::Verdict PacketRouter::steer_esp_packet(ReceivedRecord record) {
  SteeringPacket packet =
      make_steering_packet(record.endpoint.address, record.payload, /*is_from_tenant=*/false);
  RETURN_IF_ERROR(check_verdict(packet, select_tunnel(table_, record.payload, packet)));
  record.network_uid = packet.network_uid;
  return steer_record(packet, record);
}

PacketRouter::Verdict PacketRouter::steer_tenant_packet(SteeringPacket& packet,
                                                        MutableByteSpan bytes,
                                                        std::uint8_t ds_field) {
  if (packet.tunnel_index == 0) [[unlikely]]
    return queue_service_packet(packet, bytes);
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(bytes));
  RETURN_IF_ERROR(decapsulate_ecn(bytes, ds_field));
  const PendingOffload offload = detect_offload(bytes, info);
  const LinkRecord record{
      .type = LinkRecordType::tenant_packet,
      .tunnel_index = packet.tunnel_index,
      .vni = packet.vni,
      .network_uid = packet.network_uid,
      // A small aggregate looks like a single packet.
      .is_from_aggregate = offload != PendingOffload::none && info.protocol == ip_protocol_tcp};
  if (offload != PendingOffload::tcp_segmentation) {
    if (offload == PendingOffload::checksum) complete_checksum(bytes, info);
    return steer_record(packet, {record, /*sender=*/{}, bytes});
  }
  ASSIGN_OR_RETURN(const LinkMemberId worker, admit_packet(packet));
  segment_tcp_packet(bytes, info,
                     [&](std::size_t size) { return port_.reserve_record(worker, record, size); });
  return {};
}

PacketRouter::Verdict PacketRouter::steer_transit_datagram(const ReceivedRecord& record) {
  ASSIGN_OR_RETURN(const VxlanHeaders& headers, parse_vxlan_headers(record.payload));
  // A worker may still hold a deleted tunnel after its VNI has passed to another tenant.
  const std::optional<TunnelCommitment> source = table_.find_commitment(record.tunnel_index);
  const TenantNetwork* network = table_.find_network(headers.vni);
  if (!source || source->vni != headers.vni || network == nullptr ||
      network->get_entry().uid != record.network_uid) {
    return make_unexpected(DropReason::vni_mismatch);
  }
  // A worker does not know whether an address outside the selectors is in a learned prefix.
  const auto info = parse_ip_packet(record.payload.subspan(vxlan_headers_size));
  if (info && network->is_behind_vtep(info->destination)) {
    drop_accounts_.count_tunnel_drop(record.tunnel_index, DropReason::selector_mismatch);
    return make_unexpected(DropReason::selector_mismatch);
  }
  SteeringPacket packet{.source = network->get_entry().first_vtep,
                        .size = static_cast<std::uint32_t>(record.payload.size()),
                        .is_from_tenant = true};
  if (select_tunnel(table_, record.payload, packet) != verdict_accepted ||
      packet.tunnel_index == record.tunnel_index) {
    drop_accounts_.count_tunnel_drop(record.tunnel_index, DropReason::no_route);
    return make_unexpected(DropReason::no_route);
  }
  if (packet.tunnel_index == 0) {
    return queue_service_packet(packet, record.payload.subspan(vxlan_headers_size));
  }
  const LinkRecord header{.type = LinkRecordType::tenant_packet,
                          .tunnel_index = packet.tunnel_index,
                          .vni = packet.vni,
                          .network_uid = record.network_uid,
                          .is_transit = true};
  // It has no sender, because both tunnels may be on one worker.
  return steer_record(packet, {header, /*sender=*/{}, record.payload.subspan(vxlan_headers_size)});
}

PacketRouter::Verdict PacketRouter::check_verdict(const SteeringPacket& packet,
                                                  SteeringVerdict verdict) {
  if (verdict == verdict_accepted) [[likely]]
    return {};
  drop_accounts_.count_verdict(packet, verdict);
  return make_unexpected(to_drop_reason(verdict));
}

PacketRouter::Verdict PacketRouter::steer_record(SteeringPacket& packet,
                                                 const ReceivedRecord& record) {
  if (record.payload.size() > max_steered_packet_size) {
    return make_unexpected(DropReason::packet_too_large);
  }
  ASSIGN_OR_RETURN(const LinkMemberId worker, admit_packet(packet));
  if (worker == record.sender) return make_unexpected(DropReason::no_worker);
  port_.write_record(worker, record, record.payload);
  return {};
}

Expected<LinkMemberId, DropReason> PacketRouter::admit_packet(SteeringPacket& packet) {
  RETURN_IF_ERROR(check_verdict(packet, select_worker(table_, packet)));
  RETURN_IF_ERROR(check_verdict(packet, policers_.admit_packet(packet)));
  return table_.get_workers().get_worker(packet.worker_slot);
}

std::optional<PacketRouter::Verdict> PacketRouter::answer_neighbor_request(
    const ReceivedDatagram& datagram) {
  const auto request = parse_neighbor_request(parse_vxlan_headers(datagram.payload).value(),
                                              datagram.payload.subspan(vxlan_headers_size));
  if (!request) return std::nullopt;
  const TenantNetwork& routes = *table_.find_network(request->vni);
  const NetworkConfiguration& network = routes.get_configuration();
  const Endpoint* vtep = network.find_vtep(datagram.source.address);
  if (vtep == nullptr) return make_unexpected(DropReason::unknown_vtep);
  if (!network.is_next_hop(request->requester_mac, request->target,
                           routes.get_match_length(request->target))) {
    return make_unexpected(DropReason::no_route);
  }
  edge_->vxlan.send_datagram(*vtep, build_neighbor_reply(*request, network.get_gateway_mac()));
  counters_.sent_to_tenants.increment();
  return Verdict();
}

}  // namespace ipsecgw
