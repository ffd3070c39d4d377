#pragma once

#include "fault/repair.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::fault {

// Confines every thread of processes to one core, on which competitor_count other processes spin.
[[nodiscard]] Expected<Repair> starve_processes(const std::vector<LocalProcess>& processes,
                                                unsigned competitor_count);

}  // namespace ipsecgw::fault
