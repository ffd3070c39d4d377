// Controllers try a tenant's tunnels with one peer_id in the order of their create_revisions, so a
// copy of the store must create them in that order.
#pragma once

#include <map>

#include "control_plane/store_admin/key_range.h"
#include "proto/configuration.pb.h"

namespace ipsecgw {

// Reorders only the tunnel records of entries, which must be sorted by key.
void sort_tunnels_by_age(std::vector<proto::etcd::KeyValue>& entries);

using TunnelGroup =
    std::pair<std::string, std::string>;  // A tenant and the lookup key of a peer_id.

[[nodiscard]] TunnelGroup get_tunnel_group(const proto::TunnelRecord& tunnel);

// A record must be written at a later revision than every record with a lower rank.
class TunnelRanker {
 public:
  // Takes tunnel records oldest first. Returns zero for any other record.
  [[nodiscard]] std::size_t assign_rank(std::string_view store_key, std::string_view value);

 private:
  std::map<TunnelGroup, std::size_t> counts_;
};

}  // namespace ipsecgw
