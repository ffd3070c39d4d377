#include "data_plane/steering/vni_history.h"

#include "shared/common/log.h"

namespace ipsecgw {

VniHistory::VniHistory(const std::string& saved_state) {
  if (!history_.ParseFromString(saved_state)) history_.Clear();
}

void VniHistory::filter_update(proto::SteeringUpdate& update) {
  for (const Vni vni : update.removed_vnis()) contested_networks_.erase(vni);
  for (proto::NetworkRecord& network : *update.mutable_networks()) {
    if (admit_network(network)) {
      blocked_vnis_.erase(network.vni());
    } else {
      blocked_vnis_.insert(network.vni());
      network.clear_uid();
    }
  }
  for (proto::SteeringTunnel& tunnel : *update.mutable_tunnels()) {
    if (blocked_vnis_.contains(tunnel.vni())) tunnel.clear_network_uid();
  }
  has_complete_table_ |= update.is_complete();
}

bool VniHistory::admit_network(const proto::NetworkRecord& network) {
  const Vni vni = network.vni();
  const auto contest = contested_networks_.extract(vni);
  if (network.is_suspended()) return false;
  std::string& tenant = (*history_.mutable_tenants())[vni];
  const bool is_old = contest ? contest.mapped() == network.uid() : !has_complete_table_;
  if (!is_old || tenant.empty() || tenant == network.tenant()) {
    tenant = network.tenant();
    return true;
  }
  log_error("network {}/{} is blocked: VNI {} belonged to tenant {} before the store lost writes",
            network.tenant(), network.name(), vni, tenant);
  contested_networks_[vni] = network.uid();
  return false;
}

}  // namespace ipsecgw
