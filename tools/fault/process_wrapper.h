// The wrapper through which a cluster's processes start, so that link faults, clock jumps and slow
// disks can address each of them while the gateway itself is unchanged.
#pragma once

#include <span>

#include "fault/repair.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::fault {

// Writes the wrapper into state_directory, and returns its path for LocalClusterOptions::wrapper.
// Running it requires CAP_SETGID.
[[nodiscard]] Expected<std::filesystem::path> write_process_wrapper(
    const std::filesystem::path& state_directory, const std::filesystem::path& binary_directory);

// Lets delay_syncs() affect the store members that the wrapper starts from now on.
[[nodiscard]] Expected<void> prepare_sync_delays(const std::filesystem::path& state_directory,
                                                 const std::filesystem::path& binary_directory);

// Each process runs in a group of its own, which identifies the connections that it opens.
[[nodiscard]] gid_t get_group_id(const LocalProcess& process);
inline constexpr gid_t first_group_id = 50'000;
inline constexpr gid_t last_group_id = 57'999;

// Steps the wall clock of processes by offset. The repair steps it back. They must be controllers,
// because other roles only compare that clock with the timestamps of the kernel.
[[nodiscard]] Expected<Repair> jump_clocks(const std::filesystem::path& state_directory,
                                           const std::vector<LocalProcess>& processes,
                                           Duration offset);

// Adds delay to each fsync() and fdatasync() of processes, which must be store members.
[[nodiscard]] Expected<Repair> delay_syncs(const std::filesystem::path& state_directory,
                                           const std::vector<LocalProcess>& processes,
                                           Duration delay);

}  // namespace ipsecgw::fault
