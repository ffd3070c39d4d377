// The source and the target of a move receive transfer messages and ledger acknowledgements with
// valid authentication tags, and ESP and tenant packets.
#include "data_plane/node/testing/node_cluster.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {
namespace {

// A step's selector is 2 * kind + the index of the receiving node.
enum Kind : std::uint8_t { transfer, acknowledgement, esp_packet, tenant_packet, kind_count };

Step make_step(Kind kind, std::size_t node_index, ByteSpan payload) {
  return {static_cast<std::uint8_t>(std::size_t{2} * kind + node_index),
          {payload.begin(), payload.end()}};
}

class MoveDriver : public NodeCluster {
 public:
  MoveDriver() {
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
    } else {
      frontends[0].send_record(get_worker(node_index),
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

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const std::size_t node_index : {0, 1}) {
    seeds.push_back(encode_steps(MoveDriver().record_messages(node_index)));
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
