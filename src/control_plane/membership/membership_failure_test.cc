// Failure detection, sealing and the deletion of records.
#include <gmock/gmock.h>

#include <algorithm>

#include "control_plane/membership/node_records.h"
#include "control_plane/scheduler/testing/membership_cluster.h"

namespace ipsecgw {
namespace {

using proto::OWNER_STATE_FAILED;
using proto::OWNER_STATE_LOST;
using proto::OWNER_STATE_SEALED;
using testing::ElementsAre;

class MembershipFailureTest : public testing::Test, public MembershipCluster {};

TEST_F(MembershipFailureTest, SealsDeadNodeWithoutDelayAndKeepsRecordWhileNamed) {
  ASSERT_TRUE(start_pool(6, 6));
  const OwnerId owner = place_tunnel("node-0", 3);
  nodes.erase("node-0");
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_FAILED, 303ms));
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 3ms));
  EXPECT_TRUE(wait_until_stable(20ms));

  proto::PlacementRecord placement;
  *placement.add_predecessors()->mutable_worker()->mutable_owner() = to_proto(owner);
  Transaction acquisition;
  state.placements.add_put(acquisition, 1, placement);
  ASSERT_TRUE(store.apply_transaction(acquisition));
  loop.run_for(5s);
  EXPECT_THAT(get_sealed_marks(owner), ElementsAre(1, 2, 3));

  Transaction activation;
  state.placements.add_put(activation, 1, {});
  ASSERT_TRUE(store.apply_transaction(activation));
  loop.run_for(100ms);
  EXPECT_EQ(state.nodes.find_record(owner), nullptr);
  loop.run_for(1s);
  for (const auto& [name, node] : nodes) {
    EXPECT_THAT(node->get_ledger().get_witness().get_witnessed_owners(),
                testing::Not(testing::Contains(owner)));
  }
}

TEST_F(MembershipFailureTest, SealWaitsForAWitnessThatIsPausedBriefly) {
  ASSERT_TRUE(start_pool(3, 3));
  start_frontend("frontend");
  const OwnerId dead_owner = place_tunnel("node-0");
  nodes.erase("node-0");
  nodes["node-1"]->get_ledger().set_paused(true);
  EXPECT_FALSE(wait_for_state(dead_owner, OWNER_STATE_SEALED, 500ms));

  nodes["node-1"]->get_ledger().set_paused(false);
  ASSERT_TRUE(wait_for_state(dead_owner, OWNER_STATE_SEALED, 500ms));
  EXPECT_THAT(get_sealed_marks(dead_owner), ElementsAre(1));
}

TEST_F(MembershipFailureTest, PausedNodeRejoinsAndStillAnswersAsWitness) {
  ASSERT_TRUE(start_pool(3, 3));
  start_frontend("frontend");
  const OwnerId dead_owner = place_tunnel("node-0");
  const OwnerId paused_owner = nodes["node-1"]->get_owner();
  nodes["node-1"]->get_ledger().set_paused(true);
  ASSERT_TRUE(wait_for_state(paused_owner, OWNER_STATE_FAILED, 2s));

  nodes.erase("node-0");
  nodes["node-1"]->get_ledger().set_paused(false);
  ASSERT_TRUE(wait_for_state(dead_owner, OWNER_STATE_SEALED, 1s));
  EXPECT_THAT(get_sealed_marks(dead_owner), ElementsAre(1));
  loop.run_for(100ms);
  EXPECT_TRUE(state.is_owner_active(nodes["node-1"]->get_owner()));
}

// Without a tie-breaker, its only witness may just be cut off, and a rolled-back store could have
// that one sealed.
TEST_F(MembershipFailureTest, SurvivorOfTwoRejoinsAndStillHoldsTheLedgerOfTheOther) {
  ASSERT_TRUE(start_pool(2, 2));
  const OwnerId dead_owner = place_tunnel("node-0");
  const OwnerId survivor = place_tunnel("node-1");
  nodes.erase("node-0");
  start_scheduler();

  ASSERT_TRUE(wait_for_state(dead_owner, OWNER_STATE_SEALED, 1s));
  ASSERT_TRUE(wait_for_state(survivor, OWNER_STATE_LOST, 1s));
  loop.run_for(100ms);
  EXPECT_THAT(get_sealed_marks(dead_owner), ElementsAre(1));
  EXPECT_TRUE(state.is_owner_active(nodes["node-1"]->get_owner()));
  EXPECT_TRUE(nodes["node-1"]->get_ledger().get_replicator().has_quorum());
}

TEST_F(MembershipFailureTest, DelayedStatusesDoNotPostponeEviction) {
  control_network.set_delivery_policy([](const auto&...) {
    return std::vector<Duration>{100us, 800ms};
  });
  ASSERT_TRUE(start_pool(2, 2));
  const OwnerId owner = place_tunnel("node-0");
  loop.run_for(1s);
  nodes.erase("node-0");
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 1s));
}

TEST_F(MembershipFailureTest, EvictsInClusterOfOneDomain) {
  const std::string domain = controller.transport->get_local_member().failure_domain;
  for (const char* name : {"a", "b", "c"}) start_node(name, domain);
  ASSERT_TRUE(wait_until_stable());
  const OwnerId owner = place_tunnel("a");
  nodes.erase("a");
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 310ms));
}

TEST_F(MembershipFailureTest, ReportsOfOneDomainEvictNoNodeAtOnce) {
  Frontend& other_frontend = start_frontend("frontend-2", "edge-1");
  const std::array reporters{&start_frontend("frontend-0", "edge-0"),
                             &start_frontend("frontend-1", "edge-0")};
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId owner = place_tunnel("node-0");
  for (Frontend* frontend : reporters) *frontend->status.add_silent_owners() = to_proto(owner);
  EXPECT_FALSE(wait_for_state(owner, OWNER_STATE_FAILED, 700ms));

  *other_frontend.status.add_silent_owners() = to_proto(owner);
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 100ms));
}

TEST_F(MembershipFailureTest, FrontendThatMissesSeveralDomainsIsOutUntilItReachesThem) {
  Frontend& frontend = start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(5, 5));
  const OwnerId owner = place_tunnel("node-0");
  *frontend.status.add_silent_owners() = to_proto(owner);
  *frontend.status.add_silent_owners() = to_proto(nodes["node-1"]->get_owner());
  loop.run_for(1100ms);
  ASSERT_EQ(state.frontends.get_entries().size(), 1U);
  EXPECT_EQ(state.frontends.get_entries().begin()->second.record.name(), "frontend-1");
  EXPECT_EQ(nodes["node-0"]->get_directive().frontends_size(), 2);
  const auto has_rejoined = [this] { return state.frontends.get_entries().size() == 2; };
  EXPECT_FALSE(loop.run_until(has_rejoined, 30s));
  EXPECT_TRUE(state.is_owner_active(owner));

  frontend.status.clear_silent_owners();
  EXPECT_TRUE(loop.run_until(has_rejoined, 300ms));
}

// The nodes hear the front end that is held down, so the dead one is not evicted for silence.
TEST_F(MembershipFailureTest, HeldDownFrontendReplacesTheLastMemberOfItsGroup) {
  Frontend& frontend = start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(5, 5));
  nodes["node-2"]->responsive_frontend_groups = {"default"};
  for (const char* name : {"node-0", "node-1"}) {
    *frontend.status.add_silent_owners() = to_proto(nodes[name]->get_owner());
  }
  loop.run_for(3s);
  ASSERT_EQ(state.frontends.get_entries().size(), 1U);

  frontends.erase("frontend-1");
  loop.run_for(1500ms);

  ASSERT_EQ(state.frontends.get_entries().size(), 1U);
  EXPECT_EQ(state.frontends.get_entries().begin()->second.record.name(), "frontend-0");
}

TEST_F(MembershipFailureTest, LossThatASiblingAlsoMeasuresDoesNotCountAgainstAFrontend) {
  Frontend& frontend = start_frontend("frontend-0");
  Frontend& sibling = start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(4, 4));
  const auto report_loss = [&](Frontend& reporter, const char* node_name, float loss_ratio) {
    proto::LinkLoss& link = *reporter.status.add_link_losses();
    *link.mutable_owner() = to_proto(nodes[node_name]->get_owner());
    link.set_loss_ratio(loss_ratio);
    link.set_is_lossy(true);
  };
  report_loss(frontend, "node-0", 0.3F);
  for (const char* name : {"node-1", "node-2", "node-3"}) report_loss(frontend, name, 0.06F);
  report_loss(sibling, "node-0", 0.3F);
  report_loss(sibling, "node-1", 0.05F);
  const auto is_evicted = [&] { return state.frontends.get_entries().size() < 2; };
  EXPECT_FALSE(loop.run_until(is_evicted, 3s));

  sibling.status.mutable_link_losses()->RemoveLast();

  ASSERT_TRUE(loop.run_until(is_evicted, 2s));
  EXPECT_EQ(state.frontends.get_entries().begin()->second.record.name(), "frontend-1");
}

TEST_F(MembershipFailureTest, FrontendsThatAreCutOffEvictNobodyEvenWhileTheyRecover) {
  start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(4, 4));
  const Revision revision = state.get_revision();
  for (const auto& [name, node] : nodes) report_from_frontends(node->get_owner());
  loop.run_for(5s);
  for (const auto& [name, frontend] : frontends) frontend->status.clear_silent_owners();
  report_from_frontends(nodes["node-0"]->get_owner());
  loop.run_for(150ms);
  for (const auto& [name, frontend] : frontends) frontend->status.clear_silent_owners();
  loop.run_for(5s);
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(MembershipFailureTest, EvictsNodeThatOneFrontendPersistentlyCannotReach) {
  Frontend& frontend = start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId owner = place_tunnel("node-0");
  for (int count = 0; count < 3; ++count) {
    frontend.status.clear_silent_owners();
    loop.run_for(100ms);
    *frontend.status.add_silent_owners() = to_proto(owner);
    ASSERT_FALSE(wait_for_state(owner, OWNER_STATE_FAILED, 800ms));
  }
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 300ms));
}

TEST_F(MembershipFailureTest, KeepsSilentMembersWhileTheyMayBeReconnecting) {
  start_frontend("frontend-0");
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId owner = place_tunnel("node-0");
  control_network.set_reconnecting(true);
  control_network.set_delivery_policy([](const Member& sender, const auto&...) {
    const bool is_lost = sender.name == "node-0" || sender.role == Role::frontend;
    return std::vector<Duration>(is_lost ? 0 : 1, 100us);
  });
  loop.run_for(4s);
  EXPECT_TRUE(state.is_owner_active(owner));
  EXPECT_EQ(state.frontends.get_entries().size(), 1U);

  control_network.set_reconnecting(false);
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 300ms));
  EXPECT_TRUE(state.frontends.get_entries().empty());
}

TEST_F(MembershipFailureTest, EvictsNodeThatLosesOnlyItsControlConnections) {
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId owner = place_tunnel("node-0");
  control_network.set_delivery_policy(
      [](const Member& sender, const Member& recipient, const auto&) {
        return std::vector<Duration>(sender.name == "node-0" || recipient.name == "node-0" ? 0 : 1,
                                     100us);
      });
  EXPECT_FALSE(wait_for_state(owner, OWNER_STATE_FAILED, 1s));
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 700ms));
}

TEST_F(MembershipFailureTest, NodeThatKeepsFailingProbesRejoinsWithBackoff) {
  start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(5, 5));
  std::set<OwnerId> reported_owners;
  for (const TimePoint end_time = loop.get_time() + 20s; loop.get_time() < end_time;) {
    const OwnerId owner = nodes["node-0"]->get_owner();
    if (state.is_owner_active(owner) && reported_owners.insert(owner).second) {
      report_from_frontends(owner);
    }
    loop.run_for(50ms);
  }
  EXPECT_EQ(reported_owners.size(), 4U);  // After hold-downs of 2.1, 4.2 and 8.4 s.
  EXPECT_TRUE(wait_until_stable(16s));
}

TEST_F(MembershipFailureTest, NodeThatFailedProbesStaysJoiningUntilEveryFrontendReachesIt) {
  Frontend& frontend = start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(5, 5));
  report_from_frontends(nodes["node-0"]->get_owner());
  loop.run_for(1700ms);
  const OwnerId owner = nodes["node-0"]->get_owner();
  *frontend.status.add_silent_owners() = to_proto(owner);
  EXPECT_FALSE(wait_for_state(owner, proto::OWNER_STATE_ACTIVE, 10s));

  frontend.status.clear_silent_owners();
  EXPECT_TRUE(wait_for_state(owner, proto::OWNER_STATE_ACTIVE, 200ms));
}

TEST_F(MembershipFailureTest, NodeThatWitnessesReportedReturnsOnlyOnceEveryFrontendHasHeardIt) {
  Frontend& frontend = start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(5, 5));
  const OwnerId former_owner = place_tunnel("node-0");
  frontend.hears_joining_owners = false;
  nodes["node-0"]->get_ledger().set_paused(true);
  ASSERT_TRUE(wait_for_state(former_owner, OWNER_STATE_SEALED, 500ms));
  nodes["node-0"]->get_ledger().set_paused(false);
  const auto has_rejoined = [&] { return state.is_owner_active(nodes["node-0"]->get_owner()); };
  EXPECT_FALSE(loop.run_until(has_rejoined, 3s));

  frontend.hears_joining_owners = true;

  EXPECT_TRUE(loop.run_until(has_rejoined, 200ms));
}

TEST_F(MembershipFailureTest, PacesEvictionOfManyDomainsButNotOfTheFirst) {
  start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(30, 10));
  std::vector<OwnerId> owners;
  for (const auto& [name, node] : nodes) {
    if (name.back() < '5') report_from_frontends(owners.emplace_back(node->get_owner()));
  }
  const auto count_evictions = [&] {
    return std::ranges::count_if(owners, [&](auto owner) { return !state.is_owner_active(owner); });
  };
  loop.run_for(100ms);
  EXPECT_EQ(count_evictions(), 6);
  loop.run_for(800ms);
  EXPECT_EQ(count_evictions(), 6);
  loop.run_for(200ms);
  EXPECT_EQ(count_evictions(), 15);
}

TEST_F(MembershipFailureTest, FrontendsThatReportAWholePoolEvictNobody) {
  start_frontend("frontend-0");
  start_frontend("frontend-1");
  ASSERT_TRUE(start_pool(30, 10));
  std::vector<OwnerId> owners;
  for (const auto& [name, node] : nodes)
    report_from_frontends(owners.emplace_back(node->get_owner()));
  loop.run_for(10s);
  for (const OwnerId& owner : owners) EXPECT_TRUE(state.is_owner_active(owner));
  EXPECT_EQ(state.frontends.get_entries().size(), 2U);
}

TEST_F(MembershipFailureTest, DomainThatReportsSeveralDomainsEvictsNoNode) {
  start_frontend("frontend-0", "edge-0");
  start_frontend("frontend-1", "edge-0");
  Frontend& other_frontend = start_frontend("frontend-2", "edge-1");
  ASSERT_TRUE(start_pool(4, 4));
  const std::array owners{place_tunnel("node-0"), nodes["node-1"]->get_owner()};
  for (const OwnerId& owner : owners) report_from_frontends(owner);
  other_frontend.status.clear_silent_owners();
  loop.run_for(5s);
  for (const OwnerId& owner : owners) EXPECT_TRUE(state.is_owner_active(owner));
}

TEST_F(MembershipFailureTest, IsolatedSchedulerRemovesNoMember) {
  start_frontend("local-frontend", controller.transport->get_local_member().failure_domain);
  start_frontend("frontend");
  ASSERT_TRUE(start_pool(4, 4));
  const Revision revision = state.get_revision();
  control_network.set_delivery_policy([](const auto&...) { return std::vector<Duration>(); });
  loop.run_for(30s);
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(MembershipFailureTest, ReplacesWitnessThatOnlyItsOwnerCannotReach) {
  ASSERT_TRUE(start_pool(6, 6));
  const std::string witness = get_witness_names("node-0").front();
  const OwnerId owner = nodes["node-0"]->get_owner();
  const Endpoint source = nodes["node-0"]->get_ledger().get_address().endpoint;
  const Endpoint destination = nodes[witness]->get_ledger().get_address().endpoint;
  data_network.set_delivery_policy([=](const ReceivedDatagram& datagram) {
    const bool is_lost = datagram.source == source && datagram.destination == destination;
    return std::vector<Duration>(is_lost ? 0 : 1, 50us);
  });
  loop.run_for(500ms);
  EXPECT_TRUE(state.is_owner_active(owner));
  EXPECT_THAT(get_witness_names("node-0"),
              testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(witness))));

  const Revision revision = state.get_revision();
  loop.run_for(30s);
  EXPECT_LE(state.get_revision(), revision + 6);
}

class ControlOutageTest : public MembershipFailureTest {
 protected:
  void set_scheduler_reachable(bool is_reachable) {
    control_network.set_delivery_policy([is_reachable](const auto&...) {
      return std::vector<Duration>(is_reachable ? 1 : 0, 100us);
    });
  }

  // Ends the process of one of node-0's witnesses, a stored one if any is left.
  void kill_witness() {
    std::vector<std::string> names = get_witness_names("node-0");
    for (const auto& witness : nodes["node-0"]->get_witness_set().witnesses())
      names.push_back(witness.name());
    nodes.erase(
        *std::ranges::find_if(names, [&](const auto& name) { return nodes.contains(name); }));
  }

  bool has_running_witnesses() {
    const auto& witnesses = nodes["node-0"]->get_witness_set().witnesses();
    return witnesses.size() >= 2 && std::ranges::all_of(witnesses, [&](const auto& witness) {
             return nodes.contains(witness.name());
           });
  }
};

TEST_F(ControlOutageTest, OwnerReplacesEveryStoredWitnessAndItsLedgerIsFoundAfterItsDeath) {
  ASSERT_TRUE(start_pool(9, 9));
  const OwnerId owner = place_tunnel("node-0", 2);
  loop.run_for(1s);
  set_scheduler_reachable(false);
  for (int count = 0; count < 3; ++count) {
    kill_witness();
    ASSERT_TRUE(loop.run_until([this] { return has_running_witnesses(); }, 1s));
    ASSERT_EQ(nodes["node-0"]->get_owner(), owner);
  }
  nodes.erase("node-0");
  loop.run_for(1s);

  set_scheduler_reachable(true);
  start_scheduler();

  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 3s));
  EXPECT_THAT(get_sealed_marks(owner), ElementsAre(1, 2));
}

TEST_F(ControlOutageTest, OwnerLeavesADeadDomainQuicklyAndReturnsToIt) {
  ASSERT_TRUE(start_pool(30, 3));
  place_tunnel("node-0");
  loop.run_for(1s);
  set_scheduler_reachable(false);
  const auto set_domain_paused = [this](bool is_paused) {
    for (int index = 1; index < 30; index += 3)
      nodes[fmt::format("node-{}", index)]->get_ledger().set_paused(is_paused);
  };
  const auto has_witness_in_domain = [this] {
    return std::ranges::any_of(
        nodes["node-0"]->get_witness_set().witnesses(), [&](const auto& witness) {
          return get_record(witness.name()).node().failure_domain() == "rack-1";
        });
  };

  set_domain_paused(true);
  ASSERT_TRUE(loop.run_until([&] { return !has_witness_in_domain(); }, 700ms));
  EXPECT_EQ(nodes["node-0"]->get_witness_set().witnesses_size(), 3);

  set_domain_paused(false);
  EXPECT_TRUE(loop.run_until(has_witness_in_domain, 4s));
}

TEST_F(MembershipFailureTest, SuccessorThatFirstHearsACutOffNodeLeavesItItsWitnesses) {
  ASSERT_TRUE(start_pool(3, 3));
  const OwnerId owner = place_tunnel("node-0");
  const Endpoint endpoint = nodes["node-0"]->get_ledger().get_address().endpoint;
  data_network.set_delivery_policy([=](const ReceivedDatagram& datagram) {
    const bool is_lost = datagram.source == endpoint || datagram.destination == endpoint;
    return std::vector<Duration>(is_lost ? 0 : 1, 50us);
  });
  std::set<std::string> unheard_names{"node-0", "node-1", "node-2"};
  control_network.set_delivery_policy([&](const Member& sender, const auto&...) {
    return std::vector<Duration>(unheard_names.contains(sender.name) ? 0 : 1, 100us);
  });
  loop.run_for(400ms);

  start_scheduler();
  unheard_names.erase("node-0");
  loop.run_for(400ms);
  unheard_names.clear();

  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 2s));
  EXPECT_THAT(get_sealed_marks(owner), ElementsAre(1));
}

TEST_F(MembershipFailureTest, RestartOfEveryNodeLosesLedgersWithoutTimeout) {
  ASSERT_TRUE(start_pool(6, 6));
  const OwnerId owner = place_tunnel("node-0");
  nodes.clear();
  start_scheduler();
  ASSERT_TRUE(start_pool(6, 6));
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_LOST, 0s));
}

TEST_F(MembershipFailureTest, RestartWithoutFormerWitnessesLosesLedgerAfterShortTimeout) {
  ASSERT_TRUE(start_pool(6, 6));
  const OwnerId owner = place_tunnel("node-0");
  nodes.clear();
  start_scheduler();
  Frontend& frontend = start_frontend("restarted-frontend");
  for (const auto& [former_owner, entry] : state.nodes.get_entries()) {
    *frontend.status.add_silent_owners() = to_proto(former_owner);
  }
  start_node("node-0");
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_FAILED, 1s));
  EXPECT_FALSE(wait_for_state(owner, OWNER_STATE_LOST, 500ms));
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_LOST, 500ms));
}

TEST_F(MembershipFailureTest, LedgerIsLostOnceItsWitnessesAreSilent) {
  ASSERT_TRUE(start_pool(8, 8));
  const OwnerId owner = place_tunnel("node-0");
  const std::vector<std::string> witnesses = get_witness_names("node-0");
  for (const std::string& name : {std::string("node-0"), witnesses[0], witnesses[1]}) {
    nodes.erase(name);
  }
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_FAILED, 2s));
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_LOST, 1s));
}

TEST_F(MembershipFailureTest, SealedLedgerIsLostWithItsWitnessesAlsoUnderANewScheduler) {
  ASSERT_TRUE(start_pool(8, 8));
  const OwnerId owner = place_tunnel("node-0");
  const std::vector<std::string> witnesses = get_witness_names("node-0");
  nodes.erase("node-0");
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 1s));
  start_scheduler();

  nodes.erase(witnesses[0]);
  EXPECT_FALSE(wait_for_state(owner, OWNER_STATE_LOST, 3s));
  nodes.erase(witnesses[1]);
  EXPECT_TRUE(wait_for_state(owner, OWNER_STATE_LOST, 1s));
}

TEST_F(MembershipFailureTest, NewSchedulerFinishesTheSeal) {
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId owner = place_tunnel("node-0", 2);
  nodes.erase("node-0");
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_FAILED, 1s));

  start_scheduler();
  ASSERT_TRUE(wait_for_state(owner, OWNER_STATE_SEALED, 100ms));
  EXPECT_THAT(get_sealed_marks(owner), ElementsAre(1, 2));
}

// One node fails at a time, while messages are lost, store calls time out and schedulers change.
void run_random_failures(std::uint64_t seed) {
  std::mt19937_64 engine(seed);
  MembershipCluster cluster;
  const std::size_t node_count = 2 + seed % 7;
  ASSERT_TRUE(cluster.start_pool(node_count, node_count));
  cluster.control_network.set_delivery_policy([&](const auto&...) {
    std::vector<Duration> delays(engine() % 20 == 0 ? 0 : 1 + engine() % 2);
    for (Duration& delay : delays) delay = 1ms * (engine() % (engine() % 20 == 0 ? 3000 : 10));
    return delays;
  });
  cluster.controller.store.set_call_policy([&]() -> MemoryStoreClient::CallBehavior {
    if (engine() % 5 != 0) return {};
    return {1ms * (engine() % 200), engine() % 2 == 0, 50ms};
  });
  for (int failure_index = 0; failure_index < 5; ++failure_index) {
    const std::size_t index = engine() % node_count;
    const std::string name = fmt::format("node-{}", index);
    const OwnerId owner = cluster.place_tunnel(name, 2);
    cluster.nodes[name]->get_ledger().set_paused(true);
    cluster.loop.run_for(1ms * (engine() % 500));
    if (engine() % 2 == 0) cluster.start_scheduler();
    if (engine() % 2 == 0) cluster.start_node(name, fmt::format("rack-{}", index));

    ASSERT_TRUE(cluster.wait_for_state(owner, OWNER_STATE_SEALED, 2s));
    ASSERT_THAT(cluster.get_sealed_marks(owner), ElementsAre(1, 2));
    cluster.nodes[name]->get_ledger().set_paused(false);
    cluster.loop.run_for(2s);
    ASSERT_TRUE(cluster.wait_until_stable());
  }
}

TEST(MembershipPropertyTest, EverySingleFailureIsSealedDespiteControlPlaneFaults) {
  std::vector<std::uint64_t> seeds(40);
  std::iota(seeds.begin(), seeds.end(), 1);
  seeds.insert(seeds.end(), {91, 182});  // Pools of two, in which the only witness must suffice.
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    run_random_failures(seed);
  }
}

}  // namespace
}  // namespace ipsecgw
