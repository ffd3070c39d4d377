// The source and the target of a move receive transfer messages and ledger acknowledgements with
// valid authentication tags, relayed ESP and tenant packets, and steered datagrams of a member.
#include "data_plane/node/testing/node_cluster.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {
namespace {

// A step's selector is 2 * kind + the index of the receiving node.
enum Kind : std::uint8_t {
  transfer,
  acknowledgement,
  esp_packet,
  tenant_packet,
  steered_datagram,
  kind_count
};

Step make_step(Kind kind, std::size_t node_index, ByteSpan payload) {
  return {static_cast<std::uint8_t>(std::size_t{2} * kind + node_index),
          {payload.begin(), payload.end()}};
}

class MoveDriver : public NodeCluster {
 public:
  MoveDriver() : NodeCluster(DataPaths::mixed) {
    place_tunnel(get_worker(0));
    commit_acquire(get_worker(1));
    send_command();
    wait_for_phase(proto::TUNNEL_PHASE_ACQUIRING);
  }

  void run_step(const Step& step) {
    const std::size_t node_index = step.selector % 2;
    const int kind = step.selector / 2 % kind_count;
    if (step.payload.size() > channel_.get_max_payload_size()) return;
    if (kind == transfer || kind == acknowledgement) {
      channel_.queue_message(
          kind == transfer ? NodeMessageKind::transfer : NodeMessageKind::ledger_acknowledgement,
          get_ledger_address(node_index), step.payload);
      channel_.flush_messages();
    } else if (kind == steered_datagram) {
      receive_steered_datagram(node_index, step.payload);
    } else {
      frontends[1].send_record(get_worker(node_index),
                               kind == esp_packet ? make_esp_record() : make_tenant_record(),
                               step.payload);
    }
    loop.run_for(network_delay);
  }

  void finish_move() {
    steer_tunnel();
    send_inbound(2);
    send_outbound(2);
    loop.run_for(10 * settle_time);
  }

  // Calls finish_move(), and returns the messages that other nodes send to a node meanwhile.
  std::vector<Step> record_messages(std::size_t node_index) {
    std::vector<Step> steps;
    const NodeAddress address = get_ledger_address(node_index);
    NodeChannel receiver = make_channel(address.incarnation);
    drop_datagrams([&](const ReceivedDatagram& datagram) {
      if (datagram.destination != address.endpoint) return false;
      const NodeMessage message = receiver.open_datagram(datagram).value();
      steps.push_back(
          make_step(message.kind == NodeMessageKind::transfer ? transfer : acknowledgement,
                    node_index, message.payload));
      return false;
    });
    finish_move();
    heal_network();
    return steps;
  }

 private:
  // The low bytes of the link ID in datagram are its segment size, and the valid ID replaces them.
  void receive_steered_datagram(std::size_t node_index, Bytes datagram) {
    std::uint16_t segment_size = 0;
    if (datagram.size() >= sizeof(SteeredHeader)) {
      std::uint8_t* link_id = &datagram[offsetof(SteeredHeader, link_id)];
      segment_size = static_cast<std::uint16_t>(read_big_endian<std::uint64_t>(link_id));
      write_big_endian(link_id,
                       frontends[0]
                           .make_steered_fields(get_worker(node_index), steered_kind_esp, 0, {})
                           .link_id);
    }
    nodes[node_index].receive_link_datagram(
        {.source = to_endpoint(frontends[0].get_record().link_endpoint()),
         .payload = datagram,
         .segment_size = segment_size});
  }

  NodeAddress get_ledger_address(std::size_t node_index) const {
    const MemoryNode& node = nodes[node_index];
    return {node.get_incarnation(), to_endpoint(node.get_descriptor().workers(0).ledger())};
  }

  NodeChannel make_channel(const IncarnationId& incarnation) {
    return {incarnation, as_byte_span(make_directive(0).ledger_key()), 1472, random, *socket_};
  }

  std::unique_ptr<DatagramOutput> socket_ =
      network.open_socket(make_endpoint("10.9.9.9:9"), [](auto) {});
  NodeChannel channel_ = make_channel({9, 9});
};

std::vector<Step> make_steered_steps(std::size_t node_index) {
  const Bytes esp = make_esp_packet(make_test_sa(1), 1, make_inbound_packet(1));
  const IpHeader header{make_address("10.2.0.1"), make_address("10.1.0.1"), ip_protocol_tcp};
  Bytes tcp_aggregate = decode_hex("0001 0002 00000001 00000001 5018 ffff 0000 0000");
  tcp_aggregate.resize(1200);
  write_big_endian(
      &tcp_aggregate[tcp_checksum_offset],
      sum_pseudo_header(header.source, header.destination, ip_protocol_tcp, tcp_aggregate.size()));
  std::vector<Step> steps;
  const auto add_step = [&](SteeredKind kind, std::string_view source, ByteSpan payload,
                            std::size_t segment_size) {
    const SteeredFields fields{
        kind,         test_tunnel_index,     static_cast<std::uint32_t>(steps.size()),
        segment_size, make_endpoint(source), make_endpoint(source)};
    steps.push_back(
        make_step(steered_datagram, node_index, make_steered_datagram(fields, payload)));
  };
  add_step(steered_kind_esp, test_peer, esp, 0);
  add_step(steered_kind_esp, "[2001:db8::9]:4500", esp, esp.size());
  add_step(steered_kind_tenant, test_vtep,
           make_vxlan_datagram({.vni = test_vni}, make_outbound_packet(1)), 0);
  add_step(steered_kind_tenant_aggregate, test_vtep,
           make_vxlan_datagram({.vni = test_vni}, make_ip_packet(header, tcp_aggregate)), 600);
  return steps;
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const std::size_t node_index : {0, 1}) {
    seeds.push_back(encode_steps(MoveDriver().record_messages(node_index)));
    seeds.push_back(encode_steps(make_steered_steps(node_index)));
    seeds.push_back(
        encode_steps({make_step(esp_packet, node_index,
                                make_esp_packet(make_test_sa(1), 1, make_inbound_packet(1))),
                      make_step(tenant_packet, node_index, make_outbound_packet(1))}));
  }
  return seeds;
}

void run_input(ByteSpan input) {
  MoveDriver driver;
  for (const Step& step : decode_steps(input)) driver.run_step(step);
  driver.finish_move();
  for (const RecordedDatagram& datagram : driver.edge.vtep_datagrams) {
    const Vni vni = parse_vxlan_headers(datagram.payload).value().vni;
    IPSECGW_CHECK(vni == test_vni, "a packet was delivered to vni={}", vni);
  }
}

}  // namespace ipsecgw::fuzz
