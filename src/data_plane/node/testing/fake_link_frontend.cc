#include "data_plane/node/testing/fake_link_frontend.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FakeLinkFrontend::FakeLinkFrontend(MemoryDatagramNetwork& network, const IncarnationId& incarnation,
                                   const Endpoint& endpoint, EdgeLog& log)
    : log_(log),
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
  record_.mutable_group()->set_name("default");
}

void FakeLinkFrontend::add_worker(const WorkerId& worker, const Endpoint& endpoint) {
  link_.add_member(make_link_member_id(worker), endpoint);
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
  link_.write_record(make_link_member_id(worker), record, payload);
  link_.flush_segments();
}

void FakeLinkFrontend::handle_record(const ReceivedRecord& record) {
  LinkRecord response = record;
  switch (record.type) {
    case LinkRecordType::peer_datagram:
    case LinkRecordType::vtep_datagram:
      if (record.payload.size() == 1) return log_.keepalives.push_back(record);
      ++egress_count_;
      (record.type == LinkRecordType::peer_datagram ? log_.peer_datagrams : log_.vtep_datagrams)
          .push_back({record.endpoint, {record.payload.begin(), record.payload.end()}});
      return;
    case LinkRecordType::esp_packet:
    case LinkRecordType::tenant_packet:
      IPSECGW_CHECK(record.is_forwarded, "a worker returned a packet without is_forwarded");
      if (make_link_member_id(get_target(record, record.payload)) == record.sender) return;
      return steer_packet(record, record.payload);
    case LinkRecordType::echo_request:
      response.type = LinkRecordType::echo_response;
      return link_.write_record(record.sender, response);
    case LinkRecordType::probe_request:
      response.type = LinkRecordType::probe_response;
      return link_.write_record(record.sender, response);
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
