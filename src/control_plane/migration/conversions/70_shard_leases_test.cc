#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw::migration {
namespace {

TEST(ShardLeaseConversionTest, KeepsOnlyTheLeaseOfTheScheduler) {
  LegacyStore store;
  for (std::uint32_t index = 0; index <= scheduler_lease_index; ++index) {
    proto::LeaseRecord lease;
    lease.set_epoch(index + 1);
    store.put_legacy_record("leases", format_key(index), lease);
  }

  ASSERT_TRUE(store.run_migration());

  const auto leases = store.read_table<proto::LeaseRecord>("leases");
  ASSERT_EQ(leases.size(), 1);
  EXPECT_EQ(leases.at(format_key(scheduler_lease_index)).epoch(), scheduler_lease_index + 1);
}

}  // namespace
}  // namespace ipsecgw::migration
