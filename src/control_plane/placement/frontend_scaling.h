// The front ends that the autoscaler runs on machines of their own. It has no side effects.
#pragma once

#include "control_plane/placement/frontend_groups.h"
#include "control_plane/placement/pool_options.h"

namespace ipsecgw {

// In the order of their numbers.
[[nodiscard]] std::vector<std::string> list_scaled_frontend_names(const PoolOptions& options);

// Returns the group of the first of those that runs, or null if none does.
[[nodiscard]] const FrontendGroup* find_scaled_group(const FrontendGroups& groups,
                                                     const PoolOptions& options);

// Returns up to count of names that group can lose: the withdrawn ones, and then the last ones.
// The rest hold the commitments, and min_active_count of them are not withdrawn.
[[nodiscard]] std::vector<std::string> select_surplus_frontends(FrontendGroup group,
                                                                std::vector<std::string> names,
                                                                std::size_t count,
                                                                std::size_t min_active_count);

}  // namespace ipsecgw
