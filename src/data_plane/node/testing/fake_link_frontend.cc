#include "data_plane/node/testing/fake_link_frontend.h"

#include "data_plane/node/testing/test_tunnel.h"
#include "data_plane/packet_io/link/link_format.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {

void EdgeLog::add_datagram(const LinkRecord& record, ByteSpan payload) {
  if (payload.size() == 1) return keepalives.push_back(record);
  (record.type == LinkRecordType::peer_datagram ? peer_datagrams : vtep_datagrams)
      .push_back({record.endpoint, {payload.begin(), payload.end()}});
}

void EdgeLog::add_direct_datagram(const EdgeHeader& header, ByteSpan payload) {
  static const IpAddress vxlan_address = make_endpoint(test_vxlan_endpoint).address;
  static const Endpoint ike_endpoint = make_endpoint(test_ike_endpoint);
  direct_headers.push_back(header);
  add_datagram({.type = header.source.address == vxlan_address ? LinkRecordType::vtep_datagram
                                                               : LinkRecordType::peer_datagram,
                .endpoint = header.destination,
                .uses_ike_port = header.source == ike_endpoint},
               payload);
}

FakeLinkFrontend::FakeLinkFrontend(MemoryDatagramNetwork& network, const IncarnationId& incarnation,
                                   const Endpoint& endpoint, EdgeLog& log, DataPath data_path)
    : log_(log),
      data_path_(data_path),
      socket_(network.open_socket(endpoint,
                                  [this](auto datagrams) {
                                    for (const auto& record : link_.read_segments(datagrams)) {
                                      handle_record(record);
                                    }
                                    link_.flush_segments();
                                  })),
      link_(make_link_member_id(incarnation), default_link_mtu, *socket_, drops_) {
  *record_.mutable_incarnation() = to_proto(incarnation);
  *record_.mutable_link_endpoint() = to_proto(endpoint);
  proto::FrontendGroupRecord& group = *record_.mutable_group();
  group.set_name("default");
  *group.mutable_ike_endpoint() = to_proto(make_endpoint(test_ike_endpoint));
  *group.mutable_nat_t_endpoint() = to_proto(make_endpoint(test_nat_t_endpoint));
  *group.mutable_vxlan_endpoint() = to_proto(make_endpoint(test_vxlan_endpoint));
  group.set_accepts_raw_esp(true);
}

void FakeLinkFrontend::add_worker(const WorkerId& worker, const Endpoint& endpoint) {
  link_.add_member(make_link_member_id(worker), endpoint);
  worker_endpoints_[worker] = endpoint;
}

void FakeLinkFrontend::steer_tunnel(TunnelIndex index, Epoch epoch, const WorkerId& worker) {
  const WorkerId previous_worker = std::exchange(targets_[index], worker);
  if (previous_worker.owner.is_zero() || previous_worker == worker) return;
  send_record(previous_worker,
              {.type = LinkRecordType::end_marker, .tunnel_index = index, .epoch = epoch});
}

void FakeLinkFrontend::steer_packet(const LinkRecord& record, ByteSpan payload) {
  send_record(get_target(record, payload), record, payload);
}

void FakeLinkFrontend::send_record(const WorkerId& worker, const LinkRecord& record,
                                   ByteSpan payload) {
  const bool is_steered = data_path_ == DataPath::direct && !record.is_forwarded;
  if (is_steered && record.type == LinkRecordType::esp_packet) {
    auto fields = make_steered_fields(worker, steered_kind_esp, /*index=*/0, record.endpoint);
    fields.network_uid = record.network_uid;
    socket_->send_datagram(worker_endpoints_.at(worker), make_steered_datagram(fields, payload));
  } else if (is_steered && record.type == LinkRecordType::tenant_packet &&
             !record.is_from_aggregate) {
    auto fields = make_steered_fields(worker, steered_kind_tenant, record.tunnel_index,
                                      make_endpoint(test_vtep));
    fields.network_uid = record.network_uid;
    socket_->send_datagram(
        worker_endpoints_.at(worker),
        make_steered_datagram(
            fields, make_vxlan_datagram(
                        {.vni = record.vni,
                         .ether_type = !payload.empty() && payload[0] >> 4U == 6 ? EtherType::ipv6
                                                                                 : EtherType::ipv4},
                        payload)));
  } else {
    link_.write_record(make_link_member_id(worker), record, payload);
    link_.flush_segments();
  }
}

SteeredFields FakeLinkFrontend::make_steered_fields(const WorkerId& worker, SteeredKind kind,
                                                    TunnelIndex index, const Endpoint& source) {
  return {kind,
          index,
          ++steered_count_,
          make_link_id(make_link_member_id(to_incarnation_id(record_.incarnation())),
                       make_link_member_id(worker)),
          source,
          make_endpoint(kind == steered_kind_esp ? test_nat_t_endpoint : test_vxlan_endpoint)};
}

void FakeLinkFrontend::handle_record(const ReceivedRecord& record) {
  LinkRecord response = record;
  switch (record.type) {
    case LinkRecordType::peer_datagram:
    case LinkRecordType::vtep_datagram:
      if (record.payload.size() > 1) ++egress_count_;
      return log_.add_datagram(record, record.payload);
    case LinkRecordType::esp_packet:
    case LinkRecordType::tenant_packet:
      IPSECGW_CHECK(record.is_forwarded, "a worker returned a packet without is_forwarded");
      if (make_link_member_id(get_target(record, record.payload)) == record.sender) return;
      return steer_packet(record, record.payload);
    case LinkRecordType::transit_datagram:
      log_.transit_datagrams.emplace_back(record.payload.begin(), record.payload.end());
      return;
    case LinkRecordType::echo_request:
      ++log_.echo_request_count;
      response.type = LinkRecordType::echo_response;
      return link_.write_record(record.sender, response);
    case LinkRecordType::probe_request:
      response.type = LinkRecordType::probe_response;
      return link_.write_record(record.sender, response);
    case LinkRecordType::loss_probe:
      return;
    default:
      IPSECGW_CHECK(record.type == LinkRecordType::probe_response, "a worker sent record type={}",
                    static_cast<int>(record.type));
      ++probe_response_count_;
  }
}

const WorkerId& FakeLinkFrontend::get_target(const LinkRecord& record, ByteSpan payload) const {
  return targets_.at(record.type == LinkRecordType::tenant_packet
                         ? record.tunnel_index
                         : get_tunnel_index(read_big_endian<Spi>(payload.data())));
}

}  // namespace ipsecgw
