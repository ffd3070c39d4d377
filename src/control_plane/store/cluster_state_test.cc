#include "control_plane/store/cluster_state.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

StoreEvent make_tunnel_event(TunnelIndex index, const std::string& name) {
  proto::TunnelRecord tunnel;
  tunnel.set_index(index);
  tunnel.set_tenant("acme");
  tunnel.set_name(name);
  const std::string key = fmt::format("ipsecgw/tunnels/{}", index);
  return {key, encode_record(key, tunnel)};
}

TEST(ClusterStateTest, ListenerSeesWholeUpdateUntilItUnsubscribes) {
  ClusterState state;
  int call_count = 0;
  Subscription subscription = state.tunnels.add_listener([&](TunnelIndex index, auto...) {
    EXPECT_NE(state.assignments.find_record(index), nullptr);
    ++call_count;
  });

  const std::string key = "ipsecgw/assignments/1";
  ASSERT_TRUE(state.apply_update(
      {2, {make_tunnel_event(1, "a"), {key, encode_record(key, proto::AssignmentRecord())}}}));
  subscription.reset();
  ASSERT_TRUE(state.apply_update({3, {make_tunnel_event(2, "b")}}));

  EXPECT_EQ(call_count, 1);
}

TEST(ClusterStateTest, NameMovesToAnotherIndexWithinOneUpdate) {
  ClusterState state;
  ASSERT_TRUE(state.apply_update({2, {make_tunnel_event(1, "office")}}));

  ASSERT_TRUE(state.apply_update({9, {make_tunnel_event(2, "office"), {"ipsecgw/tunnels/1"}}}));

  EXPECT_EQ(state.get_tunnels_by_name().at({"acme", "office"}), 2U);
}

TEST(ClusterStateTest, DamagedRecordIsAbsentButCanBeOverwritten) {
  ClusterState state;
  ASSERT_TRUE(state.apply_update({7,
                                  {{"ipsecgw/users/acme/ada", "", 2, 7},
                                   {"ipsecgw/tunnels/x", "\1"},
                                   make_tunnel_event(1, "office")}}));

  EXPECT_EQ(state.get_tunnels_by_name().size(), 1);
  EXPECT_TRUE(state.users.get_entries().empty());
  EXPECT_EQ(state.users.get_condition({"acme", "ada"}).mod_revision, 7);
  EXPECT_EQ(state.count_damaged_records(), 1);
  EXPECT_EQ(state.plan_damage_removal().at(0).writes.at(0).value, std::nullopt);
  ASSERT_TRUE(state.apply_update({8, {{"ipsecgw/users/acme/ada"}}}));
  EXPECT_TRUE(state.plan_damage_removal().empty());
}

TEST(ClusterStateTest, DamagedLeaseIsVacantAboveEveryEarlierEpoch) {
  ClusterState state;
  ASSERT_TRUE(state.apply_update({7, {{"ipsecgw/leases/3", "\1\xff", 2, 7}}}));

  EXPECT_FALSE(state.leases.find_record(3)->has_holder());
  EXPECT_EQ(state.leases.find_record(3)->epoch(), 7);
}

TEST(ClusterStateTest, IgnoresUnknownTableButRefusesUnknownFormat) {
  ClusterState state;
  EXPECT_TRUE(state.apply_update({2, {{"ipsecgw/later_table/1", "\2"}}}));

  const std::string key = "ipsecgw/tunnels/1";
  const auto result =
      state.apply_update({3, {{key, encode_serialized_record(key, "", store_format + 1)}}});

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("has a store format after 4"));
}

}  // namespace
}  // namespace ipsecgw
