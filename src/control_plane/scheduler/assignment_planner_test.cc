// Admission, placement, moves, drains and repair, verified from the stored assignments.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/admin_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::_;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;
using testing::SizeIs;

// Nodes have 1,000 Mbit/s unless a test says otherwise.
constexpr Rate make_rate(std::uint64_t megabits_per_second) {
  return {megabits_per_second * 1'000'000, 1};
}

class AssignmentTest : public testing::Test, public AdminHarness {
 protected:
  std::string get_outcome(const proto::AdminRequest& request) {
    std::string outcome = format_outcome(run_request(request));
    wait_for_repair();
    return outcome;
  }

  std::string get_node(const std::string& tunnel) {
    return get_node_name(get_assignment({"acme", tunnel}).worker());
  }

  void wait_for_repair() { loop.run_for(2s); }
};

TEST_F(AssignmentTest, AdmitsUpToTheCapacityOfAllDomainsButOne) {
  add_nodes(4);

  EXPECT_EQ(create_tunnels(400, {.rate = make_rate(10)}), 300);
  EXPECT_THAT(list_violations(), IsEmpty());

  control_plane.elect_scheduler(1);
  EXPECT_EQ(create_tunnels(1, {.rate = make_rate(10)}), 0);
  ASSERT_EQ(get_outcome(make_delete_tunnel({"acme", "t0"})), "ok");
  EXPECT_EQ(create_tunnels(5, {.rate = make_rate(10)}), 1);
}

TEST_F(AssignmentTest, ReservesForTheLossOfAWholeDomain) {
  add_nodes(3, {.failure_domain = "rack-a"});
  add_nodes(1, {.failure_domain = "rack-b"});

  EXPECT_EQ(create_tunnels(400, {.rate = make_rate(10)}), 100);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(get_outcome(make_create_tunnel({.number = 999})), HasSubstr("for a fallback"));
}

class ZoneAssignmentTest : public AssignmentTest, public testing::WithParamInterface<int> {};

// The parameter is the number of nodes in each of three zones.
TEST_P(ZoneAssignmentTest, FullPoolCarriesItsCommitmentsWithoutAZoneAndAnotherNode) {
  const int zone_size = GetParam();
  for (const char* zone : {"a", "b", "c"})
    add_nodes(zone_size, {.failure_domain = zone, .rack = "1"});
  const int max_tunnel_count_per_node = 100 * zone_size / (zone_size + 1);

  EXPECT_THAT(create_tunnels(200 * zone_size, {.rate = make_rate(10)}),
              AllOf(Ge(2 * zone_size * (max_tunnel_count_per_node - 1)),
                    Le(2 * zone_size * max_tunnel_count_per_node)));
  EXPECT_THAT(list_violations(), IsEmpty());

  for (int index = 0; index < zone_size; ++index) control_plane.fail_node(owners[index]);
  wait_for_repair();
  EXPECT_THAT(count_tunnels_by_node(), Each(Pair(_, Le(max_tunnel_count_per_node))));
  CountsByNode counts_after_failover = count_tunnels_by_node();
  const std::string last_node = fmt::format("n{}", owners.size() - 1);
  for (const auto& [index, entry] : state.assignments.get_entries()) {
    if (get_node_name(entry.record.worker()) != last_node) continue;
    ++counts_after_failover[get_node_name(entry.record.fallback())];
  }
  EXPECT_THAT(counts_after_failover, Each(Pair(_, Le(100))));

  control_plane.fail_node(owners.back());
  wait_for_repair();
  EXPECT_THAT(count_tunnels_by_node(), AllOf(SizeIs(2 * zone_size - 1), Each(Pair(_, Le(100)))));
}

INSTANTIATE_TEST_SUITE_P(ZoneSizes, ZoneAssignmentTest, testing::Values(1, 3, 6));

TEST_F(AssignmentTest, RefusalNamesARateThatFitsWithItsDefaultPacketRate) {
  add_nodes(2, {.capacity = {3'000'000'000, 20'000}});
  constexpr std::uint64_t bits_per_second = 5'000'000'000;

  EXPECT_THAT(get_outcome(make_create_tunnel(
                  {.rate = {bits_per_second, get_default_packet_rate(bits_per_second)}})),
              HasSubstr("at most 80 Mbit/s at the default packet rate"));
}

TEST_F(AssignmentTest, RefusalNamesTheDimensionThatIsShort) {
  EXPECT_EQ(get_outcome(make_create_tunnel({})), "no active node can take the tunnel");
  add_nodes(2, {.worker_count = 2});

  EXPECT_THAT(get_outcome(make_create_tunnel({.rate = make_rate(501)})),
              AllOf(HasSubstr("committed_rate: 501 Mbit/s"), HasSubstr("at most 500 Mbit/s")));
  EXPECT_THAT(get_outcome(make_create_tunnel({.rate = {1'000'000'000, 1'000'000'000}})),
              HasSubstr("at most 500 kbit/s at this ratio of bits to packets"));
  EXPECT_THAT(get_outcome(make_create_tunnel({.rate = {1'000, 500'001}})),
              AllOf(HasSubstr("committed_packet_rate: 500001"), HasSubstr("at most 500000")));
  EXPECT_THAT(state.tunnels.get_entries(), IsEmpty());
}

TEST_F(AssignmentTest, SingleDomainHasNoFallbacksUntilAnotherJoins) {
  add_nodes(2, {.failure_domain = "rack-a"});
  ASSERT_EQ(create_tunnels(10, {.rate = make_rate(100)}), 10);
  EXPECT_FALSE(get_assignment({"acme", "t0"}).has_fallback());

  control_plane.fail_node(owners[0]);
  wait_for_repair();
  EXPECT_THAT(count_tunnels_by_node(), ElementsAre(Pair("n1", 10)));

  add_nodes(1);
  wait_for_repair();
  EXPECT_EQ(get_node_name(get_assignment({"acme", "t0"}).fallback()), "n2");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, BalancesWorkersAndSpreadsFallbacks) {
  add_nodes(4, {.worker_count = 2});
  ASSERT_EQ(create_tunnels(240), 240);

  std::map<WorkerId, int> worker_counts;
  std::map<std::pair<std::string, std::string>, int> inherited_counts;
  for (const auto& [index, entry] : state.assignments.get_entries()) {
    ++worker_counts[to_worker_id(entry.record.worker())];
    ++inherited_counts[{get_node_name(entry.record.worker()),
                        get_node_name(entry.record.fallback())}];
  }
  EXPECT_THAT(worker_counts, Each(Pair(_, 30)));
  EXPECT_THAT(inherited_counts, Each(Pair(_, 20)));
}

TEST_F(AssignmentTest, BalancesAPoolThatIsLargerThanTheSample) {
  add_nodes(100);
  ASSERT_EQ(create_tunnels(3000), 3000);

  EXPECT_THAT(count_tunnels_by_node(), AllOf(SizeIs(100), Each(Pair(_, AllOf(Ge(26), Le(33))))));
}

TEST_F(AssignmentTest, GivesEachNodeOfALargePoolEightFallbackNodes) {
  add_nodes(30);
  ASSERT_EQ(create_tunnels(1200, {.rate = make_rate(1)}), 1200);

  std::map<std::string, std::set<std::string>> fallback_nodes;
  for (const auto& [index, entry] : state.assignments.get_entries()) {
    fallback_nodes[get_node_name(entry.record.worker())].insert(
        get_node_name(entry.record.fallback()));
  }
  EXPECT_THAT(fallback_nodes, Each(Pair(_, SizeIs(8))));
}

TEST_F(AssignmentTest, SpreadsATenantOverDomainsEvenIfOneIsBusier) {
  add_nodes(1);
  ASSERT_EQ(get_outcome(make_create_tenant("other")), "ok");
  ASSERT_EQ(get_outcome(make_create_network({"other", "prod"}, 2)), "ok");
  ASSERT_EQ(create_tunnels(1, {.rate = make_rate(500), .network = {"other", "prod"}}), 1);
  add_nodes(5, {.failure_domain = "rack-b"});

  ASSERT_EQ(create_tunnels(2), 2);

  EXPECT_NE(get_node("t1"), "n0");
  EXPECT_EQ(get_node("t2"), "n0");
}

TEST_F(AssignmentTest, CommitmentRisesInPlaceOrByAMove) {
  add_nodes(1, {.failure_domain = "rack-a"});
  ASSERT_EQ(create_tunnels(2, {.rate = make_rate(400)}), 2);
  add_nodes(1, {.failure_domain = "rack-a"});

  EXPECT_EQ(get_outcome(make_update_commitment({"acme", "t0"}, make_rate(600))), "ok");
  EXPECT_EQ(get_node("t0"), "n0");
  EXPECT_THAT(get_outcome(make_update_commitment({"acme", "t0"}, make_rate(1001))),
              HasSubstr("committed_rate: 1.001 Gbit/s"));
  EXPECT_EQ(get_outcome(make_update_commitment({"acme", "t0"}, make_rate(601))), "ok");
  EXPECT_EQ(get_node("t0"), "n1");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, ConcurrentIncreasesShareWhatADecreaseFreedAcrossATakeover) {
  add_nodes(2);
  ASSERT_EQ(create_tunnels(10, {.rate = make_rate(100)}), 10);
  ASSERT_EQ(get_outcome(make_update_commitment({"acme", "t0"}, make_rate(40))), "ok");
  std::vector<proto::AdminRequest> requests;
  for (int number = 1; number < 10; ++number) {
    requests.push_back(
        make_update_commitment({"acme", fmt::format("t{}", number)}, make_rate(120)));
  }
  loop.post_delayed_task(2ms, [this] { control_plane.elect_scheduler(1); });

  EXPECT_EQ(count_successes(run_requests(requests)), 3);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, MovesToANamedOrAnyOtherNode) {
  add_nodes(1);
  ASSERT_EQ(create_tunnels(1, {.rate = make_rate(1000)}), 1);
  EXPECT_THAT(get_outcome(make_move_tunnel({"acme", "t0"}, "")), HasSubstr("no active node"));
  add_nodes(1);

  EXPECT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "")), "ok");
  EXPECT_EQ(get_node("t0"), "n1");
  EXPECT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n0")), "ok");
  EXPECT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n0")), "ok");
  EXPECT_EQ(get_node("t0"), "n0");
  EXPECT_THAT(list_violations(), IsEmpty());

  EXPECT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n9")), "to: node 'n9' does not exist");
  ASSERT_EQ(get_outcome(make_set_draining({"n1"}, true)), "ok");
  EXPECT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n1")), "to: node 'n1' is draining");
}

TEST_F(AssignmentTest, MoveHoldsBothEndsUntilItCompletes) {
  add_nodes(2, {.failure_domain = "rack-a"});
  ASSERT_EQ(create_tunnels(1, {.rate = make_rate(600)}), 1);
  wait_for_repair();
  control_plane.set_shards_paused(true);
  ASSERT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "")), "ok");

  EXPECT_EQ(create_tunnels(1, {.rate = make_rate(600)}), 0);
  control_plane.elect_scheduler(1);
  EXPECT_EQ(create_tunnels(1, {.rate = make_rate(600)}), 0);

  control_plane.set_shards_paused(false);
  wait_for_repair();
  EXPECT_EQ(create_tunnels(1, {.rate = make_rate(600)}), 1);
}

TEST_F(AssignmentTest, TunnelStaysOnItsSourceIfTheTargetOfItsMoveFails) {
  add_nodes(8);
  ASSERT_EQ(create_tunnels(1), 1);
  ASSERT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n0")), "ok");
  control_plane.set_shards_paused(true);
  ASSERT_EQ(get_outcome(make_move_tunnel({"acme", "t0"}, "n1")), "ok");

  control_plane.fail_node(owners[1]);
  wait_for_repair();

  EXPECT_EQ(get_node("t0"), "n0");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, DrainsManyNodesOrNone) {
  add_nodes(6);
  ASSERT_EQ(create_tunnels(180, {.rate = make_rate(10)}), 180);

  EXPECT_THAT(get_outcome(make_set_draining({"n0", "n1", "n2", "n3"}, true)),
              AllOf(HasSubstr("run out of capacity"), HasSubstr("committed_rate: 10 Mbit/s")));
  EXPECT_THAT(get_outcome(make_set_draining({"n0", "n9"}, true)), HasSubstr("'n9' does not exist"));
  EXPECT_THAT(state.node_settings.get_entries(), IsEmpty());
  EXPECT_THAT(count_tunnels_by_node(), Each(Pair(_, 30)));

  EXPECT_EQ(get_outcome(make_set_draining({"n0", "n1", "n2"}, true)), "ok");
  EXPECT_THAT(count_tunnels_by_node(), ElementsAre(Pair("n3", 60), Pair("n4", 60), Pair("n5", 60)));
  EXPECT_THAT(list_violations(), IsEmpty());

  EXPECT_EQ(get_outcome(make_set_draining({"n0"}, false)), "ok");
  ASSERT_EQ(create_tunnels(1), 1);
  EXPECT_EQ(get_node("t180"), "n0");
}

TEST_F(AssignmentTest, NodeOfALargePoolDrainsToTwoNodes) {
  add_nodes(40);
  ASSERT_EQ(create_tunnels(1200, {.rate = make_rate(1)}), 1200);
  const auto previous_counts = count_tunnels_by_node();

  EXPECT_EQ(get_outcome(make_set_draining({"n0"}, true)), "ok");

  const auto has_grown = [&](const auto& entry) {
    return entry.second > previous_counts.at(entry.first);
  };
  EXPECT_EQ(std::ranges::count_if(count_tunnels_by_node(), has_grown), 2);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, RefusedDrainRestoresEveryReservation) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(2400, {.rate = make_rate(1)}), 2400);

  const auto outcomes =
      run_requests({make_set_draining({"n0"}, true), make_delete_tunnel({"acme", "t0"})});

  // The deletion does not wait for the plan.
  EXPECT_THAT(format_outcome(outcomes[0]), HasSubstr("of the 1199 affected tunnels"));
  EXPECT_EQ(format_outcome(outcomes[1]), "ok");
  EXPECT_EQ(create_tunnels(700, {.rate = make_rate(1)}), 601);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, RepairEvacuatesADrainingNode) {
  add_nodes(3);
  ASSERT_EQ(create_tunnels(30), 30);
  proto::NodeSettingsRecord settings;
  settings.set_is_draining(true);

  control_plane.put_record(&ClusterState::node_settings, "n0", settings);
  control_plane.elect_scheduler(1);
  wait_for_repair();

  EXPECT_THAT(count_tunnels_by_node(), ElementsAre(Pair("n1", 15), Pair("n2", 15)));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, RepairFollowsEachFailoverAndMovesNothingElse) {
  add_nodes(5, {.worker_count = 2});
  ASSERT_EQ(create_tunnels(580, {.rate = make_rate(5)}), 580);
  const auto original_assignments = state.assignments.get_entries();

  control_plane.fail_node(owners[0]);
  wait_for_repair();

  for (const auto& [index, original] : original_assignments) {
    const WorkerId worker = to_worker_id(original.record.worker());
    EXPECT_EQ(to_worker_id(state.assignments.find_record(index)->worker()),
              worker.owner == owners[0] ? to_worker_id(original.record.fallback()) : worker);
  }
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, RefusesTunnelsUntilTheFailureReserveIsRestored) {
  add_nodes(3);
  ASSERT_EQ(create_tunnels(150, {.rate = make_rate(10)}), 150);

  control_plane.fail_node(owners[0]);
  loop.run_for(10ms);
  EXPECT_THAT(get_outcome(make_create_tunnel({.number = 999})), HasSubstr("lacks 500 Mbit/s"));
  const Revision revision = state.get_revision();
  wait_for_repair();
  EXPECT_EQ(state.get_revision(), revision);

  add_nodes(1);
  EXPECT_EQ(get_outcome(make_create_tunnel({.number = 999})), "ok");
  EXPECT_THAT(list_violations(), IsEmpty());
}

// Returns whether a pool with a few large tunnels has its reserve again after a node's restart.
bool has_reserve_after_restart(std::uint32_t seed, int node_count, std::uint64_t total_rate) {
  std::mt19937 engine(seed);
  AdminHarness harness;
  const auto get_domain = [](std::size_t node_index) { return fmt::format("d{}", node_index / 2); };
  for (int index = 0; index < node_count; ++index)
    harness.add_nodes(1, {.failure_domain = get_domain(index)});
  for (std::uint64_t committed_rate = 0, attempt_count = 0; attempt_count < 12; ++attempt_count) {
    const std::uint64_t rate = 100 + engine() % 700;
    if (committed_rate + rate > total_rate) continue;
    committed_rate += rate * harness.create_tunnels(1, {.rate = make_rate(rate)});
  }
  const std::size_t index = engine() % node_count;
  harness.control_plane.fail_node(harness.owners[index]);
  harness.loop.run_for(2s);
  harness.add_nodes(1, {.failure_domain = get_domain(index)});
  harness.loop.run_for(3s);
  return harness.list_violations().empty();
}

TEST(ReserveRecoveryTest, LargeTunnelsGetTheirReserveBackWithTheNode) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    EXPECT_TRUE(has_reserve_after_restart(seed, 4, 1700)) << "seed " << seed;
    EXPECT_TRUE(has_reserve_after_restart(seed, 6, 3400)) << "seed " << seed;
  }
}

// In some of these pools, such as that of seed 81, no change of a single tunnel makes room.
TEST(ReserveRecoveryTest, NearlyFullPoolOfLargeTunnelsGetsItsReserveBack) {
  for (std::uint32_t seed = 30; seed < 300; ++seed) {
    EXPECT_TRUE(has_reserve_after_restart(seed, 6, 3400)) << "seed " << seed;
  }
}

// No worker can carry two of the large tunnels, although the pool's total suffices.
TEST_F(AssignmentTest, RepairEndsAlthoughADeficitRemains) {
  add_nodes(1);
  for (int count = 0; count < 3; ++count) {
    add_nodes(1);
    ASSERT_EQ(create_tunnels(1, {.rate = make_rate(550)}), 1);
  }
  ASSERT_EQ(create_tunnels(30, {.rate = make_rate(10)}), 30);

  control_plane.fail_node(to_owner_id(get_assignment({"acme", "t0"}).worker().owner()));
  loop.run_for(10s);
  const Revision revision = state.get_revision();
  loop.run_for(10s);

  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(AssignmentTest, NodesThatRestartTogetherShareTheTunnels) {
  add_nodes(3);
  ASSERT_EQ(create_tunnels(30), 30);
  for (const OwnerId& owner : owners) control_plane.fail_node(owner);
  control_plane.elect_scheduler(1);
  wait_for_repair();

  for (int count = 0; count < 3; ++count) {
    add_nodes(1);
    loop.run_for(200ms);
  }
  wait_for_repair();

  EXPECT_THAT(count_tunnels_by_node(), ElementsAre(Pair("n3", 10), Pair("n4", 10), Pair("n5", 10)));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, OverloadsTheLastNodeAndRelievesItWhenOthersJoin) {
  add_nodes(3);
  ASSERT_EQ(create_tunnels(15, {.rate = make_rate(100)}), 15);

  control_plane.fail_node(owners[0]);
  control_plane.fail_node(owners[1]);
  wait_for_repair();
  EXPECT_THAT(count_tunnels_by_node(), ElementsAre(Pair("n2", 15)));

  add_nodes(2);
  wait_for_repair();
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(AssignmentTest, ReturnedNodeRelievesOverloadedOnesAlthoughNoReserveFits) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(33, {.rate = make_rate(80)}), 33);
  control_plane.fail_node(owners[0]);
  wait_for_repair();

  control_plane.fail_node(owners[1]);
  loop.run_for(80ms);
  add_nodes(1);
  loop.run_for(2s);

  EXPECT_THAT(count_tunnels_by_node(), testing::Each(Pair(testing::_, testing::Le(12))));
  const Revision revision = state.get_revision();
  loop.run_for(20s);
  EXPECT_EQ(state.get_revision(), revision);
}

TEST(CapacityCorrectionTest, TunnelsLeaveNodeWhoseCapacityFalls) {
  AdminHarness harness;
  harness.add_nodes(4);
  ASSERT_EQ(harness.create_tunnels(40), 40);
  proto::NodeRecord record = *harness.state.nodes.find_record(harness.owners[0]);
  proto::CostModel& model = *record.mutable_node()->mutable_cost_model();
  model.set_cpu_share(1);
  model.add_costs()->set_nanoseconds_per_packet(1e6);  // Four tunnels of 100 packets/s each way.

  harness.control_plane.put_record(&ClusterState::nodes, harness.owners[0], record);
  harness.loop.run_for(1s);

  EXPECT_EQ(harness.count_tunnels_by_node().at("n0"), 4);
}

}  // namespace
}  // namespace ipsecgw
