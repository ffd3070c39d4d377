#include "control_plane/shard/tunnel_placement.h"

#include <gmock/gmock.h>

#include "control_plane/shard/placement_revision.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/shard/tunnel_removal.h"
#include "control_plane/store/activated_worker.h"
#include "control_plane/store/first_epoch.h"

namespace ipsecgw {
namespace {

using ::testing::ElementsAre;

struct TunnelPlacementTest : ::testing::Test, ShardCluster {
  const proto::PlacementRecord& get_placement() { return *state.placements.find_record(1); }

  std::vector<WorkerId> list_predecessors() {
    std::vector<WorkerId> workers;
    for (const auto& predecessor : get_placement().predecessors()) {
      workers.push_back(to_worker_id(predecessor.worker()));
    }
    return workers;
  }

  void create_tunnels(TunnelIndex count) {
    for (TunnelIndex index = 1; index <= count; ++index) create_tunnel(index);
    loop.run_for(50ms);
  }
};

TEST_F(TunnelPlacementTest, PlacesNewTunnelAndThenSendsNothing) {
  create_tunnel(1);
  ASSERT_TRUE(wait_until_active_on(1, 0));
  EXPECT_EQ(get_placement().epoch(), get_first_epoch(state.tunnels.find_entry(1)->create_revision));
  EXPECT_EQ(nodes[0].tunnels[1].command.spec().network().vni(), vni);

  const Revision revision = state.get_revision();
  loop.run_for(1min);
  EXPECT_EQ(nodes[0].received_messages.size(), 1);
  EXPECT_EQ(state.get_revision(), revision);
  EXPECT_EQ(get_metric("ipsecgw_shard_unconverged_tunnels"), 0);
}

TEST_F(TunnelPlacementTest, WaitsForAnActiveNode) {
  set_owner_state(0, proto::OWNER_STATE_JOINING);
  fail_node(1);
  create_tunnels(1);
  EXPECT_EQ(state.placements.find_record(1), nullptr);
  EXPECT_EQ(get_metric("ipsecgw_shard_unconverged_tunnels"), 1);

  set_owner_state(0, proto::OWNER_STATE_ACTIVE);
  EXPECT_TRUE(wait_until_active_on(1, 0));
}

TEST_F(TunnelPlacementTest, MoveSteersOnlyAfterTheTargetBuffers) {
  create_tunnels(1);
  nodes[2].is_paused = true;
  assign_tunnel(1, 2, 1);
  loop.run_for(1s);
  EXPECT_THAT(list_predecessors(), ElementsAre(get_worker(0)));
  EXPECT_EQ(to_worker_id(frontends[0].targets[1].worker()), get_worker(0));

  nodes[2].is_paused = false;
  ASSERT_TRUE(wait_until_active_on(1, 2));
  EXPECT_THAT(list_predecessors(), ElementsAre());
  const proto::CounterSource& source = nodes[2].tunnels[1].command.predecessors().at(0);
  const proto::NodeDescriptor& node = state.nodes.find_record(get_worker(0).owner)->node();
  EXPECT_EQ(source.live().ledger().port(), node.workers(0).ledger().port());
  EXPECT_EQ(to_incarnation_id(source.incarnation()), to_incarnation_id(node.incarnation()));
}

TEST_F(TunnelPlacementTest, MoveWaitsForThePreviousActivationUntilATimeout) {
  create_tunnels(1);
  nodes[1].is_paused = true;
  assign_tunnel(1, 1, 0);
  loop.run_for(10ms);
  assign_tunnel(1, 2, 0);
  loop.run_for(TunnelPlacement::activation_timeout / 2);
  EXPECT_EQ(to_worker_id(get_placement().worker()), get_worker(1));

  loop.run_for(TunnelPlacement::activation_timeout);
  EXPECT_THAT(list_predecessors(), ElementsAre(get_worker(0), get_worker(1)));
  nodes[1].is_paused = false;
  EXPECT_TRUE(wait_until_active_on(1, 2));
}

TEST_F(TunnelPlacementTest, BoundsConcurrentMovesToOneWorker) {
  constexpr TunnelIndex tunnel_count = 400;
  create_tunnels(tunnel_count);
  nodes[2].is_paused = true;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) assign_tunnel(index, 2, 1);
  loop.run_for(1s);
  EXPECT_EQ(get_metric("ipsecgw_acquire_attempts_total", "move"),
            MoveLimiter::max_moves_per_worker);

  // The first tunnels that wait no longer need their permits.
  const auto is_cancelled = [](TunnelIndex index) { return index > 64 && index <= 200; };
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
    if (is_cancelled(index)) assign_tunnel(index, 0, 1);
  }
  nodes[2].is_paused = false;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
    ASSERT_TRUE(wait_until_active_on(index, is_cancelled(index) ? 0 : 2)) << index;
  }
}

TEST_F(TunnelPlacementTest, FailoverNamesTheWitnessesAndDoesNotWaitForTheStoredSeal) {
  const TestPeer& peer = connect_tunnel(1);
  const TenureId lineage = get_placement().lineage();
  nodes[0].is_paused = true;
  proto::NodeRecord owner = *state.nodes.find_record(get_worker(0).owner);
  owner.set_state(proto::OWNER_STATE_FAILED);
  owner.mutable_witness_set()->set_generation(11);
  owner.mutable_proposed_witness_set()->set_generation(22);
  remove_standbys(0);
  put_record(state.nodes, get_worker(0).owner, owner);
  loop.run_for(10ms);

  EXPECT_TRUE(is_active_on(1, 1));
  EXPECT_TRUE(have_same_child(1, peer));
  const proto::AcquireCommand& command = nodes[1].tunnels[1].command;
  EXPECT_EQ(command.lineage(), lineage);
  EXPECT_THAT(command.predecessors().at(0).witnesses().sets(),
              ElementsAre(::testing::Property(&proto::WitnessSet::generation, 11),
                          ::testing::Property(&proto::WitnessSet::generation, 22)));
}

TEST_F(TunnelPlacementTest, IdleTunnelReplacesAFailedStandbyWithoutANewAssignment) {
  proto::NodeRecord spare_node = *state.nodes.find_record(get_worker(2).owner);
  spare_node.mutable_node()->set_failure_domain("spare");
  spare_node.mutable_node()->add_workers();
  put_record(state.nodes, get_worker(2).owner, spare_node);
  create_tunnels(1);
  loop.run_for(10s);
  ASSERT_EQ(to_worker_id(get_placement().standby()), get_worker(1));

  set_owner_state(1, proto::OWNER_STATE_FAILED);
  loop.run_for(3s);

  EXPECT_TRUE(state.is_owner_active(to_owner_id(get_placement().standby().owner())));
  EXPECT_TRUE(is_active_on(1, 0));
}

TEST_F(TunnelPlacementTest, FailoverStopsWaitingOnceASealedLedgerIsLost) {
  create_tunnels(1);
  nodes[0].is_seal_delayed = true;
  fail_node(0);
  seal_node(0);
  loop.run_for(3s);
  ASSERT_TRUE(nodes[1].tunnels[1].command.predecessors().at(0).has_witnesses());
  ASSERT_FALSE(is_active_on(1, 1));

  set_owner_state(0, proto::OWNER_STATE_LOST);
  loop.run_for(100ms);

  EXPECT_TRUE(nodes[1].tunnels[1].command.predecessors().at(0).is_lost());
  EXPECT_TRUE(is_active_on(1, 1));
}

TEST_F(TunnelPlacementTest, ReplacesTheChildrenIfTheWorkerReportsAnotherLineage) {
  const TestPeer& peer = connect_tunnel(1);
  const SaId old_sa_id = state.sessions.find_record(1)->child_sas(0).sa_id();
  nodes[0].tunnels[1].command.set_lineage(99);
  nodes[0].broadcast_status(nodes[0].get_status(1));
  loop.run_for(10s);

  EXPECT_EQ(get_placement().lineage(), 99);
  ASSERT_TRUE(have_same_child(1, peer));
  const proto::ChildSaSummary& child = state.sessions.find_record(1)->child_sas(0);
  EXPECT_NE(child.sa_id(), old_sa_id);
  EXPECT_EQ(child.lineage(), 99);
}

TEST_F(TunnelPlacementTest, ReplacesALostChildByOneAboveTheDeletionWatermark) {
  const TestPeer& peer = connect_tunnel(1);
  proto::TunnelStatus status = nodes[0].get_status(1);
  status.add_lost_sa_ids(state.sessions.find_record(1)->child_sas(0).sa_id());
  status.set_deletion_watermark(1'000'000);
  nodes[0].broadcast_status(status);
  loop.run_for(10s);

  ASSERT_TRUE(have_same_child(1, peer));
  const proto::SaSet& sa_set = nodes[0].tunnels[1].command.sa_set();
  ASSERT_EQ(sa_set.child_sas_size(), 1);
  EXPECT_GT(sa_set.child_sas(0).parameters().origin().serial_number(), 1'000'000);
}

TEST_F(TunnelPlacementTest, FailoverOfManyTunnelsIsBatchedAndNotLimited) {
  constexpr TunnelIndex tunnel_count = 2000;
  create_tunnels(tunnel_count);
  fail_node(0);
  seal_node(0);
  loop.run_for(10ms);  // The store's latency allows two writes in sequence.
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) ASSERT_TRUE(is_active_on(index, 1));
  // The first and the last batch of commands may be partial.
  EXPECT_LE(nodes[1].received_messages.size(), tunnel_count / WorkQueue::max_batch_size + 2);
}

TEST_F(TunnelPlacementTest, FailoverDoesNotWaitForAHungFrontend) {
  create_tunnels(1);
  frontends[1].is_paused = true;
  for (const std::size_t node : {0, 1}) {
    assign_tunnel(1, node, node + 1);
    fail_node(node);
    seal_node(node);
    loop.run_for(10ms);
    EXPECT_EQ(nodes[node + 1].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
    EXPECT_EQ(to_worker_id(frontends[0].targets[1].worker()), get_worker(node + 1));
  }
  EXPECT_THAT(list_predecessors(), ElementsAre(get_worker(0), get_worker(1)));

  remove_frontend(1);
  loop.run_for(10ms);
  EXPECT_TRUE(is_active_on(1, 2));
}

TEST_F(TunnelPlacementTest, ReturnsToTheSourceIfTheTargetOfAMoveFails) {
  create_tunnels(1);
  nodes[2].is_paused = true;
  assign_tunnel(1, 2, 1);
  loop.run_for(10ms);
  nodes[2].is_seal_delayed = true;
  fail_node(2);
  loop.run_for(10ms);
  EXPECT_THAT(list_predecessors(), ElementsAre(get_worker(0), get_worker(2)));
  nodes[2].is_seal_delayed = false;
  EXPECT_TRUE(wait_until_active_on(1, 0));
}

TEST_F(TunnelPlacementTest, FailsOverInTurnWithoutTheStoreAndStaysWhenItReturns) {
  for (std::size_t node = 0; node < node_count; ++node) {
    proto::NodeRecord record = *state.nodes.find_record(get_worker(node).owner);
    record.mutable_node()->set_failure_domain(std::to_string(node));
    put_record(state.nodes, get_worker(node).owner, record);
  }
  TestPeer& peer = connect_tunnel(1);
  set_store_reachable(0, false);
  ClusterState& mirror = controllers[0]->state;
  for (const std::size_t node : {0, 1}) {
    EXPECT_EQ(to_worker_id(mirror.placements.find_record(1)->standby()), get_worker(node + 1));
    nodes[node].is_paused = true;
    proto::NodeRecord failure;
    failure.set_state(proto::OWNER_STATE_FAILED);
    mirror.nodes.apply_unstored(get_worker(node).owner, failure);
    loop.run_for(1s);
    EXPECT_EQ(nodes[node + 1].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
    EXPECT_EQ(to_worker_id(frontends[0].targets[1].worker()), get_worker(node + 1));
  }
  const Epoch epoch = mirror.placements.find_record(1)->epoch();

  set_store_reachable(0, true);
  loop.run_for(5s);
  EXPECT_EQ(get_placement().epoch(), epoch);
  EXPECT_TRUE(is_active_on(1, 2) && have_same_child(1, peer));
}

TEST_F(TunnelPlacementTest, SuccessorAdoptsAMoveThatWasNeverStored) {
  const TestPeer& peer = connect_tunnel(1);
  const TenureId lineage = get_placement().lineage();
  set_store_reachable(0, false);
  proto::PlacementRecord acquire = TunnelRecords::find(state, 1)->create_acquire(get_worker(2));
  controllers[0]->state.placements.apply_unstored(1, acquire);
  loop.run_for(1s);
  ASSERT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
  replace_controller();

  nodes[2].broadcast_inventory(get_worker(2).owner);
  loop.run_for(1s);

  // It then follows the assignment, with the counters of the adopted tenure.
  EXPECT_GT(get_placement().epoch(), acquire.epoch());
  EXPECT_EQ(get_placement().lineage(), lineage);
  EXPECT_TRUE(is_active_on(1, 0) && have_same_child(1, peer));
}

TEST_F(TunnelPlacementTest, TakeoverThatIsReportedBeforeTheFailureKeepsThePreviousWorker) {
  connect_tunnel(1);
  const TunnelRecords records = *TunnelRecords::find(state, 1);

  proto::PlacementRecord placement = *revise_placement(
      records, {get_worker(1), get_standby_epoch(get_placement()), records.get_lineage()});

  EXPECT_EQ(find_activated_worker(&placement), get_worker(0));
  activate_placement(placement, state, loop.get_wall_time());
  EXPECT_EQ(to_worker_id(placement.previous_worker()), get_worker(0));
  EXPECT_TRUE(placement.is_failover());
}

TEST_F(TunnelPlacementTest, SuccessorAsksOnlyANodeWithAnUnknownTenureForItsInventory) {
  connect_tunnel(1);
  set_store_reachable(0, false);
  controllers[0]->state.placements.apply_unstored(
      1, TunnelRecords::find(state, 1)->create_acquire(get_worker(2)));
  loop.run_for(1s);
  replace_controller();

  for (const int index : {1, 2}) nodes[index].broadcast_digest(get_worker(index).owner);
  loop.run_for(10ms);

  const auto count_requests = [&](int index) {
    return std::ranges::count_if(nodes[index].received_messages,
                                 &proto::TunnelCommands::requests_inventory);
  };
  EXPECT_EQ(count_requests(1), 0);
  EXPECT_EQ(count_requests(2), 1);
}

TEST_F(TunnelPlacementTest, NewControllerFailsNothingOverBeforeTheNodesHaveReported) {
  const TestPeer& peer = connect_tunnel(1);
  const TenureId lineage = get_placement().lineage();
  set_store_reachable(0, false);
  controllers[0]->state.placements.apply_unstored(
      1, TunnelRecords::find(state, 1)->create_acquire(get_worker(2)));
  loop.run_for(1s);
  const Epoch epoch = nodes[2].tunnels[1].command.epoch();
  controllers[0].reset();
  fail_node(0);
  fail_node(1);
  assign_tunnel(1, 2, 1);
  nodes[2].received_messages.clear();
  ingress_controller = add_controller();
  controllers[1]->host->start_first_audit();
  grant_shards(1);
  loop.run_for(1s);
  EXPECT_TRUE(nodes[2].received_messages.empty());

  nodes[2].broadcast_inventory(get_worker(2).owner);
  loop.run_for(1s);

  EXPECT_EQ(get_placement().epoch(), epoch);
  EXPECT_EQ(get_placement().lineage(), lineage);
  EXPECT_TRUE(is_active_on(1, 2) && have_same_child(1, peer));
}

// The parameter is whether the nodes' connections resume before a front end reports the failure.
class PartitionEndTest : public TunnelPlacementTest, public testing::WithParamInterface<bool> {};

TEST_P(PartitionEndTest, ControllerDelaysFailoversFromItsOldPlacements) {
  const auto send_statuses = [this] {
    for (const std::size_t node : {0U, 1U, 2U})
      nodes[node].broadcast_digest(get_worker(node).owner);
    loop.run_for(10ms);
  };
  connect_tunnel(1);
  const Epoch epoch = get_placement().epoch();
  remove_standbys(0);
  send_statuses();
  set_store_reachable(0, false);
  loop.run_for(2s);
  if (GetParam()) send_statuses();
  ClusterState& mirror = controllers[0]->state;
  proto::NodeRecord record = *mirror.nodes.find_record(get_worker(0).owner);
  record.set_state(proto::OWNER_STATE_FAILED);
  nodes[0].is_paused = true;
  mirror.nodes.apply_unstored(get_worker(0).owner, record);

  loop.run_for(2s);
  EXPECT_EQ(mirror.placements.find_record(1)->epoch(), epoch);
  loop.run_for(2s);
  EXPECT_GT(mirror.placements.find_record(1)->epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(StatusOrder, PartitionEndTest, testing::Bool());

TEST_F(TunnelPlacementTest, OutdatedControllerAcceptsNoHandshakeAndRevivesNoTunnel) {
  connect_tunnel(1);
  create_tunnel(2);
  TestPeer& peer = add_peer(2);
  loop.run_for(1s);
  set_store_reachable(0, false);
  loop.run_for(10ms);  // The answer to a read in flight would bring the deletions.
  mark_tunnel_deleted(1);
  mark_tunnel_deleted(2);
  loop.run_for(10ms);
  controllers[0]->context.reported_revision = state.get_revision();
  ASSERT_TRUE(controllers[0]->context.is_mirror_outdated());
  nodes[0].tunnels[1].phase = proto::TUNNEL_PHASE_DISCARDED;
  nodes[0].tunnels[1].fence = get_deletion_fence(state.tunnels.find_entry(1)->mod_revision);

  nodes[0].broadcast_inventory(get_worker(0).owner);
  peer.start_handshake();
  loop.run_for(30s);

  EXPECT_THAT(peer.received_datagrams, ::testing::IsEmpty());
  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
}

TEST_F(TunnelPlacementTest, DeletionLeavesTheFenceOfItsRevision) {
  create_tunnels(1);
  mark_tunnel_deleted(1);
  loop.run_for(0s);
  const Epoch fence = get_deletion_fence(state.tunnels.find_entry(1)->mod_revision);

  loop.run_for(1s);

  EXPECT_EQ(nodes[0].tunnels[1].fence, fence);
}

TEST_F(TunnelPlacementTest, OutdatedControllerRepeatsARefusedAcquire) {
  create_tunnels(1);
  set_store_reachable(0, false);
  controllers[0]->context.reported_revision = state.get_revision() + 1;
  nodes[0].tunnels[1].phase = proto::TUNNEL_PHASE_DISCARDED;
  ++nodes[0].tunnels[1].fence;

  nodes[0].broadcast_inventory(get_worker(0).owner);
  loop.run_for(TunnelPlacement::refusal_timeout + 100ms);

  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
}

TEST_F(TunnelPlacementTest, StandbyAvoidsTheOwnersFailureDomainWhileAMoveWaits) {
  proto::NodeRecord remote_node = *state.nodes.find_record(get_worker(1).owner);
  remote_node.mutable_node()->set_failure_domain("remote");
  put_record(state.nodes, get_worker(1).owner, remote_node);
  create_tunnels(1);
  proto::AssignmentRecord move;
  *move.mutable_worker() = to_proto(get_worker(1));
  *move.mutable_fallback() = to_proto(get_worker(2));
  TunnelRecords records = TunnelRecords::find(state, 1).value();
  records.assignment = &move;

  EXPECT_EQ(WorkerSelector(state).select_standby(records), get_worker(1));

  // Nor does a fallback in another domain replace the standby.
  proto::NodeRecord fallback_node = *state.nodes.find_record(get_worker(2).owner);
  fallback_node.mutable_node()->set_failure_domain("third");
  put_record(state.nodes, get_worker(2).owner, fallback_node);
  EXPECT_EQ(WorkerSelector(state).select_standby(records), get_worker(1));
}

TEST_F(TunnelPlacementTest, ControllerKeepsAStandbyCopyOfALaterPlacement) {
  connect_tunnel(1);
  loop.run_for(1s);
  proto::TunnelStatus copy;
  copy.set_tunnel_index(1);
  copy.set_epoch(get_standby_epoch(get_placement()) + 2);
  *copy.mutable_worker() = to_proto(get_worker(2));
  copy.set_sa_set_version(1);
  proto::ControlMessage message;
  *message.mutable_tunnel_statuses()->add_standbys() = copy;

  controllers[0]->host->handle_message({}, message);
  loop.run_for(1s);

  EXPECT_THAT(nodes[2].received_messages, ::testing::IsEmpty());
}

TEST_F(TunnelPlacementTest, StartsANewEpochIfTheWorkerHasDiscardedTheTunnel) {
  create_tunnels(1);
  const Epoch fence = get_placement().epoch() + 10;
  nodes[0].tunnels[1].phase = proto::TUNNEL_PHASE_DISCARDED;
  nodes[0].tunnels[1].fence = fence;

  nodes[0].broadcast_inventory(get_worker(0).owner);
  loop.run_for(TunnelPlacement::refusal_timeout + 100ms);

  EXPECT_GT(get_placement().epoch(), fence);
  EXPECT_TRUE(is_active_on(1, 0));
}

TEST_F(TunnelPlacementTest, TwoControllersThatStartOneEpochOnTwoWorkersConverge) {
  const TestPeer& peer = connect_tunnel(1);
  controllers[0]->follows_grants = false;
  grant_shards(add_controller());
  for (const std::size_t index : {0, 1}) {
    set_store_reachable(index, false);
    controllers[index]->state.placements.apply_unstored(
        1, TunnelRecords::find(state, 1)->create_acquire(get_worker(index + 1)));
  }
  loop.run_for(5s);
  const Epoch epoch = frontends[0].targets[1].epoch();
  loop.run_for(1min);
  EXPECT_EQ(frontends[0].targets[1].epoch(), epoch);
  EXPECT_EQ(to_worker_id(frontends[0].targets[1].worker()), get_worker(2));
  EXPECT_EQ(nodes[2].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
  EXPECT_EQ(nodes[1].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);

  for (const std::size_t index : {0, 1}) set_store_reachable(index, true);
  EXPECT_TRUE(wait_until_active_on(1, 0) && wait_until_same_child(1, peer));
}

TEST_F(TunnelPlacementTest, KeepsTheCountersOfAPredecessorUntilEveryFrontendSteersToTheTarget) {
  create_tunnels(1);
  frontends[1].is_paused = true;
  assign_tunnel(1, 2, 1);
  loop.run_for(5s);
  EXPECT_EQ(nodes[2].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_RELEASED);
}

TEST_F(TunnelPlacementTest, KeepsTheCountersOfAConfirmedTakeoverUntilTheTargetOfAMoveIsActive) {
  create_tunnels(1);
  nodes[2].is_paused = true;
  assign_tunnel(1, 2, 1);
  loop.run_for(10ms);
  ASSERT_THAT(list_predecessors(), ElementsAre(get_worker(0)));
  auto& takeover = nodes[1].tunnels[1] = nodes[0].tunnels[1];
  *takeover.command.mutable_worker() = to_proto(get_worker(1));
  takeover.fence = get_placement().epoch() - 1;
  takeover.command.set_epoch(takeover.fence);

  nodes[1].broadcast_status(nodes[1].get_status(1));
  loop.run_for(10ms);
  EXPECT_EQ(nodes[1].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);

  takeover.phase = proto::TUNNEL_PHASE_RELEASED;  // The target has asked its rival.
  nodes[2].is_paused = false;
  EXPECT_TRUE(wait_until_active_on(1, 2));
  EXPECT_EQ(nodes[1].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
}

TEST_F(TunnelPlacementTest, ControllerWithAnOldAssignmentMovesNoTunnelBack) {
  create_tunnels(1);
  controllers[0]->follows_grants = false;
  set_store_reachable(0, false);
  grant_shards(add_controller());
  controllers[1]->host->set_peers({controllers[0]->transport->get_local_member().incarnation});
  assign_tunnel(1, 2, 1);
  ASSERT_TRUE(wait_until_active_on(1, 2));
  const Epoch epoch = get_placement().epoch();

  loop.run_for(1min);

  EXPECT_EQ(controllers[0]->state.placements.find_record(1)->epoch(), epoch);
  EXPECT_TRUE(is_active_on(1, 2));
}

TEST_F(TunnelPlacementTest, SuccessorSendsKeysOnlyToANodeThatLacksThem) {
  connect_tunnel(1);
  connect_tunnel(2);
  nodes[0].tunnels[1].command.mutable_sa_set()->set_version(1);
  nodes[0].tunnels[1].command.mutable_sa_set()->set_record_id(1);
  nodes[0].received_messages.clear();
  replace_controller();
  loop.run_for(10ms);

  std::vector<TunnelIndex> keyed_tunnels;
  for (const proto::TunnelCommands& commands : nodes[0].received_messages) {
    for (const proto::AcquireCommand& command : commands.acquires()) {
      if (command.has_sa_set()) keyed_tunnels.push_back(command.tunnel_index());
    }
  }
  EXPECT_THAT(keyed_tunnels, testing::AllOf(testing::Contains(1), testing::Each(1)));
}

TEST_F(TunnelPlacementTest, SendsChangesOfTheTunnelAndOfItsNetwork) {
  create_tunnels(1);
  proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
  tunnel.mutable_committed_rate()->set_bits_per_second(5000);
  put_record(state.tunnels, tunnel.index(), tunnel);
  loop.run_for(10ms);
  EXPECT_EQ(nodes[0].tunnels[1].command.spec().committed_rate().bits_per_second(), 5000);

  proto::NetworkRecord record = *state.networks.find_record(vni);
  *record.add_routes()->mutable_prefix() = to_proto(IpPrefix::parse("10.3.0.0/24").value());
  put_record(state.networks, vni, record);
  loop.run_for(10ms);
  EXPECT_EQ(nodes[0].tunnels[1].command.spec().network().routes_size(), 2);
}

TEST_F(TunnelPlacementTest, DeletesRecordsOnlyAfterEveryHolderHasDiscarded) {
  const TestPeer& peer = connect_tunnel(1);
  nodes[0].is_paused = true;
  assign_tunnel(1, 2, 1);
  loop.run_for(10ms);
  mark_tunnel_deleted(1);
  loop.run_for(10s);
  EXPECT_TRUE(peer.session.is_empty());
  EXPECT_EQ(nodes[2].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
  EXPECT_NE(state.tunnels.find_record(1), nullptr);

  nodes[0].is_paused = false;
  loop.run_for(1s);
  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
  EXPECT_EQ(state.tunnels.find_record(1), nullptr);
  EXPECT_EQ(state.assignments.find_record(1), nullptr);
  EXPECT_EQ(state.placements.find_record(1), nullptr);
  EXPECT_EQ(state.sessions.find_record(1), nullptr);
  EXPECT_EQ(get_metric("ipsecgw_shard_tunnels"), 0);
}

TEST_F(TunnelPlacementTest, ReusedIndexStartsAboveTheFenceOfTheDeletedTunnel) {
  connect_tunnel(1);
  mark_tunnel_deleted(1);
  ASSERT_TRUE(loop.run_until([&] { return state.tunnels.get_entries().empty(); }, 1s));
  const Epoch fence = nodes[0].tunnels[1].fence;
  connect_tunnel(1);
  EXPECT_GT(get_placement().epoch(), fence);
}

}  // namespace
}  // namespace ipsecgw
