#include "shared/capacity/cpu_quota.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <fstream>
#include <limits>
#include <set>

#include "shared/common/units.h"

namespace ipsecgw {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();

// An unlimited group has "max" or -1 as its quota, or lacks the file.
double read_group_quota(const std::filesystem::path& directory, bool is_version_2) {
  double quota = 0;
  double period = 0;
  if (is_version_2) {
    std::ifstream(directory / "cpu.max") >> quota >> period;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : unlimited;
}

}  // namespace

unsigned count_available_cores() {
  cpu_set_t cores;
  IPSECGW_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0, "errno={}", errno);
  return CPU_COUNT(&cores);
}

double read_cgroup_cpu_quota(const std::filesystem::path& root) {
  double quota = unlimited;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // hierarchy-ID:controller-list:cgroup-path, with an empty list in version 2 (cgroups(7)).
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const std::set<std::string> controllers = absl::StrSplit(fields.at(1), ',');
    const bool is_version_2 = fields[1].empty();
    if (!is_version_2 && !controllers.contains("cpu")) continue;

    std::filesystem::path directory = root / "sys/fs/cgroup" / fields[1];
    quota = std::min(quota, read_group_quota(directory, is_version_2));
    for (const auto& component : std::filesystem::path(fields.at(2)).relative_path()) {
      directory /= component;
      quota = std::min(quota, read_group_quota(directory, is_version_2));
    }
  }
  return quota;
}

double read_thread_cpu_share(std::size_t thread_count) {
  const double core_count =
      std::min(static_cast<double>(count_available_cores()), read_cgroup_cpu_quota("/"));
  return std::min(1.0, core_count / static_cast<double>(thread_count));
}

}  // namespace ipsecgw
