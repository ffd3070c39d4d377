#include "data_plane/steering/testing/forwarder_fixture.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class ForwarderTest : public ForwarderFixture {
 protected:
  bool is_steered_to(TunnelIndex tunnel_index, std::size_t worker_index) const {
    return forwarder_.get_table().find_worker(tunnel_index) ==
           make_link_member_id(workers_[worker_index].id);
  }
  std::optional<TunnelIndex> find_tunnel(Vni vni, std::string_view address) const {
    const SteeringTable& table = forwarder_.get_table();
    const Bytes payload = make_vxlan_datagram(
        {.vni = vni}, make_ip_packet({.destination = make_address(address)}, {}));
    SteeringPacket packet = make_steering_packet(
        table.find_network(vni)->get_configuration().get_vteps()[0].address, payload, true);
    if (select_tunnel(table, payload, packet) != verdict_accepted) return std::nullopt;
    return packet.tunnel_index;
  }
  int take_acknowledgement_count() {
    return forwarder_.take_events().acknowledgements[controller_id].targets_size();
  }
  std::set<OwnerId> take_silent_owners() { return forwarder_.take_events().silent_owners.value(); }
};

TEST_F(ForwarderTest, SendsOneEndMarkerBehindTheLastPacketOfTheOldPath) {
  start_forwarding();
  receive_nat_t(make_esp_packet(1));
  steer_tunnel(make_tunnel_target(1, 11, workers_[2].id));
  steer_tunnel(make_tunnel_target(1, 11, workers_[2].id));
  steer_tunnel(make_tunnel_target(1, 12, workers_[2].id));
  steer_tunnel(make_tunnel_target(1, initial_epoch, workers_[0].id));
  receive_nat_t(make_esp_packet(1));
  finish_iteration();

  const LinkRecord esp{.type = LinkRecordType::esp_packet, .endpoint = peer_};
  const LinkRecord marker{.type = LinkRecordType::end_marker, .tunnel_index = 1, .epoch = 11};
  EXPECT_THAT(workers_[0].records, ElementsAre(Key(esp), Key(marker)));
  EXPECT_THAT(workers_[2].records, ElementsAre(Key(esp)));
  EXPECT_EQ(take_acknowledgement_count(), 4);
}

TEST_F(ForwarderTest, PathCheckOmitsTheDropsOfTheVnisPreviousNetwork) {
  const auto count_network_drops = [this] {
    proto::ControlMessage message;
    message.mutable_path_check_request()->set_vni(100);
    forwarder_.handle_message(controller_id, ForwarderMessage(message), time_);
    return forwarder_.take_events().path_checks.at(0).second.network_drops_size();
  };
  start_forwarding();
  receive_vxlan("198.51.100.9", make_vxlan_datagram({.vni = 100}, make_ip_packet({}, {})));
  ASSERT_EQ(count_network_drops(), 1);

  proto::SteeringUpdate removal = make_next_update();
  removal.add_removed_vnis(100);
  apply_update(removal);
  proto::SteeringUpdate creation = make_next_update();
  *creation.add_networks() = make_network_record(100, "198.51.100.4:4789");
  apply_update(creation);

  EXPECT_EQ(count_network_drops(), 0);
}

TEST_F(ForwarderTest, AcknowledgesOnlyOnceRoutesNetworkAndNodeAreKnown) {
  start_forwarding();
  const proto::TunnelTarget target = make_tunnel_target(5, 11, {{0, 3}, 0});
  steer_tunnel(target);
  proto::SteeringUpdate update = make_next_update();
  add_tunnel(update, target, 300, "10.1.0.0/24");
  apply_update(update);
  *update.add_networks() = make_network_record(300, "198.51.100.4:4789");
  apply_update(update);
  EXPECT_EQ(take_acknowledgement_count(), 0);

  workers_.emplace_back(to_worker_id(target.worker()), 1003);
  *update.mutable_nodes() = make_initial_update().nodes();
  apply_update(update);
  EXPECT_EQ(take_acknowledgement_count(), 1);
}

TEST_F(ForwarderTest, AdoptsAnInactivePlacementOnlyWithoutALiveTarget) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  add_tunnel(update, make_tunnel_target(3, 11, workers_[0].id), 200, "0.0.0.0/0")
      .clear_is_target_active();
  apply_update(update);
  EXPECT_TRUE(is_steered_to(3, 2));

  *update.add_removed_owners() = to_proto(workers_[2].id.owner);
  apply_update(update);
  EXPECT_TRUE(is_steered_to(3, 0));
  receive_nat_t(make_esp_packet(4));
  EXPECT_EQ(counters_.drops.get_count(DropReason::no_worker), 1U);
}

// A controller on the smaller side of a partition chose worker 1, and the others chose worker 0.
TEST_F(ForwarderTest, ActivePlacementReplacesAnotherWorkerOfItsEpoch) {
  start_forwarding();
  steer_tunnel(make_tunnel_target(3, 11, workers_[1].id));
  proto::SteeringUpdate update = make_next_update();
  proto::SteeringTunnel& tunnel =
      add_tunnel(update, make_tunnel_target(3, 11, workers_[0].id), 200, "0.0.0.0/0");
  tunnel.set_is_target_active(false);
  apply_update(update);
  EXPECT_TRUE(is_steered_to(3, 1));

  tunnel.set_is_target_active(true);
  apply_update(update);
  EXPECT_TRUE(is_steered_to(3, 0));

  steer_tunnel(make_tunnel_target(3, 11, workers_[1].id));
  EXPECT_TRUE(is_steered_to(3, 0));
}

TEST_F(ForwarderTest, KeepsNothingOfTheTunnelThatHadAReusedIndex) {
  start_forwarding();
  steer_tunnel(make_tunnel_target(2, 21, workers_[0].id, /*uid=*/2));
  EXPECT_TRUE(is_steered_to(2, 1));

  proto::SteeringUpdate update = make_next_update();
  add_tunnel(update, make_tunnel_target(2, 20, workers_[2].id, /*uid=*/2), 200, "10.7.0.0/24");
  apply_update(update);
  steer_tunnel(make_tunnel_target(2, 11, workers_[1].id));

  EXPECT_TRUE(is_steered_to(2, 0));
  EXPECT_EQ(find_tunnel(100, "10.1.2.5"), 1U);
  EXPECT_EQ(find_tunnel(200, "10.7.0.5"), 2U);
  EXPECT_EQ(take_acknowledgement_count(), 1);
}

TEST_F(ForwarderTest, KeepsARouteWhoseNewTunnelArrivesBeforeTheRemovalOfTheOld) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  add_tunnel(update, make_tunnel_target(5, 11, workers_[0].id), 100, "10.1.2.0/24");
  apply_update(update);
  update = make_next_update();
  update.add_removed_tunnel_indexes(2);
  apply_update(update);

  EXPECT_EQ(find_tunnel(100, "10.1.2.5"), 5U);
}

TEST_F(ForwarderTest, RemovesWhatANewStreamOmitsOnlyWhenItIsComplete) {
  start_forwarding();
  proto::SteeringUpdate update = make_initial_update();
  update.set_is_complete(false);
  update.mutable_tunnels()->DeleteSubrange(2, 2);
  update.mutable_networks()->RemoveLast();
  apply_update(update);
  EXPECT_TRUE(is_steered_to(3, 2));

  apply_update(make_next_update());
  EXPECT_TRUE(is_steered_to(1, 0));
  EXPECT_FALSE(forwarder_.get_table().find_worker(3));
  EXPECT_EQ(forwarder_.get_table().find_network(200), nullptr);
}

TEST_F(ForwarderTest, IsReadyOnlyAsAMemberWithACompleteTable) {
  proto::SteeringUpdate update = make_initial_update();
  for (const bool is_member : {true, false}) {
    update.set_is_member(is_member);
    update.set_is_complete(!is_member);
    apply_update(update);
    run_for(1s);
    EXPECT_FALSE(forwarder_.is_ready());
  }
  apply_update(make_next_update());
  run_for(2ms);
  EXPECT_TRUE(forwarder_.is_ready());
}

TEST_F(ForwarderTest, GivesANodeTimeToAcceptANewFrontEnd) {
  workers_[2].answers_probes = false;
  apply_update(make_initial_update());

  run_for(LivenessTimings(failure_timeout).first_response_timeout - 1ms);
  EXPECT_FALSE(forwarder_.is_ready());  // The node would drop this front end's packets.
  EXPECT_THAT(take_silent_owners(), IsEmpty());
  run_for(2ms);
  EXPECT_TRUE(forwarder_.is_ready());
  EXPECT_THAT(take_silent_owners(), ElementsAre(workers_[2].id.owner));
}

TEST_F(ForwarderTest, ExpectsNoAnswerFromAJoiningOrDrainingNodeWithoutTunnels) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  proto::SteeringNode& node = *update.add_nodes();
  Worker& worker = workers_.emplace_back(WorkerId{{0, 99}, 0}, 1003);
  worker.answers_probes = false;
  *node.mutable_owner() = to_proto(worker.id.owner);
  *node.add_link_endpoints() = to_proto(worker.endpoint);
  const auto count_nodes = [&](bool is_joining_or_draining) {
    node.set_is_joining_or_draining(is_joining_or_draining);
    apply_update(update);
    run_for(1s);
    const ForwarderEvents events = forwarder_.take_events();
    return std::pair<int, int>(events.responsive_node_count, events.node_count);
  };

  EXPECT_EQ(count_nodes(true), std::pair(2, 2));
  EXPECT_EQ(count_nodes(false), std::pair(2, 3));
}

TEST_F(ForwarderTest, ExpectsAnAnswerFromANewActiveNodeOnlyAfterItsFirstResponseTimeout) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  proto::SteeringNode& node = *update.add_nodes();
  Worker& worker = workers_.emplace_back(WorkerId{{0, 99}, 0}, 1003);
  worker.answers_probes = false;
  *node.mutable_owner() = to_proto(worker.id.owner);
  *node.add_link_endpoints() = to_proto(worker.endpoint);
  apply_update(update);

  run_for(failure_timeout);
  EXPECT_EQ(forwarder_.take_events().node_count, 2U);
  run_for(LivenessTimings(failure_timeout).first_response_timeout);
  EXPECT_EQ(forwarder_.take_events().node_count, 3U);
}

TEST_F(ForwarderTest, ReportsANodeWhileOneOfItsWorkersIsSilent) {
  start_forwarding();
  run_for(1s);
  workers_[1].answers_probes = false;

  run_for(failure_timeout);
  EXPECT_THAT(take_silent_owners(), IsEmpty());
  run_for(failure_timeout / 2);
  EXPECT_THAT(take_silent_owners(), ElementsAre(workers_[1].id.owner));

  workers_[1].answers_probes = true;
  run_for(failure_timeout / 2);
  EXPECT_THAT(take_silent_owners(), IsEmpty());
}

TEST_F(ForwarderTest, ProbesANodeOnlyAfterItsUnrequestedResponsesStop) {
  start_forwarding();
  run_for(1s);
  Worker& worker = workers_[2];
  worker.answers_probes = false;
  worker.probe_count = 0;
  for (int round = 0; round < 20; ++round) {
    worker.port.write_record(frontend_link_id_, {.type = LinkRecordType::probe_response});
    receive_segments(worker);
    run_for(failure_timeout / 4);
  }
  EXPECT_EQ(worker.probe_count, 0);
  EXPECT_THAT(take_silent_owners(), IsEmpty());

  run_for(failure_timeout);
  EXPECT_GT(worker.probe_count, 0);
  EXPECT_THAT(take_silent_owners(), ElementsAre(worker.id.owner));
}

TEST_F(ForwarderTest, ReportsNoNodeAfterItsOwnPause) {
  start_forwarding();
  run_for(1s);
  workers_[2].answers_probes = false;
  run_for(failure_timeout / 4);

  time_ += 10s;
  finish_iteration();

  EXPECT_THAT(take_silent_owners(), IsEmpty());
}

TEST_F(ForwarderTest, ProbesNodesWithoutTunnelsRarelyAndInSmallBursts) {
  for (std::uint16_t index = 3; index <= 400; ++index)
    workers_.emplace_back(WorkerId{{0, index}, 0}, index);
  start_forwarding();
  finish_iteration();
  EXPECT_EQ(std::ranges::count(workers_, 1, &Worker::probe_count), 16);

  run_for(4 * failure_timeout - 1ms);
  EXPECT_EQ(workers_[2].probe_count, 16);
  EXPECT_EQ(workers_[200].probe_count, 2);

  workers_[200].answers_probes = false;
  run_for(3 * failure_timeout);
  EXPECT_THAT(take_silent_owners(), ElementsAre(workers_[200].id.owner));
}

}  // namespace
}  // namespace ipsecgw
