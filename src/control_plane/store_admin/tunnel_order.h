// Controllers try a tenant's tunnels with one peer_id in the order of their create_revisions, so a
// copy of the store must create them in that order.
#pragma once

#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {

// Reorders only the tunnel records of entries, which must be sorted by key.
void sort_tunnels_by_age(std::vector<proto::etcd::KeyValue>& entries);

// Returns the requests that write entries, whose tunnels are sorted by age. Each has room for one
// further operation.
[[nodiscard]] std::vector<proto::etcd::TxnRequest> plan_puts_by_age(
    const std::vector<proto::etcd::KeyValue>& entries);

}  // namespace ipsecgw
