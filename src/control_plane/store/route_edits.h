#pragma once

#include "proto/admin.pb.h"

namespace ipsecgw {

// The added routes become the last ones of network.
void apply_route_edits(const proto::RouteEditsRecord& edits, proto::NetworkRecord& network);

// Returns a positive hash of network. In a condition on a key of route_edits it replaces
// mod_revision, because the merge of the edits changes the revisions but not the network.
[[nodiscard]] std::int64_t hash_network(const proto::NetworkRecord& network);

}  // namespace ipsecgw
