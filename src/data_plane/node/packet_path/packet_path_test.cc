#include <gmock/gmock.h>

#include "data_plane/node/installed_sa.h"
#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/outbound_block.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PacketPathTest : public testing::TestWithParam<DataPaths>, public NodeCluster {
 public:
  PacketPathTest() : NodeCluster(GetParam()) {}

  // Places the tunnel as if a failed owner had left these counters for SA 1.
  void place_with_counters(std::uint64_t inbound_mark, std::uint64_t outbound_limit) {
    *command.mutable_worker() = to_proto(worker);
    proto::AcquireCommand acquire = add_lineage(command, /*lineage=*/1);
    const NodeAddress address{{1, 1}, make_endpoint("172.16.2.1:1")};
    proto::CounterSource& source = *acquire.add_predecessors();
    *source.mutable_incarnation() = to_proto(address.incarnation);
    *source.mutable_live()->mutable_ledger() = to_proto(address.endpoint);
    send_command(acquire);
    wait_for_phase(proto::TUNNEL_PHASE_ACQUIRING);

    proto::TransferBatch batch;
    proto::ReleaseResponse& response = *batch.add_responses();
    response.set_tunnel_index(test_tunnel_index);
    response.set_epoch(command.epoch());
    response.set_tenure(make_tenure_id({}, test_tunnel_index, 0));
    response.set_successor(make_tenure_id(worker, test_tunnel_index, command.epoch()));
    response.set_lineage(acquire.lineage());
    SaCounters counters;
    counters.merge_sealed_entry({.inbound_mark = inbound_mark, .outbound_limit = outbound_limit});
    *response.mutable_counters() = counters.export_counters(1);
    const auto socket = network.open_socket(address.endpoint, [](const auto& /*datagrams*/) {});
    NodeChannel channel(address.incarnation, Bytes(32, 'k'), 1472, random, *socket);
    const Endpoint recipient = to_endpoint(nodes[0].get_descriptor().workers(0).ledger());
    channel.queue_message(NodeMessageKind::transfer, {nodes[0].get_incarnation(), recipient},
                          as_byte_span(batch.SerializeAsString()));
    channel.flush_messages();
    wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
    steer_tunnel();
  }

  [[nodiscard]] std::uint64_t get_iv(esp::SequenceNumber number) const {
    return esp::make_iv(
        make_tenure_id(worker, test_tunnel_index, command.epoch()) & esp::max_iv_prefix, number);
  }

  void send_esp(esp::SequenceNumber number, ByteSpan inner_packet,
                std::string_view source = test_peer) {
    frontends[0].steer_packet(make_esp_record(source),
                              make_esp_packet(command.sa_set().child_sas(0), number, inner_packet));
  }

  Endpoint probe_peer_endpoint() {
    loop.run_for(settle_time);
    send_outbound(0);
    loop.run_for(settle_time);
    return edge.peer_datagrams.back().destination;
  }

  proto::ChildSa& get_first_sa() { return *command.mutable_sa_set()->mutable_child_sas(0); }
  const proto::TunnelStatus& get_status() { return tunnel_statuses[worker][test_tunnel_index]; }

  const WorkerId worker = get_worker(0);
};

INSTANTIATE_TEST_SUITE_P(DataPaths, PacketPathTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(PacketPathTest, EncapsulatesInboundPacketForItsRoute) {
  place_tunnel(worker);
  send_inbound(1);
  loop.run_for(settle_time);
  Bytes expected_packet = make_inbound_packet(1);
  write_ip_header(expected_packet, {make_address("10.1.0.1"), make_address("10.2.0.1"),
                                    ip_protocol_udp, /*hop_limit=*/63});
  const Bytes expected_payload = make_vxlan_datagram({.vni = test_vni,
                                                      .destination_mac = {{2, 0, 0, 0, 0, 2}},
                                                      .source_mac = {{2, 0, 0, 0, 0, 1}}},
                                                     expected_packet);
  EXPECT_THAT(edge.vtep_datagrams,
              ElementsAre(RecordedDatagram{make_endpoint(test_vtep), expected_payload}));
}

TEST_P(PacketPathTest, IvHoldsBitsOfTheTenureAndTheSequenceNumber) {
  place_tunnel(worker);
  send_outbound(41);
  send_outbound(42);
  const std::uint64_t prefix = make_tenure_id(worker, test_tunnel_index, command.epoch()) << 40U;
  EXPECT_THAT(collect_sent_packets(),
              ElementsAre(FieldsAre(1, 1, prefix | 1, 41), FieldsAre(1, 2, prefix | 2, 42)));
  EXPECT_EQ(edge.peer_datagrams[0].destination, make_endpoint(test_peer));
}

TEST_P(PacketPathTest, CbcBatchesKeepOrderAndRejectReplaysAndForgeries) {
  proto::ChildSaParameters& parameters = *get_first_sa().mutable_parameters();
  parameters.set_cipher(proto::ESP_CIPHER_AES_CBC_SHA256);
  parameters.set_uses_esn(true);
  parameters.set_inbound_key(std::string(64, 'i'));
  parameters.set_outbound_key(std::string(64, 'o'));
  place_tunnel(worker);
  std::vector<std::uint64_t> expected_ids;
  for (std::uint64_t number = 1; number <= 50; ++number) {
    Bytes packet = make_esp_packet(get_first_sa(), number, make_inbound_packet(number));
    if (number == 20) {
      packet.back() ^= 1U;
    } else {
      expected_ids.push_back(number);
    }
    for (int copy = 0; copy < 2; ++copy)
      frontends[0].steer_packet(make_esp_record(test_peer), packet);
  }
  EXPECT_THAT(collect_delivered_ids(), testing::ElementsAreArray(expected_ids));
}

TEST_P(PacketPathTest, AcceptsReorderedPacketsAndRejectsReplays) {
  place_tunnel(worker);
  for (const int number : {5, 3, 5, 3, 4}) send_inbound(number);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(5, 3, 4));
  EXPECT_EQ(get_drop_count(worker, DropReason::replayed), 2);
}

TEST_P(PacketPathTest, ForgedPacketDoesNotAdvanceTheWindow) {
  place_tunnel(worker);
  Bytes forged_packet = make_esp_packet(get_first_sa(), 100'000, make_inbound_packet(0));
  forged_packet.back() ^= 1U;
  frontends[0].steer_packet(make_esp_record("203.0.113.1:1"), forged_packet);
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint(test_peer));
  send_inbound(1);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  EXPECT_EQ(get_drop_count(worker, DropReason::authentication_failed), 1);
}

TEST_P(PacketPathTest, CountsEachRefusedPacketUnderItsReason) {
  place_tunnel(worker);
  send_esp(1, make_inner_packet(0, "10.9.0.1", "10.2.0.1"));
  send_esp(2, make_inner_packet(0, "10.1.0.1", "10.9.0.1"));
  send_esp(3, make_inner_packet(0, "10.1.0.1", "10.2.0.200"));
  send_esp(4, {});
  send_inbound(5, /*sa_id=*/2);
  FakeLinkFrontend& frontend = frontends[0];
  frontend.steer_packet(make_tenant_record(), make_inner_packet(0, "10.9.0.1", "10.1.0.1"));
  frontend.steer_packet(make_tenant_record(), make_inner_packet(0, "10.2.0.1", "10.9.0.1"));
  frontend.steer_packet(make_tenant_record(test_vni + 1), make_outbound_packet(0));
  frontend.steer_packet(make_tenant_record(), Bytes(10, 0x45));
  frontend.send_record(worker, make_esp_record(), Bytes(3));
  frontend.send_record(worker, make_esp_record(), Bytes(60, 1));
  frontend.send_record(worker, {.type = LinkRecordType::echo_request});

  EXPECT_THAT(collect_delivered_ids(), IsEmpty());
  EXPECT_THAT(collect_sent_packets(), IsEmpty());
  EXPECT_EQ(get_drop_count(worker, DropReason::selector_mismatch), 4);
  for (const DropReason reason :
       {DropReason::no_route, DropReason::dummy_packet, DropReason::unknown_spi,
        DropReason::vni_mismatch, DropReason::malformed_ip_packet, DropReason::malformed_esp,
        DropReason::unknown_tunnel, DropReason::unexpected_record}) {
    EXPECT_EQ(get_drop_count(worker, reason), 1) << to_string(reason);
  }
}

TEST_P(PacketPathTest, InnerExpeditedMarkPassesAnExhaustedPeakRate) {
  command.mutable_spec()->set_peak_bits_per_second(make_inbound_packet(0).size() * 8 * 40);
  place_tunnel(worker);
  const auto mark_expedited = [](Bytes packet) {
    packet[1] = ds_field_expedited;
    return packet;
  };
  for (PacketId id = 1; id <= 30; ++id) {
    send_inbound(id);
    send_outbound(id);
  }
  send_esp(31, mark_expedited(make_inbound_packet(31)));
  frontends[1].steer_packet(make_tenant_record(), mark_expedited(make_outbound_packet(31)));
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 31));
  ASSERT_THAT(collect_sent_packets(), SizeIs(12));
  EXPECT_EQ(collect_sent_packets().back().id, 31);
}

TEST_P(PacketPathTest, HoldsInboundPacketsUntilTheirMarkCommits) {
  place_tunnel(worker);
  isolate_from_nodes(0);
  send_inbound(2);
  loop.run_for(10ms);
  send_inbound(1);
  loop.run_for(10ms);
  EXPECT_THAT(collect_delivered_ids(), IsEmpty());
  heal_network();
  loop.run_for(50ms);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(2, 1));
}

TEST_P(PacketPathTest, DeliversWithOneWitnessUnreachable) {
  place_tunnel(worker);
  isolate_from_nodes(1);
  send_inbound(1);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
}

TEST_P(PacketPathTest, SendsOnlyBelowTheCommittedLimit) {
  place_tunnel(worker);
  isolate_from_nodes(0);
  const Bytes packet = make_outbound_packet(0);
  for (std::size_t count = 0; count < min_outbound_block_size; ++count) {
    frontends[1].steer_packet(make_tenant_record(), packet);
  }
  send_outbound(1);
  send_outbound(2);
  loop.run_for(10ms);
  EXPECT_THAT(std::exchange(edge.peer_datagrams, {}).size(), min_outbound_block_size);

  heal_network();
  loop.run_for(50ms);
  constexpr std::uint64_t number = min_outbound_block_size + 1;
  EXPECT_THAT(collect_sent_packets(), ElementsAre(FieldsAre(1, number, get_iv(number), 1),
                                                  FieldsAre(1, number + 1, get_iv(number + 1), 2)));
}

TEST_P(PacketPathTest, StopsBeforeTheSequenceNumberWrapsAndRequestsRekey) {
  place_with_counters(/*inbound_mark=*/0, /*outbound_limit=*/0xffff'ffff);
  send_outbound(1);
  send_outbound(2);
  EXPECT_THAT(collect_sent_packets(),
              ElementsAre(FieldsAre(1, 0xffff'ffff, get_iv(0xffff'ffff), 1)));
  EXPECT_EQ(get_drop_count(worker, DropReason::sequence_range_exhausted), 1);
  tunnel_statuses.clear();
  loop.run_for(status_scan_interval);
  EXPECT_THAT(get_status().expiring_sa_ids(), ElementsAre(1));
}

TEST_P(PacketPathTest, RequestsARekeyAfterManyEpochs) {
  command.set_epoch(test_first_epoch + max_sa_epoch_count);
  place_tunnel(worker);
  EXPECT_THAT(get_status().expiring_sa_ids(), ElementsAre(1));
}

TEST_P(PacketPathTest, ByteLifetimeCountsEachDirectionAcrossAMove) {
  const std::size_t esp_size = make_esp_packet(get_first_sa(), 1, make_inbound_packet(1)).size();
  command.mutable_spec()->set_child_lifetime_bytes(10 * esp_size);
  place_tunnel(get_worker(1));
  for (PacketId id = 1; id <= 8; ++id) {
    send_inbound(id);
    send_inbound(id);  // A replay must not count.
    send_outbound(id);
  }
  loop.run_for(settle_time);
  move_tunnel(worker);
  EXPECT_THAT(get_status().expiring_sa_ids(), IsEmpty());
  send_inbound(9);
  loop.run_for(2 * status_scan_interval);
  EXPECT_THAT(get_status().expiring_sa_ids(), ElementsAre(1));
  EXPECT_THAT(get_status().expired_sa_ids(), IsEmpty());
  for (PacketId id = 9; id <= 11; ++id) send_outbound(id);
  loop.run_for(2 * status_scan_interval);
  EXPECT_THAT(get_status().expired_sa_ids(), ElementsAre(1));
}

TEST_P(PacketPathTest, FailoverRequestsTheRekeyOfAnSaWithAByteLifetime) {
  command.mutable_spec()->set_child_lifetime_bytes(1'000'000'000);
  place_with_counters(/*inbound_mark=*/1, /*outbound_limit=*/1);
  EXPECT_THAT(get_status().expiring_sa_ids(), ElementsAre(1));
  EXPECT_THAT(get_status().expired_sa_ids(), IsEmpty());
}

TEST_P(PacketPathTest, ExtendedSequenceNumbersCrossTheLowWord) {
  get_first_sa().mutable_parameters()->set_uses_esn(true);
  place_with_counters(/*inbound_mark=*/0xffff'fffe, /*outbound_limit=*/0x1'0000'0000);
  for (const std::uint64_t number : {0x1'0000'0001UL, 0xffff'ffffUL, 0xffff'fffeUL}) {
    send_esp(number, make_inbound_packet(number));
  }
  send_outbound(1);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(0x1'0000'0001, 0xffff'ffff));
  ASSERT_THAT(edge.peer_datagrams, SizeIs(1));
  EXPECT_EQ(decrypt_esp_packet(edge.peer_datagrams[0].payload, /*high_bits=*/1).iv,
            get_iv(0x1'0000'0000));
  EXPECT_THAT(get_status().expiring_sa_ids(), IsEmpty());
}

TEST_P(PacketPathTest, PeerEndpointFollowsOnlyPacketsThatAdvanceTheMark) {
  place_tunnel(worker);
  send_esp(5, make_inbound_packet(5), "203.0.113.1:1000");
  send_esp(4, make_inbound_packet(4), "203.0.113.2:1000");
  send_esp(5, make_inbound_packet(5), "203.0.113.3:1000");
  const Endpoint expected_peer = make_endpoint("203.0.113.1:1000");
  EXPECT_EQ(probe_peer_endpoint(), expected_peer);
  loop.run_for(status_scan_interval);
  EXPECT_EQ(to_endpoint(get_status().observed_peer()), expected_peer);
}

TEST_P(PacketPathTest, SendsToANewEndpointOnlyAfterItsMarkCommits) {
  place_tunnel(worker);
  isolate_from_nodes(0);
  send_esp(1, make_inbound_packet(1), "203.0.113.1:1000");
  send_outbound(1);
  EXPECT_THAT(collect_sent_packets(), IsEmpty());

  heal_network();
  loop.run_for(50ms);
  ASSERT_THAT(edge.peer_datagrams, SizeIs(1));
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint("203.0.113.1:1000"));
}

TEST_P(PacketPathTest, PeerThatAlternatesPortsKeepsReceiving) {
  place_tunnel(worker);
  for (PacketId id = 1; id <= 1000; ++id) {
    send_esp(id, make_inbound_packet(id), id % 2 == 0 ? "203.0.113.1:1000" : "203.0.113.1:1001");
    send_outbound(id);
    loop.run_for(20us);
  }
  EXPECT_GT(edge.peer_datagrams.size(), 900);
}

TEST_P(PacketPathTest, UnverifiedAddressGetsOnlyItsCredit) {
  place_tunnel(worker);
  const std::string_view source = "198.51.100.77:1000";
  send_esp(1, make_inbound_packet(1), source);
  std::size_t byte_count = 0;
  while (probe_peer_endpoint() == make_endpoint(source)) {
    byte_count += edge.peer_datagrams.back().payload.size();
    ASSERT_LT(byte_count, 2 * InstalledSa::initial_unverified_credit);
  }
  EXPECT_GT(byte_count, InstalledSa::initial_unverified_credit);
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint(test_peer));

  send_esp(2, make_inbound_packet(2), source);
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint(source));
}

TEST_P(PacketPathTest, CreditAppliesWhileNoControllerAnswers) {
  place_tunnel(worker);
  const std::string_view source = "198.51.100.77:1000";
  send_esp(1, make_inbound_packet(1), source);
  for (int count = 0; probe_peer_endpoint() == make_endpoint(source); ++count)
    ASSERT_LT(count, 500);

  for (int count = 0; count < 5; ++count) {
    loop.run_for(status_scan_interval);
    EXPECT_EQ(probe_peer_endpoint(), make_endpoint(test_peer));
  }
}

TEST_P(PacketPathTest, PacketsFromTheVerifiedAddressEarnCredit) {
  place_tunnel(worker);
  const std::string_view source = "198.51.100.77:1000";
  constexpr std::uint32_t packet_count = 100;
  for (std::uint32_t number = 1; number < packet_count; ++number)
    send_esp(number, make_inbound_packet(number), test_peer);
  send_esp(packet_count, make_inbound_packet(packet_count), source);

  std::size_t byte_count = 0;
  while (probe_peer_endpoint() == make_endpoint(source)) {
    byte_count += edge.peer_datagrams.back().payload.size();
    ASSERT_LE(byte_count, InstalledSa::max_unverified_credit);
  }
  EXPECT_GT(byte_count, 2 * InstalledSa::initial_unverified_credit);
}

TEST_P(PacketPathTest, PeerEndpointSurvivesMoveAndFailoverUntilIkeChangesIt) {
  place_tunnel(worker);
  send_esp(1, make_inbound_packet(1), "203.0.113.1:1000");
  move_tunnel(get_worker(1));
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint("203.0.113.1:1000"));
  seal_owner(get_worker(1).owner);
  move_tunnel(get_worker(2));
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint("203.0.113.1:1000"));

  *get_first_sa().mutable_peer() = to_proto(make_endpoint("203.0.113.2:2000"));
  command.mutable_sa_set()->set_version(2);
  send_command();
  EXPECT_EQ(probe_peer_endpoint(), make_endpoint("203.0.113.2:2000"));
}

TEST_P(PacketPathTest, BuffersPendingSpiUntilItsKeysArrive) {
  command.mutable_sa_set()->add_pending_inbound_spis(make_test_sa(2).parameters().inbound_spi());
  place_tunnel(worker);
  for (const int number : {1, 2, 1}) send_inbound(number, /*sa_id=*/2);
  send_inbound(9);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(9));

  add_sa(2);
  command.mutable_sa_set()->clear_pending_inbound_spis();
  send_command();
  loop.run_for(100us);
  send_inbound(3, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(9, 1, 2, 3));
}

TEST_P(PacketPathTest, DropsPacketsOfAbandonedPendingSpi) {
  command.mutable_sa_set()->add_pending_inbound_spis(make_test_sa(2).parameters().inbound_spi());
  place_tunnel(worker);
  send_inbound(1, /*sa_id=*/2);
  command.mutable_sa_set()->set_version(2);
  command.mutable_sa_set()->clear_pending_inbound_spis();
  send_command();
  EXPECT_THAT(collect_delivered_ids(), IsEmpty());
  EXPECT_EQ(get_drop_count(worker, DropReason::unknown_spi), 1);
}

TEST_P(PacketPathTest, OutboundSwitchWaitsForRegistrationAndLosesNothing) {
  place_tunnel(worker);
  send_outbound(1);
  get_first_sa().mutable_parameters()->set_is_outbound_enabled(false);
  add_sa(2);
  send_command();
  wait_until([&] { return get_counters(worker).ledger_entry_count == 2; });
  isolate_from_nodes(0);
  loop.run_for(settle_time);
  send_outbound(2);
  EXPECT_THAT(collect_sent_packets(), SizeIs(1));
  EXPECT_EQ(get_status().sa_set_version(), 1);

  heal_network();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  EXPECT_THAT(collect_sent_packets(),
              ElementsAre(FieldsAre(1, 1, get_iv(1), 1), FieldsAre(2, 1, get_iv(1), 2)));
}

TEST_P(PacketPathTest, LaterSaSetKeepsCountersAndEarlierOneIsIgnored) {
  place_tunnel(worker);
  const proto::AcquireCommand first_command = command;
  send_inbound(1);
  add_sa(2);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  send_inbound(1);
  send_outbound(1);

  command.mutable_sa_set()->mutable_child_sas()->DeleteSubrange(0, 1);
  command.mutable_sa_set()->set_version(3);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  send_command(first_command);
  loop.run_for(settle_time);
  send_inbound(1);
  send_outbound(2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  EXPECT_THAT(collect_sent_packets(),
              ElementsAre(FieldsAre(2, 1, get_iv(1), 1), FieldsAre(2, 2, get_iv(2), 2)));
  EXPECT_EQ(get_counters(worker).ledger_entry_count, 1);
}

TEST_P(PacketPathTest, UsesTheLongestPrefixOfTheLatestRoutes) {
  place_tunnel(worker);
  const proto::AcquireCommand first_command = command;
  const Endpoint expected_vtep = make_endpoint("198.51.100.3:4789");
  command.mutable_spec()->set_revision(2);
  proto::VxlanRoute& route = *command.mutable_spec()->mutable_network()->add_routes();
  *route.mutable_prefix() = to_proto(make_prefix("10.2.0.0/30"));
  *route.mutable_vtep() = to_proto(expected_vtep);
  send_command();
  send_command(first_command);
  loop.run_for(settle_time);
  send_inbound(1);
  ASSERT_THAT(collect_delivered_ids(), SizeIs(1));
  EXPECT_EQ(edge.vtep_datagrams[0].destination, expected_vtep);
}

TEST_P(PacketPathTest, ReportsOnlyPeerThatDoesNotAnswer) {
  place_tunnel(worker);
  const auto is_peer_silent = [&] { return get_status().is_peer_silent(); };
  send_outbound(1);
  send_inbound(1);
  EXPECT_FALSE(loop.run_until(is_peer_silent, peer_silence_timeout + status_scan_interval));
  send_outbound(2);
  EXPECT_TRUE(loop.run_until(is_peer_silent, peer_silence_timeout + status_scan_interval));
}

TEST_P(PacketPathTest, ReportsRedundantPeerSoonerUnderTraffic) {
  command.mutable_spec()->set_has_route_priority(true);
  command.mutable_spec()->set_dpd_delay_seconds(10);
  place_tunnel(worker);
  const auto is_peer_silent = [&] { return get_status().is_peer_silent(); };
  EXPECT_FALSE(loop.run_until(is_peer_silent, 4500ms));
  send_outbound(1);
  EXPECT_TRUE(loop.run_until(is_peer_silent, redundant_peer_silence_timeout));
}

TEST_P(PacketPathTest, OnlyPacketsOfTheDeviceThatIsSentToProveItLive) {
  command.mutable_spec()->set_has_route_priority(true);
  proto::SaSet& sa_set = *command.mutable_sa_set();
  *sa_set.add_child_sas() = make_test_sa(2);
  sa_set.mutable_child_sas(1)->mutable_parameters()->set_is_outbound_enabled(false);
  place_tunnel(worker);
  PacketId number = 0;
  const auto wait_for_silence_report = [&] {
    for (int count = 0; count < 8; ++count) {
      send_outbound(++number);
      send_inbound(number, /*sa_id=*/2);
      if (loop.run_until([&] { return get_status().is_peer_silent(); }, 500ms)) return true;
    }
    return false;
  };
  EXPECT_FALSE(wait_for_silence_report());  // Both SAs belong to one device.

  *get_first_sa().mutable_peer() = to_proto(make_endpoint("203.0.113.2:4500"));
  sa_set.set_version(2);
  send_command();
  EXPECT_TRUE(wait_for_silence_report());
}

struct RelayEgressTest : testing::Test, NodeCluster {};

TEST_F(RelayEgressTest, SwitchesEgressWhileItsFrontendIsSilent) {
  place_tunnel(get_worker(0));
  send_outbound(1);
  loop.run_for(settle_time);
  const std::size_t egress_index = frontends[0].get_egress_count() == 1 ? 0 : 1;
  FakeLinkFrontend& other_frontend = frontends[1 - egress_index];

  isolate_address(get_frontend_address(egress_index));
  loop.run_for(ReplicatorOptions{}.failure_timeout);
  other_frontend.steer_packet(make_tenant_record(), make_outbound_packet(2));
  loop.run_for(settle_time);
  EXPECT_EQ(other_frontend.get_egress_count(), 1);

  heal_network();
  loop.run_for(100ms);
  send_outbound(3);
  loop.run_for(settle_time);
  EXPECT_EQ(frontends[egress_index].get_egress_count(), 2);
}

TEST_P(PacketPathTest, RefusesPacketsOfAnotherNetworkWithTheSameVniIndexAndSpi) {
  constexpr NetworkUid uid = 0x0102'0304'0506'0708;
  command.mutable_spec()->mutable_network()->set_uid(uid);
  place_tunnel(worker);
  PacketId id = 0;
  for (const NetworkUid frontend_uid : {NetworkUid{0}, uid ^ (NetworkUid{1} << 63U), uid}) {
    LinkRecord esp_record = make_esp_record();
    LinkRecord tenant_record = make_tenant_record();
    esp_record.network_uid = tenant_record.network_uid = frontend_uid;
    ++id;
    frontends[0].steer_packet(
        esp_record, make_esp_packet(command.sa_set().child_sas(0), id, make_inbound_packet(id)));
    frontends[0].steer_packet(tenant_record, make_outbound_packet(id));
  }

  EXPECT_THAT(collect_delivered_ids(), ElementsAre(id));
  EXPECT_THAT(collect_sent_packets(), ElementsAre(testing::Field(&DecryptedPacket::id, id)));
  EXPECT_EQ(get_drop_count(worker, DropReason::vni_mismatch), 4);
}

}  // namespace
}  // namespace ipsecgw
