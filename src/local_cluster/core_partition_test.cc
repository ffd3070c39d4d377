#include "local_cluster/core_partition.h"

#include <gmock/gmock.h>

#include <thread>

#include "capacity/cpu_quota.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

CoreIndexes make_even_cores(int count) {
  CoreIndexes cores(count);
  for (int index = 0; index < count; ++index) cores[index] = 2 * index;
  return cores;
}

TEST(CorePartitionTest, GivesEachRoleOfALargePoolItsOwnCores) {
  const CorePartition partition =
      partition_cores({.node_count = 100, .frontend_count = 2}, make_even_cores(16));
  EXPECT_THAT(partition.get_member_cores(ProcessRole::frontend, 1), ElementsAre(0, 4));
  EXPECT_THAT(partition.get_member_cores(ProcessRole::frontend, 2), ElementsAre(2, 6));
  EXPECT_THAT(partition.clients, ElementsAre(8, 10, 12));
  EXPECT_THAT(partition.get_member_cores(ProcessRole::store, 1), ElementsAre(14, 16, 18));
  EXPECT_THAT(partition.get_member_cores(ProcessRole::node, 7),
              ElementsAre(20, 22, 24, 26, 28, 30));
}

TEST(CorePartitionTest, RestrictsNoSmallPoolSmallMachineOrElasticPool) {
  EXPECT_THAT(partition_cores({.node_count = 99}, make_even_cores(32)).nodes, IsEmpty());
  LocalClusterOptions options{.node_count = 100};
  EXPECT_THAT(partition_cores(options, make_even_cores(15)).nodes, IsEmpty());
  options.pool.max_node_count = 200;
  EXPECT_THAT(partition_cores(options, make_even_cores(32)).nodes, IsEmpty());
}

TEST(CorePartitionTest, NewThreadInheritsAffinityOnlyWithinScope) {
  const CoreIndexes& cores = get_process_cores();
  unsigned inherited_count = 0;
  {
    const ScopedCoreAffinity affinity({cores.back()});
    std::thread([&] { inherited_count = count_available_cores(); }).join();
  }
  EXPECT_EQ(inherited_count, 1);
  EXPECT_EQ(count_available_cores(), cores.size());
}

}  // namespace
}  // namespace ipsecgw
