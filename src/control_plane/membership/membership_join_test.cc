// Joining, witness selection, drains and front ends.
#include <gmock/gmock.h>

#include <set>

#include "control_plane/membership/node_records.h"
#include "control_plane/membership/witness_reports.h"
#include "control_plane/scheduler/testing/membership_cluster.h"

namespace ipsecgw {
namespace {

class MembershipJoinTest : public testing::Test, public MembershipCluster {
 protected:
  std::size_t get_max_ledger_count() const {
    std::map<std::string, std::size_t> counts;
    std::size_t max_count = 0;
    for (const auto& [name, node] : nodes) {
      for (const std::string& witness : get_witness_names(name)) {
        max_count = std::max(max_count, ++counts[witness]);
      }
    }
    return max_count;
  }
};

TEST(MembershipPoolTest, SpreadsWitnessesOverAvailableDomains) {
  struct Case {
    std::size_t node_count, domain_count, expected_witness_count, expected_domain_count;
  };
  for (const Case& pool :
       {Case{1, 1, 0, 1}, Case{2, 2, 1, 2}, Case{3, 3, 2, 3}, Case{4, 4, 3, 4}, Case{5, 1, 3, 1},
        Case{8, 2, 3, 2}, Case{9, 3, 2, 3}, Case{30, 6, 3, 4}}) {
    SCOPED_TRACE(fmt::format("{} nodes in {} domains", pool.node_count, pool.domain_count));
    MembershipCluster cluster;
    ASSERT_TRUE(cluster.start_pool(pool.node_count, pool.domain_count));
    for (const auto& [name, node] : cluster.nodes) {
      std::set<std::string> names{name};
      std::set<std::string> domains;
      for (const std::string& witness : cluster.get_witness_names(name)) {
        EXPECT_TRUE(names.insert(witness).second) << name << " has " << witness << " twice";
      }
      for (const auto& member : names)
        domains.insert(cluster.get_record(member).node().failure_domain());
      EXPECT_EQ(names.size(), pool.expected_witness_count + 1);
      EXPECT_EQ(domains.size(), pool.expected_domain_count);
      EXPECT_TRUE(node->get_ledger().get_replicator().has_quorum());
    }
  }
}

TEST_F(MembershipJoinTest, LargePoolStartsWithFewWrites) {
  constexpr std::size_t node_count = 400;
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(fmt::format("node-{}", index), fmt::format("rack-{}", index % 20));
    if (index % 10 == 0) loop.run_for(5ms);
  }
  ASSERT_TRUE(wait_until_stable(50ms));
  // Each node needs three writes: its admission, a proposal and the proposal's adoption.
  EXPECT_LT(state.get_revision(), 3 * node_count + 20);
  EXPECT_LE(get_max_ledger_count(), 6);
}

TEST_F(MembershipJoinTest, RebalancesWitnessesAfterDomainsJoinOneByOne) {
  for (std::size_t index = 0; index < 30; ++index) {
    start_node(fmt::format("node-{}", index), fmt::format("rack-{}", index / 6));
    loop.run_for(20ms);
  }
  ASSERT_GT(get_max_ledger_count(), 6);
  loop.run_for(7s);
  EXPECT_LE(get_max_ledger_count(), 4);
}

TEST_F(MembershipJoinTest, NodesComeToWitnessEachOther) {
  for (std::size_t index = 0; index < 16; ++index) {
    start_node(fmt::format("node-{}", index), fmt::format("rack-{}", index % 8));
    loop.run_for(50ms);
  }
  loop.run_for(10s);
  std::set<std::pair<std::string, std::string>> pairs;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    for (const proto::Witness& witness : entry.record.witness_set().witnesses()) {
      pairs.emplace(std::minmax(entry.record.node().name(), witness.name()));
    }
  }
  EXPECT_GE(pairs.size(), 24);
  EXPECT_LE(pairs.size(), 26);
}

TEST_F(MembershipJoinTest, StablePoolWritesNothingAndNeedsNoDirectives) {
  start_frontend("frontend");
  ASSERT_TRUE(start_pool(9, 5));
  loop.run_for(10s);
  const Revision revision = state.get_revision();
  control_network.set_delivery_policy([](const auto&, const auto&, const auto& message) {
    EXPECT_FALSE(message.has_node_directive());
    return std::vector<Duration>{100us};
  });
  loop.run_for(10s);
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(MembershipJoinTest, OnlyNodeOfFourthDomainDoesNotWitnessWholePool) {
  ASSERT_TRUE(start_pool(45, 3));
  start_node("single");
  loop.run_for(1s);
  EXPECT_EQ(get_max_ledger_count(), 12);
}

TEST_F(MembershipJoinTest, NodeIsNoMemberWhileTheAutoscalerStopsIt) {
  ASSERT_TRUE(start_pool(6, 6));
  proto::NodeSettingsRecord settings;
  settings.set_scaling_phase(proto::SCALING_PHASE_STOPPING);
  Transaction stop;
  state.node_settings.add_put(stop, "node-0", settings);
  store.apply_transaction(stop);

  loop.run_for(5s);
  EXPECT_EQ(state.nodes.get_entries().size(), 5);

  Transaction completion;
  state.node_settings.add_delete(completion, "node-0");
  store.apply_transaction(completion);
  start_node("node-0");
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(MembershipJoinTest, LastStatusOfAStoppedNodeAdmitsNoOwner) {
  ASSERT_TRUE(start_pool(6, 6));
  proto::NodeSettingsRecord settings;
  settings.set_scaling_phase(proto::SCALING_PHASE_STOPPING);
  Transaction stop;
  state.node_settings.add_put(stop, "node-0", settings);
  store.apply_transaction(stop);
  loop.run_for(5s);

  nodes.erase("node-0");
  Transaction completion;
  state.node_settings.add_delete(completion, "node-0");
  store.apply_transaction(completion);
  loop.run_for(100ms);

  EXPECT_EQ(state.nodes.get_entries().size(), 5);
}

TEST_F(MembershipJoinTest, DrainReplacesWitnessAndFreesLedgers) {
  ASSERT_TRUE(start_pool(8, 8));
  const OwnerId owner = place_tunnel("node-0", 3);
  const std::vector<std::string> drained_names = get_witness_names("node-0");
  for (const std::string& name : drained_names) {
    EXPECT_TRUE(is_in_any_witness_set(state, name));
    drain_node(name);
  }
  loop.run_for(20ms);
  for (const std::string& name : drained_names) EXPECT_FALSE(is_in_any_witness_set(state, name));

  loop.run_for(1s);
  for (const std::string& name : drained_names) {
    EXPECT_EQ(nodes[name]->get_ledger().get_witness().get_entry_count(), 0);
    nodes.erase(name);
  }
  nodes.erase("node-0");
  ASSERT_TRUE(wait_for_state(owner, proto::OWNER_STATE_SEALED, 3s));
  EXPECT_THAT(get_sealed_marks(owner), testing::ElementsAre(1, 2, 3));
}

TEST_F(MembershipJoinTest, LargeDrainChangesFewWitnessSetsAtOnce) {
  ASSERT_TRUE(start_pool(40, 40));
  std::ptrdiff_t max_proposal_count = 0;
  const Subscription subscription = state.nodes.add_listener([&](const auto&...) {
    const auto is_changing = [](const auto& entry) { return has_proposal(entry.second.record); };
    max_proposal_count =
        std::max(max_proposal_count, std::ranges::count_if(state.nodes.get_entries(), is_changing));
  });
  for (int index = 0; index < 20; ++index) drain_node(fmt::format("node-{}", index));

  loop.run_for(200ms);

  EXPECT_EQ(max_proposal_count, 12);
  for (int index = 0; index < 20; ++index) {
    EXPECT_FALSE(is_in_any_witness_set(state, fmt::format("node-{}", index)));
  }
}

TEST_F(MembershipJoinTest, StaleStatusesNeitherRestoreOwnerNorEvictItsSuccessor) {
  control_network.set_delivery_policy([](const auto&...) {
    return std::vector<Duration>{100us, 5s, 10s};
  });
  ASSERT_TRUE(start_pool(4, 4));
  const OwnerId successor = start_node("node-0", "rack-0").get_owner();
  ASSERT_TRUE(wait_until_stable());
  loop.run_for(1s);
  const Revision revision = state.get_revision();

  loop.run_for(7s);
  start_scheduler();
  loop.run_for(5s);
  EXPECT_EQ(state.get_revision(), revision + 1);
  EXPECT_TRUE(state.is_owner_active(successor));
}

TEST_F(MembershipJoinTest, LateCopyOfAdmissionDoesNotRecreateDeletedOwner) {
  ASSERT_TRUE(start_pool(4, 4));
  std::optional<Transaction> admission;
  controller.store.set_commit_observer([&](const Transaction& transaction) {
    if (!admission && !transaction.writes.empty()) admission = transaction;
  });
  const OwnerId owner = start_node("node-4").get_owner();
  ASSERT_TRUE(wait_until_stable());
  ASSERT_EQ(admission.value().writes.back().key, state.nodes.get_condition(owner).key);

  start_node("node-4");
  ASSERT_TRUE(loop.run_until([&] { return state.nodes.find_record(owner) == nullptr; }, 2s));

  EXPECT_FALSE(store.apply_transaction(*admission));
}

TEST_F(MembershipJoinTest, NewerOfTwoProcessesKeepsTheirName) {
  ASSERT_TRUE(start_pool(4, 4));
  const auto older = std::move(nodes["node-0"]);
  const OwnerId newer_owner = start_node("node-0", "rack-0").get_owner();
  loop.run_for(5s);
  EXPECT_TRUE(state.is_owner_active(newer_owner));
  EXPECT_EQ(state.nodes.find_record(older->get_owner()), nullptr);
}

TEST_F(MembershipJoinTest, ResumedProcessDoesNotTakeTheNameOfItsReplacement) {
  ASSERT_TRUE(start_pool(4, 4));
  const auto older = std::move(nodes["node-0"]);
  older->get_ledger().set_paused(true);
  const OwnerId newer_owner = start_node("node-0", "rack-0").get_owner();
  loop.run_for(40s);

  older->get_ledger().set_paused(false);
  loop.run_for(5s);
  EXPECT_TRUE(state.is_owner_active(newer_owner));
  start_scheduler();
  loop.run_for(5s);
  EXPECT_TRUE(state.is_owner_active(newer_owner));

  nodes.erase("node-0");
  loop.run_for(5s);
  EXPECT_TRUE(state.is_owner_active(older->get_owner()));
}

TEST_F(MembershipJoinTest, LastFrontendsStayWithoutControlRpcWhileNodesReachThem) {
  ASSERT_TRUE(start_pool(3, 3));
  for (const char* name : {"frontend-0", "frontend-1"}) start_frontend(name);
  nodes["node-0"]->responsive_frontend_groups = {"default"};
  loop.run_for(1s);

  frontends.clear();
  loop.run_for(10s);
  EXPECT_EQ(state.frontends.get_entries().size(), 2U);

  nodes["node-0"]->responsive_frontend_groups.clear();
  loop.run_for(1s);
  EXPECT_THAT(state.frontends.get_entries(), testing::IsEmpty());
}

class SilentGroupTest : public MembershipJoinTest {
 protected:
  SilentGroupTest() {
    EXPECT_TRUE(start_pool(3, 3));
    for (const char* name : {"frontend-0", "frontend-1", "frontend-2"}) start_frontend(name);
    nodes["node-0"]->responsive_frontend_groups = {"default"};
    loop.run_for(1s);
  }

  std::size_t count_frontends_after(Duration duration, const std::set<std::string>& silent_names) {
    control_network.set_delivery_policy([silent_names](const Member& sender, const auto&...) {
      return std::vector<Duration>(silent_names.contains(sender.name) ? 0 : 1, 100us);
    });
    loop.run_for(duration);
    return state.frontends.get_entries().size();
  }
};

TEST_F(SilentGroupTest, FrontendIsEvictedOnlyWhileASiblingIsConnected) {
  ASSERT_EQ(count_frontends_after(40s, {"frontend-0", "frontend-1", "frontend-2"}), 3U);
  start_scheduler();
  ASSERT_EQ(count_frontends_after(2s, {"frontend-0", "frontend-1", "frontend-2"}), 3U);

  EXPECT_EQ(count_frontends_after(1s, {"frontend-2"}), 2U);
  EXPECT_EQ(count_frontends_after(1s, {}), 3U);
}

class CutOffGroupTest : public MembershipJoinTest {
 protected:
  // Both front ends report every node, and then only frontend-1 does.
  CutOffGroupTest() {
    EXPECT_TRUE(start_pool(3, 3));
    for (const char* name : {"frontend-0", "frontend-1"}) start_frontend(name);
    loop.run_for(1s);
    for (const auto& [owner, entry] : state.nodes.get_entries()) report_from_frontends(owner);
    loop.run_for(3s);
    EXPECT_EQ(state.frontends.get_entries().size(), 2U);
    frontends["frontend-0"]->status.clear_silent_owners();
  }
};

TEST_F(CutOffGroupTest, SlowerFrontendHasTimeToWithdrawItsReports) {
  const IncarnationId slower =
      to_incarnation_id(frontends["frontend-1"]->status.frontend().incarnation());
  const Revision join_revision = state.frontends.find_entry(slower)->create_revision;
  loop.run_for(600ms);
  frontends["frontend-1"]->status.clear_silent_owners();
  loop.run_for(5s);

  ASSERT_NE(state.frontends.find_entry(slower), nullptr);
  EXPECT_EQ(state.frontends.find_entry(slower)->create_revision, join_revision);
}

TEST_F(CutOffGroupTest, FrontendThatStaysCutOffIsEvicted) {
  loop.run_for(1200ms);
  EXPECT_EQ(state.frontends.get_entries().size(), 1U);
}

TEST_F(MembershipJoinTest, StoringTheNewSetOfASilentOwnerClearsItsProposal) {
  ASSERT_TRUE(start_pool(3, 3));
  const OwnerId owner = index_live_owners(state).at("node-0");
  proto::NodeRecord stored = get_record("node-0");
  proto::WitnessSet new_set = stored.witness_set();
  new_set.set_generation(new_set.generation() + 1);
  new_set.mutable_witnesses()->RemoveLast();
  *stored.mutable_proposed_witness_set() = new_set;

  // Only a witness reports that the owner has completed the proposal.
  proto::NodeStatus status;
  proto::LedgerLocation& location = *status.add_ledger_locations();
  *location.mutable_owner() = to_proto(owner);
  *location.add_sets() = new_set;
  MemberReports witness_statuses(*start_frontend("frontend").transport, 300ms, TimePoint());
  witness_statuses.nodes.record_status(get_incarnation(get_record("node-1")), status);

  const proto::NodeRecord updated =
      WitnessReports(witness_statuses).update_record(owner, stored).value_or(stored);
  EXPECT_EQ(updated.witness_set().generation(), new_set.generation());
  EXPECT_FALSE(has_proposal(updated));
}

TEST_F(MembershipJoinTest, FrontendIsRemovedWhileSilentAndRejoins) {
  ASSERT_TRUE(start_pool(1, 1));
  start_frontend("frontend");
  const auto wait_for_frontend_count = [this](int count) {
    return loop.run_until(
        [&] { return nodes["node-0"]->get_directive().frontends_size() == count; }, 700ms);
  };
  ASSERT_TRUE(wait_for_frontend_count(1));
  bool is_partitioned = true;
  control_network.set_delivery_policy([&](const Member& sender, const auto&...) {
    return std::vector<Duration>(is_partitioned && sender.role == Role::frontend ? 0 : 1, 100us);
  });
  EXPECT_TRUE(wait_for_frontend_count(0));
  EXPECT_NE(state.frontend_groups.find_record("default"), nullptr);
  is_partitioned = false;
  EXPECT_TRUE(wait_for_frontend_count(1));
}

TEST_F(MembershipJoinTest, RestartedFrontendReplacesItsPredecessorEarly) {
  start_frontend("frontend");
  loop.run_for(1s);
  const Member successor = start_frontend("frontend").transport->get_local_member();
  loop.run_for(300ms);
  EXPECT_THAT(state.frontends.get_entries(),
              testing::ElementsAre(testing::Key(successor.incarnation)));
}

}  // namespace
}  // namespace ipsecgw
