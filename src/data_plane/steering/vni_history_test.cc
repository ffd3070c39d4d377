#include "data_plane/steering/vni_history.h"

#include <gmock/gmock.h>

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

TEST(VniHistoryTest, AdmitsTheLastTenantAndANewNetwork) {
  VniHistory unchanged(make_state_after_handover());
  EXPECT_TRUE(is_network_admitted(unchanged, "second", 2));

  VniHistory history(make_state_after_handover());
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
  EXPECT_TRUE(is_network_admitted(history, "third", 3));
  EXPECT_THAT(history.get_contested_networks(), IsEmpty());
}

TEST(VniHistoryTest, OutlastsTheEmptyStoreBeforeARestore) {
  VniHistory empty_generation(make_state_after_handover());
  proto::SteeringUpdate update;
  update.set_is_complete(true);
  empty_generation.filter_update(update);

  VniHistory history(empty_generation.export_state());
  EXPECT_FALSE(is_network_admitted(history, "first", 1));
}

}  // namespace
}  // namespace ipsecgw
