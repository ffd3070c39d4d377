#include "data_plane/steering/vni_history.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// The repair of a tenant's damaged record changes its uid, but not those of its networks.
bool has_tenant(const proto::NetworkRecord& network, std::uint64_t tenant_uid,
                const proto::VniTenant& tenant) {
  return network.tenant() == tenant.name() &&
         (tenant_uid == tenant.uid() || network.uid() == tenant.network_uid());
}

}  // namespace

const proto::NetworkOrigin& get_network_origin(const proto::SteeringUpdate& update, Vni vni) {
  const auto origin = update.network_origins().find(vni);
  return origin != update.network_origins().end() ? origin->second
                                                  : proto::NetworkOrigin::default_instance();
}

VniHistory::VniHistory(const std::string& saved_state) {
  proto::VniTenants state;
  if (!state.ParseFromString(saved_state)) return;
  load_state(state);
  lost_vnis_.insert(state.live_vnis().begin(), state.live_vnis().end());
}

Expected<VniHistory> VniHistory::parse_stored_state(const std::string& saved_state) {
  proto::VniTenants state;
  if (!state.ParseFromString(saved_state)) {
    return make_error(ErrorCode::invalid_argument, "the content is not a history of VNIs");
  }
  VniHistory history;
  history.load_state(state);
  history.is_from_disk_ = true;
  history.stale_vnis_.insert(state.live_vnis().begin(), state.live_vnis().end());
  history.suspended_networks_.insert(state.suspended_networks().begin(),
                                     state.suspended_networks().end());
  return history;
}

void VniHistory::load_state(const proto::VniTenants& state) {
  last_tenants_.insert(state.tenants().begin(), state.tenants().end());
  lost_vnis_.insert(state.lost_vnis().begin(), state.lost_vnis().end());
  cluster_generation_ = state.cluster_generation();
  revision_ = state.revision();
}

std::string VniHistory::export_state() const {
  proto::VniTenants state;
  for (const auto& [vni, tenant] : last_tenants_) {
    (*state.mutable_tenants())[vni] = tenant;
    if (live_vnis_.contains(vni) || stale_vnis_.contains(vni) || unconfirmed_vnis_.contains(vni)) {
      state.add_live_vnis(vni);
    }
    if (lost_vnis_.contains(vni)) state.add_lost_vnis(vni);
  }
  state.mutable_suspended_networks()->insert(suspended_networks_.begin(),
                                             suspended_networks_.end());
  state.set_cluster_generation(cluster_generation_);
  state.set_revision(revision_);
  return state.SerializeAsString();
}

void VniHistory::filter_update(proto::SteeringUpdate& update) {
  if (update.sequence_number() == 1 && !update.is_resumed()) {
    stale_vnis_.insert(live_vnis_.begin(), live_vnis_.end());
    live_vnis_.clear();
  }
  has_changes_ |=
      !update.networks().empty() || !update.removed_vnis().empty() || !stale_vnis_.empty();
  absl::flat_hash_set<Vni> deleted_vnis(update.removed_vnis().begin(), update.removed_vnis().end());
  for (const proto::NetworkRecord& network : update.other_group_networks()) {
    deleted_vnis.erase(network.vni());
    admit_network(network, update);
  }
  update.clear_other_group_networks();
  for (const Vni vni : deleted_vnis) {
    contested_networks_.erase(vni);
    suspended_networks_.erase(vni);
    live_vnis_.erase(vni);
    stale_vnis_.erase(vni);
  }
  for (proto::NetworkRecord& network : *update.mutable_networks()) {
    if (admit_network(network, update)) {
      blocked_vnis_.erase(network.vni());
    } else {
      blocked_vnis_.insert(network.vni());
      network.clear_uid();
    }
  }
  for (proto::SteeringTunnel& tunnel : *update.mutable_tunnels()) {
    if (blocked_vnis_.contains(tunnel.vni())) tunnel.clear_network_uid();
  }
  if (update.is_complete()) finish_table(update);
}

void VniHistory::finish_table(const proto::SteeringUpdate& update) {
  // The store keeps that indication until each of its front ends has had a complete table.
  if (is_from_disk_ && !has_complete_table_) {
    for (const Vni vni : stale_vnis_) {
      if (live_vnis_.contains(vni)) continue;
      if (update.may_have_lost_writes()) {
        lost_vnis_.insert(vni);
      } else if (is_of_other_generation(update)) {
        unconfirmed_vnis_.insert(vni);
      }
    }
  }
  if (!update.is_resumed()) stale_vnis_.clear();
  has_complete_table_ = true;
  if (update.cluster_generation() == 0 || update.has_old_configuration()) return;
  cluster_generation_ = update.cluster_generation();
  revision_ = update.revision();
  if (std::exchange(has_changes_, false)) ++version_;
}

// A sibling names no generation.
bool VniHistory::is_of_other_generation(const proto::SteeringUpdate& update) const {
  return update.cluster_generation() != 0 && update.cluster_generation() != cluster_generation_;
}

bool VniHistory::may_be_revived(const proto::NetworkRecord& network,
                                const proto::SteeringUpdate& update) const {
  // Revisions of different generations may be of different stores.
  if (!is_from_disk_ || is_of_other_generation(update)) return true;
  // Without a loss of writes, the last table would have had this network.
  return get_network_origin(update, network.vni()).create_revision() <= revision_;
}

bool VniHistory::admit_network(const proto::NetworkRecord& network,
                               const proto::SteeringUpdate& update) {
  const Vni vni = network.vni();
  const std::uint64_t tenant_uid = get_network_origin(update, vni).tenant_uid();
  const auto contest = contested_networks_.extract(vni);
  const auto suspension = suspended_networks_.extract(vni);
  if (network.is_suspended()) suspended_networks_[vni] = network.uid();
  proto::VniTenant& tenant = last_tenants_[vni];
  const bool is_old = contest ? contest.mapped() == network.uid()
                              : !has_complete_table_ && may_be_revived(network, update);
  const bool is_suspect = is_old || lost_vnis_.contains(vni);
  // After a loss of writes, the store may instead lack the suspension that the disk names.
  const bool was_suspended =
      suspension && suspension.mapped() == network.uid() &&
      !(is_from_disk_ && !has_complete_table_ && update.may_have_lost_writes());
  const bool is_admitted =
      !network.is_suspended() && (!is_suspect || was_suspended || tenant.name().empty() ||
                                  has_tenant(network, tenant_uid, tenant));
  if (is_admitted) {
    tenant.set_name(network.tenant());
    tenant.set_uid(tenant_uid);
    tenant.set_network_uid(network.uid());
  }
  if (has_tenant(network, tenant_uid, tenant)) {
    live_vnis_.insert(vni);
    lost_vnis_.erase(vni);
    unconfirmed_vnis_.erase(vni);
  }
  if (is_admitted || network.is_suspended()) return is_admitted;
  log_error(
      "network {}/{} is blocked: VNI {} belonged to tenant {} with uid {} before the store "
      "lost writes",
      network.tenant(), network.name(), vni, tenant.name(), fmt::format("{:016x}", tenant.uid()));
  contested_networks_[vni] = network.uid();
  return false;
}

}  // namespace ipsecgw
