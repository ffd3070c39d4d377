// Random moves, failovers, rekeys and replays, on networks that lose, duplicate and reorder.
#include <gtest/gtest.h>

#include <set>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

class NodeFaultTest : public testing::TestWithParam<std::tuple<DataPaths, std::uint64_t>>,
                      public NodeCluster {
 public:
  NodeFaultTest() : NodeCluster(std::get<0>(GetParam()), std::get<1>(GetParam())) {}

  std::size_t draw_index(std::size_t count) {
    return random.generate_integer<std::uint32_t>() % count;
  }

  std::vector<Duration> draw_delays() {
    const std::size_t outcome = draw_index(10);
    std::vector<Duration> delays(outcome < 3 ? outcome : 1);
    for (Duration& delay : delays) delay = 1us * draw_index(draw_index(20) == 0 ? 30'000 : 300);
    return delays;
  }

  WorkerId draw_worker() {
    return get_worker(draw_index(node_count), static_cast<WorkerIndex>(draw_index(2)));
  }

  void admit_new_owners() {
    for (std::size_t index = 0; index < node_count; ++index) {
      const proto::NodeStatus& status = node_statuses[nodes[index].get_incarnation()];
      if (to_owner_id(status.owner()) != nodes[index].get_owner_id() ||
          status.directive_revision() == 0) {
        admit_owner(index);
      }
    }
  }

  // Sends a new packet in each direction and a replay, both by the steering table and past it.
  void send_traffic() {
    const PacketId id = captured_packets.size() + 1;
    const auto& sas = command.sa_set().child_sas();
    captured_packets.push_back(make_esp_packet(sas[static_cast<int>(draw_index(sas.size()))], id,
                                               make_inbound_packet(id)));
    const Bytes& replay = captured_packets[id - 1 - draw_index(std::min<std::size_t>(id, 30))];
    for (const Bytes& packet : {captured_packets.back(), replay}) {
      frontends[0].steer_packet(make_esp_record(), packet);
      frontends[1].send_record(draw_worker(), make_esp_record(), packet);
    }
    send_outbound(id);
    frontends[0].send_record(draw_worker(), make_tenant_record(), make_outbound_packet(id));
  }

  // An owner can be sealed only once its witnesses know it.
  void seal_target() {
    const OwnerId owner = to_worker_id(command.worker()).owner;
    const auto witness_count = std::ranges::count_if(node_statuses, [&](const auto& entry) {
      return std::ranges::count(entry.second.witnessed_owners(), owner, to_owner_id) != 0;
    });
    if (witness_count == node_count - 1) seal_owner(owner);
  }

  void run_controller_step() {
    const std::size_t action = draw_index(100);
    if (action < 8) {
      commit_acquire(draw_worker());
    } else if (action < 9) {
      seal_target();
    } else if (action < 10) {
      add_sa(command.sa_set().version() + 1);
      auto& sas = *command.mutable_sa_set()->mutable_child_sas();
      sas.DeleteSubrange(0, sas.size() - 2);
    } else if (action < 45) {
      send_command();
      sent_commands.push_back(command);
    } else if (action < 55 && !sent_commands.empty()) {
      send_command(sent_commands[draw_index(sent_commands.size())]);
    } else if (action < 85) {
      frontends[draw_index(frontend_count)].steer_tunnel(test_tunnel_index, command.epoch(),
                                                         to_worker_id(command.worker()));
    } else if (has_phase(proto::TUNNEL_PHASE_ACTIVE)) {
      record_activation();
    }
  }

  std::vector<Bytes> captured_packets;
  std::vector<proto::AcquireCommand> sent_commands;
};

TEST_P(NodeFaultTest, NeverReusesNumberOrDeliversTwiceAndConverges) {
  place_tunnel(get_worker(0));
  loop.run_for(400ms);
  network.set_delivery_policy([this](const auto&...) { return draw_delays(); });
  control_network.set_delivery_policy([this](const auto&...) { return draw_delays(); });
  for (int step = 0; step < 500; ++step) {
    admit_new_owners();
    send_traffic();
    run_controller_step();
    loop.run_for(1us * draw_index(3000));
  }

  heal_network();
  control_network.set_delivery_policy([](const auto&...) { return std::vector{network_delay}; });
  loop.run_for(200ms);
  admit_new_owners();
  commit_acquire(draw_worker());
  send_command();
  steer_tunnel();
  // As a shard does once steering is acknowledged. The source's end markers may have been lost.
  command.set_is_steered(true);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE, 3s);
  const PacketId last_id = captured_packets.size() + 1;
  send_inbound(last_id, command.sa_set().child_sas(0).parameters().sa_id());
  send_outbound(last_id);

  const std::vector<PacketId> delivered_ids = collect_delivered_ids();
  ASSERT_GT(delivered_ids.size(), 100);
  EXPECT_EQ(std::set(delivered_ids.begin(), delivered_ids.end()).size(), delivered_ids.size());
  EXPECT_EQ(delivered_ids.back(), last_id);

  const std::vector<DecryptedPacket> sent_packets = collect_sent_packets();
  ASSERT_GT(sent_packets.size(), 100);
  std::set<std::pair<SaId, esp::SequenceNumber>> used_numbers;
  for (const DecryptedPacket& packet : sent_packets) {
    used_numbers.emplace(packet.sa_id, packet.number);
  }
  EXPECT_EQ(used_numbers.size(), sent_packets.size());
  EXPECT_EQ(sent_packets.back().id, last_id);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NodeFaultTest,
                         testing::Combine(testing::Values(DataPaths::relay, DataPaths::direct,
                                                          DataPaths::mixed),
                                          testing::Range<std::uint64_t>(1, 13)));

}  // namespace
}  // namespace ipsecgw
