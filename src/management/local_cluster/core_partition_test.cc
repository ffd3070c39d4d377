#include "management/local_cluster/core_partition.h"

#include <gmock/gmock.h>

#include <thread>

#include "shared/capacity/cpu_quota.h"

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
  const CorePartition partition = partition_cores({.node_count = 100}, make_even_cores(16));
  EXPECT_THAT(partition.get_role_cores(ProcessRole::frontend), ElementsAre(0, 2, 4, 6, 8, 10));
  EXPECT_THAT(partition.get_role_cores(ProcessRole::store), ElementsAre(12, 14, 16));
  EXPECT_THAT(partition.get_role_cores(ProcessRole::node), ElementsAre(18, 20, 22, 24, 26, 28, 30));
}

TEST(CorePartitionTest, GivesMoreControllersMoreCores) {
  LocalClusterOptions options{.node_count = 100};
  options.controller_count = 6;
  const CorePartition partition = partition_cores(options, make_even_cores(32));
  EXPECT_EQ(partition.control_plane.size(), 12);
  EXPECT_EQ(partition.edge.size(), 10);
  EXPECT_EQ(partition.nodes.size(), 10);
}

TEST(CorePartitionTest, RestrictsNoSmallPoolSmallMachineOrElasticPool) {
  EXPECT_THAT(partition_cores({.node_count = 99}, make_even_cores(32)).nodes, IsEmpty());
  LocalClusterOptions options{.node_count = 100};
  EXPECT_THAT(partition_cores(options, make_even_cores(15)).nodes, IsEmpty());
  options.settings = SettingValues(std::map<std::string, std::string>{{"max_nodes", "200"}});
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
