#include "data_plane/steering/vni_history.h"

#include "shared/common/log.h"

namespace ipsecgw {

VniHistory::VniHistory(const std::string& saved_state) {
  proto::VniTenants state;
  if (!state.ParseFromString(saved_state)) return;
  last_tenants_.insert(state.tenants().begin(), state.tenants().end());
  lost_vnis_.insert(state.undeleted_vnis().begin(), state.undeleted_vnis().end());
}

std::string VniHistory::export_state() const {
  proto::VniTenants state;
  for (const auto& [vni, tenant] : last_tenants_) {
    (*state.mutable_tenants())[vni] = tenant;
    if (live_vnis_.contains(vni) || stale_vnis_.contains(vni) || lost_vnis_.contains(vni)) {
      state.add_undeleted_vnis(vni);
    }
  }
  return state.SerializeAsString();
}

void VniHistory::filter_update(proto::SteeringUpdate& update) {
  if (update.sequence_number() == 1 && !update.is_resumed()) {
    stale_vnis_.insert(live_vnis_.begin(), live_vnis_.end());
    live_vnis_.clear();
  }
  absl::flat_hash_set<Vni> deleted_vnis(update.removed_vnis().begin(), update.removed_vnis().end());
  for (const proto::NetworkRecord& network : update.other_group_networks()) {
    deleted_vnis.erase(network.vni());
    admit_network(network);
  }
  update.clear_other_group_networks();
  for (const Vni vni : deleted_vnis) {
    contested_networks_.erase(vni);
    suspended_networks_.erase(vni);
    live_vnis_.erase(vni);
    stale_vnis_.erase(vni);
  }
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
  if (update.is_complete() && !update.is_resumed()) stale_vnis_.clear();
  has_complete_table_ |= update.is_complete();
}

bool VniHistory::admit_network(const proto::NetworkRecord& network) {
  const Vni vni = network.vni();
  const auto contest = contested_networks_.extract(vni);
  const auto suspension = suspended_networks_.extract(vni);
  if (network.is_suspended()) suspended_networks_[vni] = network.uid();
  std::string& tenant = last_tenants_[vni];
  const bool is_old = contest ? contest.mapped() == network.uid() : !has_complete_table_;
  const bool is_suspect = is_old || lost_vnis_.contains(vni);
  const bool was_suspended = suspension && suspension.mapped() == network.uid();
  const bool is_admitted =
      !network.is_suspended() &&
      (!is_suspect || was_suspended || tenant.empty() || tenant == network.tenant());
  if (is_admitted) tenant = network.tenant();
  if (tenant == network.tenant()) {
    live_vnis_.insert(vni);
    lost_vnis_.erase(vni);
  }
  if (is_admitted || network.is_suspended()) return is_admitted;
  log_error("network {}/{} is blocked: VNI {} belonged to tenant {} before the store lost writes",
            network.tenant(), network.name(), vni, tenant);
  contested_networks_[vni] = network.uid();
  return false;
}

}  // namespace ipsecgw
