#include "data_plane/steering/testing/forwarder_fixture.h"

namespace ipsecgw {
namespace {

Endpoint get_frontend_endpoint() { return make_endpoint("10.9.0.1:1"); }

}  // namespace

ForwarderFixture::Worker::Worker(const WorkerId& worker_id, std::uint16_t port_number)
    : id(worker_id),
      endpoint{make_address("10.9.0.2"), port_number},
      port(make_link_member_id(id), default_link_mtu, output, drops) {
  port.add_member(make_link_member_id(frontend_id), get_frontend_endpoint());
}

ForwarderFixture::ForwarderFixture(SteeringMirror* mirror)
    : forwarder_({.incarnation = frontend_id, .failure_timeout = failure_timeout, .mirror = mirror},
                 link_output_, counters_, time_) {
  workers_.emplace_back(WorkerId{{0, 1}, 0}, 1000);
  workers_.emplace_back(WorkerId{{0, 1}, 1}, 1001);
  workers_.emplace_back(WorkerId{{0, 2}, 0}, 1002);
}

proto::SteeringUpdate ForwarderFixture::make_initial_update() const {
  proto::SteeringUpdate update = make_next_update();
  update.set_sequence_number(1);
  for (const Worker& worker : workers_) {
    if (worker.id.index == 0) *update.add_nodes()->mutable_owner() = to_proto(worker.id.owner);
    *update.mutable_nodes()->rbegin()->add_link_endpoints() = to_proto(worker.endpoint);
  }
  *update.add_networks() = make_network_record(100, "198.51.100.2:4789");
  *update.add_networks() = make_network_record(200, "198.51.100.3:4789");
  add_tunnel(update, make_tunnel_target(1, initial_epoch, workers_[0].id), 100, "10.1.0.0/16");
  add_tunnel(update, make_tunnel_target(2, initial_epoch, workers_[1].id), 100, "10.1.2.0/24");
  add_tunnel(update, make_tunnel_target(3, initial_epoch, workers_[2].id), 200, "0.0.0.0/0");
  add_tunnel(update, make_tunnel_target(4, initial_epoch, workers_[2].id), 200, "2001:db8::/32");
  return update;
}

proto::SteeringUpdate ForwarderFixture::make_next_update() {
  proto::SteeringUpdate update;
  update.set_sequence_number(2);
  update.set_is_complete(true);
  update.set_is_member(true);
  return update;
}

proto::SteeringTunnel& ForwarderFixture::add_tunnel(proto::SteeringUpdate& update,
                                                    const proto::TunnelTarget& target, Vni vni,
                                                    std::string_view prefix) {
  proto::SteeringTunnel& tunnel = *update.add_tunnels();
  *tunnel.mutable_target() = target;
  tunnel.set_is_target_active(true);
  tunnel.set_vni(vni);
  *tunnel.add_remote_prefixes() = to_proto(make_prefix(prefix));
  return tunnel;
}

void ForwarderFixture::start_forwarding() {
  apply_update(make_initial_update());
  forwarder_.get_packet_router().open_edge({ike_output_, nat_t_output_, vxlan_output_});
}

void ForwarderFixture::apply_update(const proto::SteeringUpdate& update) {
  proto::ControlMessage message;
  *message.mutable_steering_update() = update;
  forwarder_.handle_message(controller_id, message, time_);
}

void ForwarderFixture::steer_tunnel(const proto::TunnelTarget& target) {
  proto::ControlMessage message;
  *message.mutable_steer_command()->add_targets() = target;
  forwarder_.handle_message(controller_id, message, time_);
}

Bytes ForwarderFixture::make_esp_packet(TunnelIndex tunnel_index, std::size_t size) {
  Bytes packet = make_payload(size);
  write_big_endian(packet.data(), make_inbound_spi(tunnel_index, 77));
  return packet;
}

void ForwarderFixture::receive_nat_t(Bytes payload) {
  forwarder_.get_packet_router().handle_nat_t_datagrams(
      std::array{ReceivedDatagram{peer_, make_endpoint("192.0.2.1:4500"), payload}}, time_);
}

void ForwarderFixture::receive_vxlan(std::string_view source, Bytes payload) {
  forwarder_.get_packet_router().handle_vxlan_datagrams(
      std::array{ReceivedDatagram{.source = {make_address(source), 50'000}, .payload = payload}});
}

void ForwarderFixture::receive_segments(Worker& worker) {
  worker.port.flush_segments();
  auto segments = worker.output.take_datagrams();
  forwarder_.get_packet_router().handle_link_segments(
      to_received_datagrams(worker.endpoint, segments));
}

TimePoint ForwarderFixture::finish_iteration() {
  const TimePoint deadline = forwarder_.finish_iteration(time_);
  for (RecordedDatagram& segment : link_output_.take_datagrams()) {
    Worker& worker = *std::ranges::find(workers_, segment.destination, &Worker::endpoint);
    for (const ReceivedRecord& record :
         worker.port.read_segments(to_received_datagrams(get_frontend_endpoint(), {&segment, 1}))) {
      if (record.type != LinkRecordType::probe_request) {
        worker.records.emplace_back(record, Bytes(record.payload.begin(), record.payload.end()));
        continue;
      }
      ++worker.probe_count;
      if (worker.answers_probes) {
        worker.port.write_record(frontend_link_id_, {.type = LinkRecordType::probe_response},
                                 worker.probe_payload);
      }
    }
    receive_segments(worker);
  }
  return deadline;
}

void ForwarderFixture::run_for(Duration duration) {
  const TimePoint end_time = time_ + duration;
  while (time_ < end_time) time_ = std::min(finish_iteration(), end_time);
  finish_iteration();
}

}  // namespace ipsecgw
