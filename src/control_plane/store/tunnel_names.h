// A traffic report has no names, and may arrive after the removal of its tunnel's record.
#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Returns zero if it is unknown, as for a tenant whose record is damaged.
[[nodiscard]] inline std::uint64_t get_tenant_uid(const ClusterState& state,
                                                  const proto::TunnelRecord& tunnel) {
  if (tunnel.tenant_uid() != 0) return tunnel.tenant_uid();
  const proto::TenantRecord* tenant = state.tenants.find_record(tunnel.tenant());
  return tenant == nullptr ? 0 : tenant->uid();
}

// Adds the deletion of tunnel's record, and the write of its names to deleted_tunnels.
inline void add_tunnel_removal(const ClusterState& state, Transaction& transaction,
                               const proto::TunnelRecord& tunnel) {
  proto::TunnelRecord names;
  names.set_index(tunnel.index());
  names.set_uid(tunnel.uid());
  names.set_tenant(tunnel.tenant());
  names.set_tenant_uid(get_tenant_uid(state, tunnel));
  names.set_name(tunnel.name());
  names.mutable_remote_session()->set_user(tunnel.remote_session().user());
  state.tunnels.add_delete(transaction, tunnel.index());
  state.deleted_tunnels.add_put(transaction, std::to_string(tunnel.uid()), names);
}

}  // namespace ipsecgw
