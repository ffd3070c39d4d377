#include "shared/capacity/cpu_quota.h"

#include <gtest/gtest.h>

#include <cmath>

#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw {
namespace {

double read_quota(const std::vector<std::pair<std::filesystem::path, std::string>>& files) {
  const TemporaryDirectory root;
  for (const auto& [path, content] : files) {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    root.write_file(path.string(), content);
  }
  return read_cgroup_cpu_quota(root.get_path());
}

TEST(CpuQuotaTest, TakesLowestQuotaOfAncestorsInVersion2) {
  EXPECT_EQ(read_quota({{"proc/self/cgroup", "0::/a/b:1/c\n"},
                        {"sys/fs/cgroup/a/cpu.max", "200000 100000\n"},
                        {"sys/fs/cgroup/a/b:1/cpu.max", "25000 100000\n"},
                        {"sys/fs/cgroup/a/b:1/c/cpu.max", "max 100000\n"}}),
            0.25);
}

TEST(CpuQuotaTest, ReadsContainerRootInVersion1) {
  EXPECT_EQ(read_quota({{"proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/abc\n"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "150000\n"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n"}}),
            1.5);
}

TEST(CpuQuotaTest, IsInfiniteWithoutQuota) {
  EXPECT_TRUE(std::isinf(read_quota({})));
  EXPECT_TRUE(std::isinf(read_quota({{"proc/self/cgroup", "1:cpu:/\n0::/\n"},
                                     {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n"},
                                     {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}})));
}

}  // namespace
}  // namespace ipsecgw
