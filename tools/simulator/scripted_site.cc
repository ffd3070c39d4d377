#include "simulator/scripted_site.h"

#include "control_plane/store/tunnel_secrets.h"
#include "data_plane/steering/ike_queue.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::simulator {

ScriptedSite::Child::Child(const proto::ChildSaParameters& parameters)
    : selectors(parameters),
      inbound(esp::Transform::create_inbound(parameters)),
      outbound(esp::Transform::create_outbound(parameters)) {}

ScriptedSite::ScriptedSite(Cluster& cluster, const proto::TunnelRecord& tunnel)
    : cluster_(cluster),
      network_(*cluster.store.get_state().networks.find_record(tunnel.vni())),
      ike_path_{{device.address, 500}, cluster.edge.get_gateway().ike},
      nat_t_path_{nat_t_mapping, cluster.edge.get_gateway().nat_t, /*is_nat_t_port=*/true},
      ike_timer_(cluster.loop),
      traffic_timer_(cluster.loop) {
  device.fails_over_before_each_message = false;
  device.policy = {.local_id = ike::Identity::from_proto(tunnel.peer_id()),
                   .remote_id = ike::Identity::parse(tunnel.gateway_id()).value(),
                   .psk = decrypt_psk(cluster.master_key, tunnel).value(),
                   .local_prefixes = {to_ip_prefix(tunnel.remote_prefixes(0))},
                   .remote_prefixes = {to_ip_prefix(network_.routes(0).prefix())},
                   .esp = {.esn_modes = {ike::Esn::disabled}},
                   .child_lifetime = std::nullopt,
                   .ike_lifetime = std::nullopt};
  flows = {{device.policy.local_prefixes[0].address, device.policy.remote_prefixes[0].address}};
  cluster.edge.set_external_handler([this](std::span<const ReceivedDatagram> datagrams) {
    for (const ReceivedDatagram& datagram : datagrams) handle_datagram(datagram);
  });
}

void ScriptedSite::run_command(const std::function<void(ike::SessionHost&)>& command) {
  set_clocks();
  command(device);
  finish_step();
}

void ScriptedSite::start_handshake() {
  run_step(&ike::Session::start_handshake, ike_path_, nat_t_path_);
}

void ScriptedSite::rekey_child() {
  run_step(&ike::Session::rekey_child, device.get_outbound_children().at(0).sa_id());
}

void ScriptedSite::send_packets(std::size_t packet_size) {
  for (std::size_t index = 0; index < flows.size(); ++index) {
    if (is_office_sending) send_esp_packet(create_packet(index, true, packet_size));
    send_vxlan_packet(create_packet(index, false, packet_size));
  }
}

void ScriptedSite::start_traffic(Duration interval, std::size_t packet_size) {
  traffic_timer_.start_periodic(interval, [this, packet_size] { send_packets(packet_size); });
}

std::set<std::size_t> ScriptedSite::list_failed_flows(TimePoint start_time) const {
  std::set<std::size_t> indexes;
  for (const auto& [number, packet] : missing_packets_) {
    if (packet.time >= start_time) indexes.insert(packet.flow_index);
  }
  return indexes;
}

std::vector<TimePoint> ScriptedSite::list_missing_packets() const {
  std::vector<TimePoint> times;
  times.reserve(missing_packets_.size());
  for (const auto& [number, packet] : missing_packets_) times.push_back(packet.time);
  return times;
}

void ScriptedSite::replay_last_packets(const Endpoint& source) {
  for (EdgeDatagram datagram : {last_ike_datagram_, last_esp_datagram_}) {
    datagram.source = source;
    datagram.is_replay = true;
    cluster_.edge.send_burst(external_address, {std::move(datagram)});
  }
}

void ScriptedSite::set_next_sequence_number(std::uint64_t number) {
  for (auto& [spi, child] : children_) child.next_number = number;
}

void ScriptedSite::set_clocks() {
  device.current_time = cluster_.loop.get_time();
  device.wall_time = cluster_.loop.get_wall_time();
}

void ScriptedSite::finish_step() {
  install_children();
  for (const ike::Datagram& datagram : std::exchange(device.output_queue, {})) {
    send_ike_message(datagram);
  }
  if (const auto deadline =
          device.session.get_next_deadline(device.current_time, device.wall_time)) {
    ike_timer_.start_once(*deadline - device.current_time,
                          [this] { run_step(&ike::Session::handle_timeout); });
  }
}

void ScriptedSite::install_children() {
  std::map<Spi, Child> previous_children = std::exchange(children_, {});
  std::vector<proto::ChildSaParameters> installed = device.session.get_children();
  std::erase_if(installed,
                [&](const auto& child) { return expired_child_ids.contains(child.sa_id()); });
  for (const proto::ChildSaParameters& parameters : installed) {
    children_.insert(previous_children.extract(parameters.inbound_spi()));
    Child& child = children_.try_emplace(parameters.inbound_spi(), parameters).first->second;
    child.is_outbound_enabled = parameters.is_outbound_enabled();
  }
  policies_ = ike::LinuxPolicies(std::move(installed));
}

void ScriptedSite::apply_ike_rule(ByteSpan message, bool is_from_gateway, Task deliver_message) {
  ++ike_message_count;
  const std::optional<Duration> delay =
      ike_rule ? ike_rule(ike::parse_header(message).value(), is_from_gateway) : 0s;
  if (delay == 0s) {
    deliver_message();
  } else if (delay) {
    cluster_.loop.post_delayed_task(*delay, std::move(deliver_message));
  }
}

void ScriptedSite::send_ike_message(const ike::Datagram& datagram) {
  last_ike_datagram_ = {datagram.path.local, datagram.path.remote, datagram.payload};
  if (datagram.path.is_nat_t_port) {
    last_ike_datagram_.source = nat_t_mapping;
    last_ike_datagram_.payload.insert(last_ike_datagram_.payload.begin(), non_esp_marker.size(), 0);
  }
  apply_ike_rule(datagram.payload, /*is_from_gateway=*/false, [this, copy = last_ike_datagram_] {
    cluster_.edge.send_burst(external_address, {copy});
  });
}

// The last eight bytes number the packet.
Bytes ScriptedSite::create_packet(std::size_t flow_index, bool is_from_office, std::size_t size) {
  auto [source, destination] = flows[flow_index];
  if (!is_from_office) std::swap(source, destination);
  Bytes packet(size);
  write_big_endian(&packet[size - sizeof(std::uint64_t)], ++sent_packet_count_);
  write_udp_packet_headers(packet, {source, 9}, {destination, 9});
  missing_packets_.emplace(sent_packet_count_, SentPacket{cluster_.loop.get_time(), flow_index});
  return packet;
}

void ScriptedSite::send_esp_packet(const Bytes& packet) {
  const IpPacketInfo info = parse_ip_packet(packet).value();
  const proto::ChildSaParameters* policy_child =
      has_linux_policies ? policies_.find_outbound_child(info.source, info.destination) : nullptr;
  for (auto& [spi, child] : children_) {
    if ((policy_child != nullptr && policy_child->inbound_spi() != spi) ||
        !child.is_outbound_enabled || !child.selectors.matches_outbound(info) ||
        child.next_number > esp::get_max_sequence_number(child.outbound.uses_esn())) {
      continue;
    }
    Bytes payload(child.outbound.get_packet_size(packet.size()));
    const std::uint64_t number = child.next_number++;
    child.outbound.encrypt_packet(number, number, packet, payload);
    last_esp_datagram_ = {nat_t_mapping, nat_t_path_.remote, std::move(payload)};
    return cluster_.edge.send_burst(external_address, {last_esp_datagram_});
  }
}

void ScriptedSite::send_vxlan_packet(Bytes packet) {
  packet.insert(packet.begin(), vxlan_headers_size, 0);
  write_vxlan_headers(
      packet, {.vni = network_.vni(), .destination_mac = to_mac_address(network_.gateway_mac())});
  cluster_.edge.send_burst(
      external_address, {{to_endpoint(network_.routes(0).vtep()), cluster_.edge.get_gateway().vxlan,
                          std::move(packet)}});
}

void ScriptedSite::handle_datagram(const ReceivedDatagram& datagram) {
  const ByteSpan payload = datagram.payload;
  if (datagram.destination == to_endpoint(network_.routes(0).vtep()))
    return record_arrival(payload);
  if (payload.size() == 1) return;  // A NAT keepalive.
  if (datagram.destination == ike_path_.local) return handle_ike_message(ike_path_, payload);
  if (datagram.destination != nat_t_mapping) return;
  if (read_big_endian<Spi>(payload.data()) != 0) return handle_esp_packet(payload);
  handle_ike_message(nat_t_path_, payload.subspan(non_esp_marker.size()));
}

void ScriptedSite::handle_ike_message(const ike::Path& path, ByteSpan message) {
  if (ike::parse_later_version_header(message)) return;  // A probe of the path MTU.
  apply_ike_rule(message, /*is_from_gateway=*/true,
                 [this, datagram = ike::Datagram{path, {message.begin(), message.end()}}] {
                   set_clocks();
                   device.receive_datagram(datagram);
                   finish_step();
                 });
}

// With ESN, the high-order bits may be 0 or 1.
void ScriptedSite::handle_esp_packet(ByteSpan packet) {
  const esp::Header header = esp::parse_header(packet).value();
  const auto iterator = children_.find(header.spi);
  if (iterator == children_.end()) return;
  Child& child = iterator->second;
  Bytes output(packet.size());
  for (std::uint64_t high_bits = 0; high_bits <= (child.inbound.uses_esn() ? 1U : 0U);
       ++high_bits) {
    const std::uint64_t number = high_bits << 32U | header.low_sequence_number;
    const auto inner = child.inbound.decrypt_packet(number, packet, output);
    if (!inner || !child.selectors.matches_inbound(inner->info)) continue;
    if (number == 0 || !child.received_numbers.insert(number).second) {
      cluster_.trace.report_violation("P1", "sequence number {} wrapped or was used twice", number);
    }
    if (has_linux_policies &&
        !policies_.accepts_inbound(header.spi, inner->info.destination, inner->info.source)) {
      return;
    }
    highest_gateway_sequence_number = std::max(highest_gateway_sequence_number, number);
    if (inner->info.protocol != ip_protocol_tcp) return record_arrival(inner->bytes);
    if (handle_tcp_packet) handle_tcp_packet(inner->bytes);
    return;
  }
}

void ScriptedSite::record_arrival(ByteSpan packet) {
  const auto number = read_big_endian<std::uint64_t>(packet.last(sizeof(std::uint64_t)).data());
  ++delivered_packet_count;
  if (missing_packets_.erase(number) == 0) {
    cluster_.trace.report_violation("P2", "packet {} was delivered twice", number);
  }
}

}  // namespace ipsecgw::simulator
