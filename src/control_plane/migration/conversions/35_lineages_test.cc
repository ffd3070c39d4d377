#include <gmock/gmock.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/membership.pb.h"
#include "proto/placement.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(LineageConversionTest, StoredCountersAreLost) {
  LegacyStore store;
  proto::NodeRecord node;
  node.set_state(proto::OWNER_STATE_SEALED);
  store.put_legacy_record("nodes", "1", node);
  store.put_legacy_record("sealed_ledgers", "1/0", node);

  ASSERT_TRUE(store.run_migration());

  EXPECT_EQ(store.read_table<proto::NodeRecord>("nodes").at("1").state(), proto::OWNER_STATE_LOST);
  EXPECT_FALSE(store.entries.contains("ipsecgw/sealed_ledgers/1/0"));
}

TEST(LineageConversionTest, ChildSasHaveTheLineageOfTheirPlacement) {
  LegacyStore store;
  proto::PlacementRecord placement;
  placement.set_epoch(5);
  store.put_legacy_record("placements", "1", placement);
  proto::SessionRecord session;
  session.add_child_sas()->set_sa_id(7);
  store.put_legacy_record("sessions", "1", session);

  ASSERT_TRUE(store.run_migration());

  const auto lineage = store.read_table<proto::PlacementRecord>("placements").at("1").lineage();
  EXPECT_NE(lineage, 0);
  EXPECT_EQ(store.read_table<proto::SessionRecord>("sessions").at("1").child_sas(0).lineage(),
            lineage);
}

}  // namespace
}  // namespace ipsecgw::migration
