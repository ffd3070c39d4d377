#pragma once

#include <filesystem>

#include "shared/common/error.h"

namespace ipsecgw {

// Returns the number of cores in the calling thread's affinity mask.
[[nodiscard]] unsigned count_available_cores();

// Returns the CPU-seconds per second that the quotas of the process's cgroup and its ancestors
// allow, in version 1 or 2, or infinity if there is none. root contains proc/ and sys/.
[[nodiscard]] double read_cgroup_cpu_quota(const std::filesystem::path& root);

// Returns the share of a core that each of thread_count busy threads of this process can have,
// given its CPU affinity and its cgroup. It is at most 1.
[[nodiscard]] double read_thread_cpu_share(std::size_t thread_count);

}  // namespace ipsecgw
