#include "data_plane/steering/vni_history.h"

#include <gmock/gmock.h>

#include <string>

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Applies a complete table with one network and tunnel, and returns whether they keep their uid.
bool is_network_admitted(VniHistory& history, const std::string& tenant, NetworkUid uid,
                         bool is_suspended = false) {
  proto::SteeringUpdate update;
  update.set_is_complete(true);
  proto::NetworkRecord& network = *update.add_networks();
  network.set_vni(100);
  network.set_tenant(tenant);
  network.set_uid(uid);
  network.set_is_suspended(is_suspended);
  proto::SteeringTunnel& tunnel = *update.add_tunnels();
  tunnel.set_vni(100);
  tunnel.set_network_uid(uid);
  history.filter_update(update);
  EXPECT_EQ(tunnel.network_uid(), network.uid());
  return network.uid() == uid;
}

// Applies the first and only update of a stream, which names no network.
void apply_empty_table(VniHistory& history) {
  proto::SteeringUpdate update;
  update.set_sequence_number(1);
  update.set_is_complete(true);
  history.filter_update(update);
}

void remove_test_network(VniHistory& history) {
  proto::SteeringUpdate update;
  update.set_is_complete(true);
  update.add_removed_vnis(100);
  history.filter_update(update);
}

std::string make_state_after_handover() {
  VniHistory history;
  EXPECT_TRUE(is_network_admitted(history, "first", 1));
  EXPECT_TRUE(is_network_admitted(history, "second", 2));
  return history.export_state();
}

TEST(VniHistoryTest, BlocksAnEarlierTenantUntilItsSuspensionEnds) {
  VniHistory history(make_state_after_handover());
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
  EXPECT_THAT(history.get_contested_networks(), ElementsAre(Pair(100, 1)));

  EXPECT_FALSE(is_network_admitted(history, "first", 1, /*is_suspended=*/true));
  EXPECT_THAT(history.get_contested_networks(), IsEmpty());
  EXPECT_TRUE(is_network_admitted(history, "first", 1));
}

TEST(VniHistoryTest, ContestsANetworkOfAnotherGroup) {
  VniHistory history(make_state_after_handover());
  apply_empty_table(history);
  proto::SteeringUpdate update;
  update.add_removed_vnis(100);
  proto::NetworkRecord& network = *update.add_other_group_networks();
  network.set_vni(100);
  network.set_tenant("first");
  network.set_uid(1);

  history.filter_update(update);

  EXPECT_THAT(history.get_contested_networks(), ElementsAre(Pair(100, 1)));
}

TEST(VniHistoryTest, AdmitsANetworkOfTheLastTenant) {
  VniHistory unchanged(make_state_after_handover());
  EXPECT_TRUE(is_network_admitted(unchanged, "second", 2));

  VniHistory history(make_state_after_handover());
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
  EXPECT_TRUE(is_network_admitted(history, "second", 3));
  EXPECT_THAT(history.get_contested_networks(), IsEmpty());
}

TEST(VniHistoryTest, BlocksANewNetworkOnTheVniOfALostOneUntilItsSuspensionEnds) {
  VniHistory history(make_state_after_handover());
  apply_empty_table(history);
  EXPECT_FALSE(is_network_admitted(history, "third", 3));
  EXPECT_THAT(history.get_contested_networks(), ElementsAre(Pair(100, 3)));
  EXPECT_FALSE(is_network_admitted(history, "third", 3, /*is_suspended=*/true));

  // Neither a replacement nor a deletion of the suspended network confirms the reuse.
  EXPECT_FALSE(is_network_admitted(history, "third", 4));
  remove_test_network(history);
  EXPECT_FALSE(is_network_admitted(history, "third", 5));
  EXPECT_FALSE(is_network_admitted(history, "third", 5, /*is_suspended=*/true));
  EXPECT_TRUE(is_network_admitted(history, "third", 5));

  remove_test_network(history);
  EXPECT_TRUE(is_network_admitted(history, "fourth", 6));
}

TEST(VniHistoryTest, RemembersALostNetworkAcrossGenerations) {
  VniHistory earlier_history(make_state_after_handover());
  apply_empty_table(earlier_history);
  VniHistory history(earlier_history.export_state());
  apply_empty_table(history);
  EXPECT_FALSE(is_network_admitted(history, "third", 3));
}

TEST(VniHistoryTest, AdmitsReuseAfterTheDeletionOfANetworkThatSurvivedTheRollback) {
  for (const bool is_suspended : {false, true}) {
    VniHistory history(make_state_after_handover());
    EXPECT_EQ(is_network_admitted(history, "second", 2, is_suspended), !is_suspended);
    remove_test_network(history);
    EXPECT_TRUE(is_network_admitted(history, "third", 3));
  }
}

TEST(VniHistoryTest, AdmitsReuseAfterADeletionBeforeTheRollback) {
  for (const auto delete_network : {remove_test_network, apply_empty_table}) {
    VniHistory earlier_history;
    EXPECT_TRUE(is_network_admitted(earlier_history, "first", 1));
    delete_network(earlier_history);
    VniHistory history(earlier_history.export_state());
    apply_empty_table(history);
    EXPECT_TRUE(is_network_admitted(history, "second", 2));
  }
}

TEST(VniHistoryTest, OutlastsTheEmptyStoreBeforeARestore) {
  VniHistory empty_generation(make_state_after_handover());
  proto::SteeringUpdate update;
  update.set_is_complete(true);
  empty_generation.filter_update(update);

  VniHistory history(empty_generation.export_state());
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
}

// What a front end's first table after its start has under VNI 100.
struct FirstTable {
  std::uint64_t tenant_uid = 0;  // Zero omits the network.
  NetworkUid network_uid = 0;
  Revision create_revision = 0;
  std::uint64_t cluster_generation = 1;
  bool may_have_lost_writes = false;
  bool is_suspended = false;
};

// Every tenant has the same name.
bool apply_first_table(VniHistory& history, const FirstTable& table) {
  proto::SteeringUpdate update;
  update.set_sequence_number(1);
  update.set_is_complete(true);
  update.set_revision(table.create_revision + 1);
  update.set_cluster_generation(table.cluster_generation);
  update.set_may_have_lost_writes(table.may_have_lost_writes);
  if (table.tenant_uid != 0) {
    proto::NetworkRecord& network = *update.add_networks();
    network.set_vni(100);
    network.set_tenant("acme");
    network.set_uid(table.network_uid);
    proto::NetworkOrigin& origin = (*update.mutable_network_origins())[100];
    origin.set_tenant_uid(table.tenant_uid);
    origin.set_create_revision(table.create_revision);
    network.set_is_suspended(table.is_suspended);
  }
  history.filter_update(update);
  return !update.networks().empty() && update.networks(0).uid() != 0;
}

constexpr FirstTable earlier_table{.tenant_uid = 1, .network_uid = 11, .create_revision = 10};
constexpr FirstTable saved_table{.tenant_uid = 2, .network_uid = 12, .create_revision = 20};
constexpr FirstTable later_table{.tenant_uid = 3, .network_uid = 13, .create_revision = 30};

std::string export_saved_table() {
  VniHistory history;
  EXPECT_TRUE(apply_first_table(history, saved_table));
  return history.export_state();
}

bool is_admitted_after_restart(const FirstTable& table) {
  VniHistory history = *VniHistory::parse_stored_state(export_saved_table());
  return apply_first_table(history, table);
}

TEST(VniHistoryTest, BlocksAnEarlierTenantOfTheSameName) {
  VniHistory history(export_saved_table());
  EXPECT_FALSE(apply_first_table(history, earlier_table));
}

TEST(VniHistoryTest, AdmitsANetworkWhoseTenantRecordWasRepaired) {
  EXPECT_TRUE(is_admitted_after_restart({.tenant_uid = 9, .network_uid = 12}));
}

TEST(VniHistoryTest, StoredStateBlocksAnEarlierTenantButNotALaterOne) {
  EXPECT_FALSE(is_admitted_after_restart(earlier_table));
  EXPECT_TRUE(is_admitted_after_restart(saved_table));
  FirstTable table = later_table;
  EXPECT_TRUE(is_admitted_after_restart(table));
  table.may_have_lost_writes = true;
  EXPECT_TRUE(is_admitted_after_restart(table));
}

// `cluster forget` lets the store drop its indication of lost writes.
TEST(VniHistoryTest, StoredStateOfAnotherGenerationBlocksEveryOtherTenant) {
  for (FirstTable table : {earlier_table, later_table}) {
    table.cluster_generation = 2;
    EXPECT_FALSE(is_admitted_after_restart(table));
    table.may_have_lost_writes = true;
    EXPECT_FALSE(is_admitted_after_restart(table));
  }
}

TEST(VniHistoryTest, StoredStateCountsAnAbsentNetworkAsLostOnlyAfterLostWrites) {
  for (const bool may_have_lost_writes : {false, true}) {
    VniHistory history = *VniHistory::parse_stored_state(export_saved_table());
    apply_first_table(history, {.may_have_lost_writes = may_have_lost_writes});
    history = *VniHistory::parse_stored_state(history.export_state());
    EXPECT_EQ(apply_first_table(history, later_table), !may_have_lost_writes);
  }
}

TEST(VniHistoryTest, StoredStateOutlastsAnEmptyStoreOnlyIfARestoreFollows) {
  VniHistory history = *VniHistory::parse_stored_state(export_saved_table());
  apply_first_table(history, {.cluster_generation = 2});

  VniHistory restored_history(history.export_state());
  apply_first_table(restored_history, {.cluster_generation = 3});
  FirstTable table = later_table;
  table.cluster_generation = 3;
  EXPECT_FALSE(apply_first_table(restored_history, table));

  table.cluster_generation = 2;
  EXPECT_TRUE(apply_first_table(history, table));
}

TEST(VniHistoryTest, SuspensionCanEndWhileTheFrontendIsStopped) {
  VniHistory suspending_history = *VniHistory::parse_stored_state(export_saved_table());
  FirstTable table = earlier_table;
  table.is_suspended = true;
  EXPECT_FALSE(apply_first_table(suspending_history, table));
  table.is_suspended = false;

  for (const bool may_have_lost_writes : {false, true}) {
    VniHistory history = *VniHistory::parse_stored_state(suspending_history.export_state());
    table.may_have_lost_writes = may_have_lost_writes;
    EXPECT_EQ(apply_first_table(history, table), !may_have_lost_writes);
  }
}

}  // namespace
}  // namespace ipsecgw
