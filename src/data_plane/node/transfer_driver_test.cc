#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr proto::TunnelPhase acquiring = proto::TUNNEL_PHASE_ACQUIRING;
constexpr proto::TunnelPhase active = proto::TUNNEL_PHASE_ACTIVE;

class TransferTest : public testing::TestWithParam<DataPaths>, public NodeCluster {
 public:
  TransferTest() : NodeCluster(GetParam()) {
    place_tunnel(source);
    send_next_packets();
    loop.run_for(settle_time);
  }

  // Sends one packet in each direction.
  void send_next_packets() {
    send_inbound(++packet_count);
    send_outbound(packet_count);
  }

  void start_traffic() {
    traffic_timer.start_periodic(20us, [this] { send_next_packets(); });
  }

  // Replays every inbound packet. Expects that each packet has then left the edge exactly once and
  // in order, and that the outbound numbers have no gap.
  void expect_lossless_history() {
    traffic_timer.cancel();
    send_next_packets();
    std::vector<PacketId> expected_ids(packet_count);
    std::iota(expected_ids.begin(), expected_ids.end(), 1);
    for (const PacketId id : expected_ids) send_inbound(id);
    EXPECT_EQ(collect_delivered_ids(), expected_ids);
    std::vector<PacketId> sent_ids;
    for (const DecryptedPacket& packet : collect_sent_packets()) {
      EXPECT_EQ(packet.number, packet.id);
      sent_ids.push_back(packet.id);
    }
    EXPECT_EQ(sent_ids, expected_ids);
  }

  // Expects that the current target refuses what was delivered and skips what was sent.
  void expect_counters_recovered() {
    const std::vector<PacketId> delivered_ids = collect_delivered_ids();
    const esp::SequenceNumber last_number = collect_sent_packets().back().number;
    edge = {};
    for (const PacketId id : delivered_ids) send_inbound(id);
    send_next_packets();
    EXPECT_THAT(collect_delivered_ids(), ElementsAre(packet_count));
    ASSERT_THAT(collect_sent_packets(), SizeIs(1));
    EXPECT_GT(collect_sent_packets()[0].number, last_number);
  }

  void start_acquire(const WorkerId& worker) {
    commit_acquire(worker);
    send_command();
    wait_for_phase(acquiring);
  }

  const WorkerId source = get_worker(0);
  const WorkerId target = get_worker(1);
  PacketId packet_count = 0;
  Timer traffic_timer{loop};
};

INSTANTIATE_TEST_SUITE_P(DataPaths, TransferTest,
                         testing::Values(DataPaths::relay, DataPaths::direct, DataPaths::mixed));

TEST_P(TransferTest, MovesBetweenNodesAndWorkersWithoutLossOrReordering) {
  start_traffic();
  for (const WorkerId& worker : {target, get_worker(1, 1), source, target, get_worker(2)}) {
    move_tunnel(worker);
    loop.run_for(settle_time);
    const WorkerCounters& counters = get_counters(worker);
    EXPECT_LE(Duration(counters.pause_nanoseconds.get_value() / counters.pauses.get_value()),
              7 * network_delay);
  }
  expect_lossless_history();
  EXPECT_EQ(get_counters(source).drain_timeouts.get_value(), 0);
  EXPECT_EQ(get_counters(source).tunnel_count, 0);
  EXPECT_EQ(get_counters(source).ledger_entry_count, 0);
}

TEST_P(TransferTest, DeliversBufferedCbcPackets) {
  add_sa(2);
  proto::ChildSa& sa = *command.mutable_sa_set()->mutable_child_sas(1);
  sa.mutable_parameters()->set_cipher(proto::ESP_CIPHER_AES_CBC_SHA256);
  sa.mutable_parameters()->set_inbound_key(std::string(64, 'i'));
  sa.mutable_parameters()->set_outbound_key(std::string(64, 'o'));
  send_command();
  loop.run_for(settle_time);
  edge = {};
  drop_datagrams(is_transfer_datagram);
  start_acquire(target);
  steer_tunnel();
  for (const PacketId id : {1, 2, 3}) {
    frontends[0].steer_packet(make_esp_record(), make_esp_packet(sa, id, make_inbound_packet(id)));
  }
  ASSERT_THAT(collect_delivered_ids(), IsEmpty());

  heal_network();
  wait_for_phase(active);

  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 2, 3));
}

TEST_P(TransferTest, ChargesWaitingOutboundPacketsToThePeakRate) {
  command.mutable_spec()->set_peak_bits_per_second(make_outbound_packet(0).size() * 8 * 40);
  edge = {};
  drop_datagrams(is_transfer_datagram);
  start_acquire(target);
  steer_tunnel();
  for (PacketId id = 1; id <= 100; ++id) {
    frontends[0].steer_packet(make_tenant_record(), make_outbound_packet(id));
  }
  loop.run_for(1ms);
  EXPECT_NEAR(static_cast<double>(get_drop_count(target, DropReason::above_peak_rate)), 90, 1);
}

TEST_P(TransferTest, ChargesWaitingEspToThePeakRateOnceItIsAuthenticated) {
  command.mutable_spec()->set_peak_bits_per_second(make_inbound_packet(0).size() * 8 * 40);
  edge = {};
  drop_datagrams(is_transfer_datagram);
  start_acquire(target);
  steer_tunnel();
  for (PacketId id = 2; id <= 101; ++id) {
    send_inbound(1);  // A replay uses no credit.
    send_inbound(id);
  }
  loop.run_for(1ms);
  heal_network();
  wait_for_phase(active);
  EXPECT_NEAR(static_cast<double>(collect_delivered_ids().size()), 10, 1);
}

TEST_P(TransferTest, BacklogOfEspWithinThePeakRateIsNotABurst) {
  command.mutable_spec()->set_peak_bits_per_second(make_inbound_packet(0).size() * 8 * 100);
  isolate_from_nodes(0);
  start_acquire(target);
  steer_tunnel();
  for (int count = 0; count < 24; ++count) send_next_packets();
  for (int count = 0; count < 20; ++count) {
    loop.run_for(10ms);
    send_next_packets();
  }
  heal_network();
  wait_for_phase(active);
  EXPECT_THAT(collect_delivered_ids(), SizeIs(packet_count));
}

TEST_P(TransferTest, KeepsOrderIfTheOldPathIsSlower) {
  network.set_delivery_policy([](const ReceivedDatagram& datagram) {
    const bool is_old_path =
        !is_transfer_datagram(datagram) && (datagram.source.address == get_node_address(0) ||
                                            datagram.destination.address == get_node_address(0));
    return std::vector<Duration>{is_old_path ? 800us : network_delay};
  });
  start_traffic();
  move_tunnel(target);
  expect_lossless_history();
}

TEST_P(TransferTest, CompletesThroughAWitnessIfSourceAndTargetCannotReachEachOther) {
  drop_datagrams([](const ReceivedDatagram& datagram) {
    return std::set{datagram.source.address, datagram.destination.address} ==
           std::set{get_node_address(0), get_node_address(1)};
  });
  start_traffic();
  move_tunnel(target);
  expect_lossless_history();
}

TEST_P(TransferTest, KeepsOutboundOrderWhenAFasterFrontendJoins) {
  for (int joining_index = 0; joining_index < 2; ++joining_index) {
    const auto send_packet = [&] {
      frontends[1 - joining_index].steer_packet(make_tenant_record(),
                                                make_outbound_packet(++packet_count));
    };
    proto::NodeDirective directive = make_directive(0);
    directive.mutable_frontends()->DeleteSubrange(joining_index, 1);
    send_directive(0, directive);
    network.set_delivery_policy([=](const ReceivedDatagram& datagram) {
      const bool is_slow = datagram.destination.address == get_frontend_address(1 - joining_index);
      return std::vector<Duration>{is_slow ? 10ms : network_delay};
    });
    traffic_timer.start_periodic(1ms, send_packet);
    loop.run_for(100ms);
    send_directive(0, make_directive(0));
    loop.run_for(200ms);
    traffic_timer.cancel();
    loop.run_for(20ms);
  }
  const std::vector<DecryptedPacket> packets = collect_sent_packets();
  EXPECT_THAT(packets, SizeIs(packet_count));
  EXPECT_TRUE(std::ranges::is_sorted(packets, {}, &DecryptedPacket::number));
}

TEST_P(TransferTest, SourceKeepsForwardingUntilSteeringSwitches) {
  start_acquire(target);
  loop.run_for(10s);
  expect_lossless_history();
  EXPECT_TRUE(has_phase(acquiring));
}

TEST_P(TransferTest, PacketOfAControllerIsNoSignThatSteeringHasSwitched) {
  start_acquire(target);
  proto::ControlMessage message;
  proto::HostPacket& packet = *message.mutable_host_packets()->add_packets();
  packet.set_tunnel_index(test_tunnel_index);
  packet.set_tunnel_uid(command.spec().tunnel_uid());
  packet.set_worker_index(target.index);
  packet.set_ip_packet(copy_to_string(make_outbound_packet(0)));

  send_message(target.owner, message);
  loop.run_for(1s);

  EXPECT_TRUE(has_phase(acquiring));
  expect_lossless_history();
}

TEST_P(TransferTest, CompletesIfEndMarkersArriveBeforeTheRequest) {
  drop_datagrams(is_transfer_datagram);
  start_traffic();
  start_acquire(target);
  steer_tunnel();
  loop.run_for(1ms);
  heal_network();
  wait_for_phase(active, 2ms);
  expect_lossless_history();
}

TEST_P(TransferTest, CompletesIfEndMarkersAndEchoAreLost) {
  start_acquire(target);
  const Endpoint link = to_endpoint(nodes[0].get_descriptor().workers(0).link());
  drop_datagrams([&](const ReceivedDatagram& datagram) { return datagram.destination == link; });
  steer_tunnel();
  start_traffic();
  wait_for_phase(active, end_marker_timeout + barrier_timeout + 1ms);
  expect_lossless_history();
  EXPECT_EQ(get_counters(source).drain_timeouts.get_value(), 1);
}

TEST_P(TransferTest, IdleTunnelMovesWithoutEndMarkersOnceTheShardReportsSteering) {
  start_acquire(target);
  command.set_is_steered(true);
  send_command();
  loop.run_for(100ms);
  EXPECT_TRUE(has_phase(active));
}

TEST_P(TransferTest, ForwardsLatePacketsOfFrontendThatHasNotSwitched) {
  start_traffic();
  start_acquire(target);
  frontends[0].steer_tunnel(test_tunnel_index, command.epoch(), target);
  wait_for_phase(active);
  expect_lossless_history();
  EXPECT_GT(get_counters(source).forwarded_packets.get_value(), 0);
}

TEST_P(TransferTest, RepeatsReleaseWhoseResponseIsLost) {
  drop_datagrams([](const ReceivedDatagram& datagram) {
    return is_transfer_datagram(datagram) && datagram.source.address == get_node_address(0);
  });
  start_traffic();
  start_acquire(target);
  steer_tunnel();
  loop.run_for(5ms);
  EXPECT_EQ(tunnel_statuses[source][test_tunnel_index].phase(), proto::TUNNEL_PHASE_RELEASED);
  EXPECT_TRUE(has_phase(acquiring));
  heal_network();
  wait_for_phase(active);
  expect_lossless_history();
}

TEST_P(TransferTest, KeepsOrderOfLargeBacklogThroughTheNextMove) {
  drop_datagrams(is_transfer_datagram);
  start_acquire(target);
  steer_tunnel();
  // These exceed the burst of the backlog's pacing, and fail the selectors.
  const Bytes packet = make_udp_packet("203.0.113.1:1", "203.0.113.2:1", 16'000);
  for (int count = 0; count < 900; ++count) {
    frontends[1].steer_packet(make_tenant_record(), packet);
    send_next_packets();
  }
  start_traffic();
  heal_network();
  wait_for_phase(active);
  record_activation();
  EXPECT_LT(edge.peer_datagrams.size(), 900);
  move_tunnel(get_worker(2));
  expect_lossless_history();
  EXPECT_EQ(get_counters(target).forwarded_packets.get_value(), 0);
}

TEST_P(TransferTest, ReleasesManySparseWindowsWithinTheMtu) {
  constexpr SaId sa_count = 16;
  for (SaId sa_id = 2; sa_id <= sa_count; ++sa_id) add_sa(sa_id);
  send_command();
  wait_for_phase(active);
  for (SaId sa_id = 1; sa_id <= sa_count; ++sa_id) send_inbound(4000, sa_id);
  std::size_t max_datagram_size = 0;
  network.set_delivery_policy([&](const ReceivedDatagram& datagram) {
    if (!is_transfer_datagram(datagram)) return std::vector{network_delay};
    max_datagram_size = std::max(max_datagram_size, datagram.payload.size());
    return std::vector<Duration>(random.generate_integer<unsigned>() % 3, network_delay);
  });
  start_acquire(target);
  steer_tunnel();
  wait_for_phase(active, 2s);
  EXPECT_GT(max_datagram_size, 1000);
  EXPECT_LE(max_datagram_size, 1472);

  edge = {};
  for (SaId sa_id = 1; sa_id <= sa_count; ++sa_id) {
    send_inbound(4000, sa_id);
    send_inbound(2, sa_id);
  }
  EXPECT_EQ(collect_delivered_ids(), std::vector<PacketId>(sa_count, 2));
}

TEST_P(TransferTest, ReturnsToPredecessorThatHasNotDiscarded) {
  start_traffic();
  start_acquire(target);
  steer_tunnel();
  wait_for_phase(active);
  const Epoch target_epoch = command.epoch();
  move_tunnel(source);
  send_discard(source, target_epoch);
  loop.run_for(settle_time);
  expect_lossless_history();
}

TEST_P(TransferTest, FencesPredecessorThatNeverSawItsCommand) {
  commit_acquire(target);
  proto::AcquireCommand late_command = command;
  late_command.mutable_predecessors(0)->set_is_lost(true);
  commit_acquire(get_worker(2));
  send_command();
  steer_tunnel();
  wait_for_phase(active);

  send_command(late_command);
  loop.run_for(settle_time);
  EXPECT_EQ(get_counters(target).tunnel_count, 0);
  expect_lossless_history();
}

TEST_P(TransferTest, RefusesReleaseToSupersededTarget) {
  drop_datagrams([](const ReceivedDatagram& datagram) {
    return is_transfer_datagram(datagram) && datagram.source.address == get_node_address(1);
  });
  start_acquire(target);
  commit_acquire(get_worker(2));
  command.mutable_predecessors()->RemoveLast();  // Leaves the superseded target unfenced.
  send_command();
  steer_tunnel();
  wait_for_phase(active);
  heal_network();
  loop.run_for(200ms);
  EXPECT_EQ(get_counters(target).activations.get_value(), 0);
}

TEST_P(TransferTest, IgnoresResponseThatWasDelayedFromEarlierAcquire) {
  network.set_delivery_policy([](const ReceivedDatagram& datagram) {
    return is_transfer_datagram(datagram) ? std::vector<Duration>{network_delay, 20ms}
                                          : std::vector{network_delay};
  });
  start_traffic();
  move_tunnel(target);
  move_tunnel(source);
  start_acquire(target);
  loop.run_for(25ms);
  EXPECT_TRUE(has_phase(acquiring));
  steer_tunnel();
  wait_for_phase(active);
  expect_lossless_history();
}

TEST_P(TransferTest, InstallsSaSetThatArrivesDuringTheMove) {
  start_acquire(target);
  add_sa(2);
  send_command();
  wait_for_phase(acquiring);
  steer_tunnel();
  send_inbound(1);
  send_inbound(7, /*sa_id=*/2);
  wait_for_phase(active);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 7));
}

TEST_P(TransferTest, UsesSealedLedgerOfLivePredecessorThatFails) {
  isolate_address(get_node_address(0));
  start_acquire(target);
  steer_tunnel();
  loop.run_for(100ms);
  EXPECT_TRUE(has_phase(acquiring));
  seal_owner(source.owner);
  send_command();
  wait_for_phase(active);
  expect_counters_recovered();
}

TEST_P(TransferTest, ClaimsThroughARelayFromWitnessesThatItCannotReach) {
  seal_owner(source.owner);
  const Endpoint ledger = to_endpoint(nodes[1].get_descriptor().workers(0).ledger());
  drop_datagrams([&](const ReceivedDatagram& datagram) {
    return datagram.source == ledger &&
           NodeMessageKind{datagram.payload[1]} == NodeMessageKind::claim;
  });
  start_acquire(target);
  steer_tunnel();
  wait_for_phase(active, 200ms);
  expect_counters_recovered();
}

TEST_P(TransferTest, SourceContinuesIfTheTargetFailsAfterTheRelease) {
  drop_datagrams([](const ReceivedDatagram& datagram) {
    return is_transfer_datagram(datagram) && datagram.source.address == get_node_address(0);
  });
  start_acquire(target);
  steer_tunnel();
  loop.run_for(5ms);
  ASSERT_EQ(tunnel_statuses[source][test_tunnel_index].phase(), proto::TUNNEL_PHASE_RELEASED);
  isolate_address(get_node_address(1));
  seal_owner(target.owner);
  move_tunnel(source);
  expect_lossless_history();
}

TEST_P(TransferTest, BuffersWhilePredecessorIsBeingSealed) {
  isolate_address(get_node_address(0));
  commit_acquire(target);
  send_command(command);
  wait_for_phase(acquiring);
  steer_tunnel();
  send_inbound(1);
  send_next_packets();
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  seal_owner(source.owner);
  send_command();
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 2));
  EXPECT_THAT(collect_sent_packets(), SizeIs(2));
}

TEST_P(TransferTest, RegistersCountersOfIdleTunnelBeforeActivation) {
  move_tunnel(target);
  isolate_address(get_node_address(1));
  seal_owner(target.owner);
  move_tunnel(get_worker(2));
  expect_counters_recovered();
}

TEST_P(TransferTest, SealedOwnerThatStillRunsDeliversNothing) {
  seal_owner(source.owner);
  isolate_from_nodes(0);
  send_inbound(2);
  send_outbound(2);
  move_tunnel(target);
  heal_network();
  wait_until([&] { return nodes[0].get_owner_id() != source.owner; });
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  EXPECT_EQ(get_drop_count(source, DropReason::owner_failed), 1);
  expect_counters_recovered();
}

TEST_P(TransferTest, NewOwnerDoesNotAnswerForTheOldOne) {
  proto::NodeDirective directive = make_directive(0);
  directive.mutable_record()->set_state(proto::OWNER_STATE_FAILED);
  send_directive(0, directive);
  wait_until([&] { return nodes[0].get_owner_id() != source.owner; });
  admit_owner(0);
  send_command();
  start_acquire(target);
  loop.run_for(200ms);
  EXPECT_TRUE(has_phase(acquiring));
  EXPECT_EQ(get_counters(source).tunnel_count, 0);
}

TEST_P(TransferTest, AbbreviatedCommandIsAnsweredAndStartsNothing) {
  proto::AcquireCommand query = command;
  query.clear_sa_set();
  query.clear_spec();
  query.mutable_spec()->set_tunnel_uid(command.spec().tunnel_uid());
  tunnel_statuses.clear();
  send_command(query);
  wait_for_phase(active);
  *query.mutable_worker() = to_proto(target);
  send_command(query);
  expect_lossless_history();
  EXPECT_EQ(get_counters(target).tunnel_count, 0);
}

TEST_P(TransferTest, DiscardKeepsTheFence) {
  send_discard(source, command.epoch() + 1);
  loop.run_for(settle_time);
  EXPECT_EQ(tunnel_statuses[source][test_tunnel_index].phase(), proto::TUNNEL_PHASE_DISCARDED);
  send_command();
  loop.run_for(settle_time);
  send_inbound(1);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  EXPECT_EQ(get_drop_count(source, DropReason::unknown_tunnel), 1);
}

TEST_P(TransferTest, ReusedIndexInheritsNothing) {
  edge = {};
  command.mutable_spec()->set_tunnel_uid(2);
  command.mutable_spec()->mutable_network()->set_vni(test_vni + 1);
  command.set_epoch(command.epoch() + 5);
  *command.mutable_sa_set()->mutable_child_sas(0) = make_test_sa(2, command.epoch());
  place_tunnel(source);
  send_next_packets();
  send_inbound(1, /*sa_id=*/2);
  ASSERT_THAT(collect_delivered_ids(), ElementsAre(1));
  EXPECT_EQ(parse_vxlan_headers(edge.vtep_datagrams[0].payload)->vni, test_vni + 1);
  EXPECT_THAT(collect_sent_packets(), IsEmpty());
}

TEST_P(TransferTest, BuffersHalfASecondOfTheCommitmentForPendingSpi) {
  command.mutable_spec()->set_revision(command.spec().revision() + 1);
  *command.mutable_spec()->mutable_committed_rate() = to_proto(TrafficRate{1.2e9, 10'000});
  const proto::ChildSa new_sa = make_test_sa(2);
  command.mutable_sa_set()->set_version(2);
  command.mutable_sa_set()->add_pending_inbound_spis(new_sa.parameters().inbound_spi());
  send_command();
  loop.run_for(settle_time);
  edge = {};
  std::vector<PacketId> expected_ids;
  Bytes packet = make_udp_packet("10.1.0.1:1", "10.2.0.1:1", 1300);
  traffic_timer.start_periodic(10us, [&] {
    const PacketId id = expected_ids.emplace_back(expected_ids.size() + 1);
    write_big_endian(&packet[packet.size() - sizeof(id)], id);
    frontends[0].steer_packet(make_esp_record(), make_esp_packet(new_sa, id, packet));
  });
  loop.run_for(500ms);
  add_sa(2);
  send_command();
  loop.run_for(20ms);
  traffic_timer.cancel();
  loop.run_for(300ms);
  EXPECT_GT(expected_ids.size() * packet.size(), TunnelQueues::shared_pool_size);
  EXPECT_EQ(collect_delivered_ids(), expected_ids);
}

TEST_P(TransferTest, BoundsTheBufferOfOneTunnel) {
  drop_datagrams(is_transfer_datagram);
  start_acquire(target);
  steer_tunnel();
  const Bytes packet = make_udp_packet("10.2.0.1:1", "10.1.0.1:1", 16'000);
  const std::size_t sent_count = TunnelQueues::shared_pool_size / 4 / packet.size() + 10;
  for (std::size_t count = 0; count < sent_count; ++count) {
    frontends[0].steer_packet(make_tenant_record(), packet);
  }
  loop.run_for(settle_time);
  const std::size_t dropped_count = get_drop_count(target, DropReason::tunnel_buffer_full);
  EXPECT_THAT(dropped_count, testing::AllOf(testing::Ge(9), testing::Le(20)));
  EXPECT_EQ(get_counters(target).buffered_packets.get_value(), sent_count - dropped_count);
}

}  // namespace
}  // namespace ipsecgw
