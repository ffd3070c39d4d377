#pragma once

#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {

// A ShardCluster with the gateway's authority, which every sign-in needs.
struct RemoteAccessCluster : ShardCluster {
  RemoteAccessCluster();

  // Its name is "prod", and its gateway_id is "<tenant>.ipsecgw.internal".
  void put_endpoint(const std::string& tenant, Vni endpoint_vni);
  // Its password is "correct".
  void put_user(const std::string& tenant, const std::string& name, std::uint64_t uid);
  // Returns "<kind>: <message>" for each.
  [[nodiscard]] std::vector<std::string> list_events(Vni endpoint_vni = vni) const;
};

}  // namespace ipsecgw
