#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Expected members that have no record, by name. It is valid until the next update of the state.
using LostMembers = std::map<std::string_view, const proto::ExpectedMemberRecord*>;

[[nodiscard]] LostMembers list_lost_nodes(const ClusterState& state);
[[nodiscard]] LostMembers list_lost_frontends(const ClusterState& state);

}  // namespace ipsecgw
