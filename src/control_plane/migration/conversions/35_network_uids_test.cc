#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(NetworkUidConversionTest, EachNetworkGetsItsOwnUid) {
  LegacyStore store;
  for (const Vni vni : {1, 2}) {
    proto::NetworkRecord network;
    network.set_vni(vni);
    store.put_legacy_record("networks", format_key(vni), network);
  }

  ASSERT_TRUE(store.run_migration());

  std::set<NetworkUid> uids{0};
  for (const auto& [key, network] : store.read_table<proto::NetworkRecord>("networks")) {
    uids.insert(network.uid());
  }
  EXPECT_EQ(uids.size(), 3);
}

}  // namespace
}  // namespace ipsecgw::migration
