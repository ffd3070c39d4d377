// A traffic report has no names, and may arrive after the removal of its tunnel's record.
#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Returns a record with only the identifiers and names that usage needs.
[[nodiscard]] inline proto::TunnelRecord copy_tunnel_names(const proto::TunnelRecord& tunnel) {
  proto::TunnelRecord names;
  names.set_index(tunnel.index());
  names.set_uid(tunnel.uid());
  names.set_tenant(tunnel.tenant());
  names.set_name(tunnel.name());
  names.mutable_remote_session()->set_user(tunnel.remote_session().user());
  return names;
}

// Adds the deletion of tunnel's record, and the write of its names to deleted_tunnels.
inline void add_tunnel_removal(const ClusterState& state, Transaction& transaction,
                               const proto::TunnelRecord& tunnel) {
  state.tunnels.add_delete(transaction, tunnel.index());
  state.deleted_tunnels.add_put(transaction, std::to_string(tunnel.uid()),
                                copy_tunnel_names(tunnel));
}

}  // namespace ipsecgw
