#include "control_plane/store_admin/restored_credentials.h"

#include <absl/algorithm/container.h>

#include "control_plane/catalog/remote_access_catalog.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store_admin/restored_history.h"

namespace ipsecgw {
namespace {

class CredentialMerger {
 public:
  CredentialMerger(const RestoredTenants& tenants, RevivedCredentials revived,
                   RecordValues& records)
      : tenants_(tenants), revives_all_(revived == RevivedCredentials::all), records_(records) {}

  // A damaged record of the store confirms nothing, and one of the backup authenticates nobody.
  template <typename Key, typename Record>
  void merge_table(const Table<Key, Record>& backup, const Table<Key, Record>& stored) {
    for (const auto& [key, entry] : backup.get_entries()) {
      const std::string store_key = backup.get_condition(key).key;
      if (entry.is_damaged || !records_.contains(store_key)) continue;
      Record record = entry.record;
      if (merge_credentials(record, find_intact_record(stored, key))) {
        records_[store_key] = encode_record(store_key, record);
      } else {
        records_.erase(store_key);
      }
    }
  }

  // A user that the store lacks gives up a certificate_id that another restored user has now.
  void merge_users(const ClusterState& backup, const ClusterState& stored) {
    for (const auto& [name, entry] : backup.users.get_entries()) {
      const proto::UserRecord* current = find_intact_record(stored.users, name);
      if (current != nullptr && current->uid() == entry.record.uid()) {
        certificate_keys_.emplace(current->tenant(), get_certificate_key(*current));
      }
    }
    merge_table(backup.users, stored.users);
  }

  // Of the tenants, tunnels and endpoints that the store lacks.
  [[nodiscard]] const std::vector<std::string>& get_missing_names() const { return missing_names_; }

 private:
  // Each updates its first argument, and returns whether that is to be restored. A secret is bound
  // to fields that both records have in common, so its ciphertext can be copied.
  bool merge_credentials(proto::TokenRecord& token, const proto::TokenRecord* current) const {
    if (revives_all_) return true;
    if (current == nullptr || current->digest() != token.digest()) return false;
    token.set_is_read_only(token.is_read_only() || current->is_read_only());
    return true;
  }

  bool merge_credentials(proto::TenantRecord& tenant, const proto::TenantRecord* current) {
    if (current == nullptr || tenants_.is_replaced(tenant.name())) {
      missing_names_.push_back(fmt::format("tenant '{}'", tenant.name()));
      tenant.set_uid(tenants_.get_uid(tenant));
      return true;
    }
    if (current->uid() != 0) tenant.set_uid(current->uid());
    if (revives_all_) return true;
    *tenant.mutable_ca_bundle() = current->ca_bundle();
    *tenant.mutable_revocation_lists() = current->revocation_lists();
    *tenant.mutable_verified_identities() = current->verified_identities();
    tenant.clear_gateway_certificate();
    if (current->gateway_certificate().chain().empty()) return true;
    *tenant.mutable_gateway_certificate() = current->gateway_certificate();
    return true;
  }

  bool merge_credentials(proto::TunnelRecord& tunnel, const proto::TunnelRecord* current) {
    if (revives_all_) return true;
    if (current == nullptr || current->uid() != tunnel.uid() || current->is_deleted()) {
      missing_names_.push_back(fmt::format("tunnel '{}/{}'", tunnel.tenant(), tunnel.name()));
      return true;
    }
    tunnel.set_peer_id(current->peer_id());
    tunnel.set_uses_certificates(current->uses_certificates());
    tunnel.set_has_shared_psk(current->has_shared_psk());
    tunnel.set_encrypted_psk(current->encrypted_psk());
    return true;
  }

  bool merge_credentials(const proto::RemoteEndpointRecord& endpoint,
                         const proto::RemoteEndpointRecord* current) {
    if (current == nullptr || current->uid() != endpoint.uid()) {
      missing_names_.push_back(fmt::format("endpoint '{}/{}'", endpoint.tenant(), endpoint.name()));
    }
    return true;
  }

  bool merge_credentials(proto::UserRecord& user, const proto::UserRecord* current) const {
    if (revives_all_) return true;
    if (current == nullptr || current->uid() != user.uid()) {
      user.set_is_revoked(true);
      if (certificate_keys_.contains({user.tenant(), get_certificate_key(user)})) {
        user.clear_certificate_id();
      }
      return true;
    }
    std::vector<std::string> networks;
    absl::c_copy_if(user.networks(), std::back_inserter(networks), [&](const std::string& name) {
      return absl::c_linear_search(current->networks(), name);
    });
    if (!networks.empty()) user.mutable_networks()->Assign(networks.begin(), networks.end());
    user.set_is_revoked(user.is_revoked() || current->is_revoked() || networks.empty());
    user.set_certificate_id(current->certificate_id());
    user.set_encrypted_password_hash(current->encrypted_password_hash());
    return true;
  }

  const RestoredTenants& tenants_;
  bool revives_all_;
  RecordValues& records_;
  std::vector<std::string> missing_names_;
  std::set<std::pair<std::string, std::string>> certificate_keys_;  // With their tenants.
};

bool has_common_tenant_uid(const ClusterState& backup, const ClusterState& stored) {
  return absl::c_any_of(backup.tenants.get_entries(), [&](const auto& entry) {
    const proto::TenantRecord* current = stored.tenants.find_record(entry.first);
    return current != nullptr && current->uid() != 0 && current->uid() == entry.second.record.uid();
  });
}

}  // namespace

Expected<void> apply_revocations(const ClusterState& backup, const ClusterState& stored,
                                 const RestoredTenants& tenants, RevivedCredentials revived,
                                 RecordValues& records) {
  if (revived != RevivedCredentials::all && tenants.has_common_tenant() &&
      has_common_audit_record(backup, stored) && has_missed_changes(backup, stored)) {
    return make_error(
        ErrorCode::failed_precondition,
        "the store never had the backup's latest changes, so its credentials may be "
        "ones that were revoked before the backup; pass `--revive all` to restore the "
        "backup's, and then repeat every revocation since the backup");
  }
  CredentialMerger merger(tenants, revived, records);
  merger.merge_table(backup.tenants, stored.tenants);
  merger.merge_table(backup.tokens, stored.tokens);
  merger.merge_table(backup.tunnels, stored.tunnels);
  merger.merge_table(backup.endpoints, stored.endpoints);
  merger.merge_users(backup, stored);
  const std::vector<std::string>& names = merger.get_missing_names();
  if (names.empty() || revived != RevivedCredentials::none) return {};
  return make_error(ErrorCode::failed_precondition,
                    "the store lacks {} of the backup's tenants, tunnels and endpoints, such as "
                    "{}, so their access may have been revoked; pass `--revive tunnels` to restore "
                    "them, or `--revive all` to restore every token, password, key and CRL",
                    names.size(), names.front());
}

void keep_gateway_authority(const ClusterState& backup, const RecordSet& stored,
                            const MasterKey& master_key, RevivedCredentials revived,
                            RecordValues& records) {
  const bool is_successor = (has_common_tenant_uid(backup, stored.state) ||
                             has_common_audit_record(backup, stored.state)) &&
                            !has_missed_changes(backup, stored.state);
  if ((!is_successor || revived == RevivedCredentials::all) &&
      backup.gateway_authority.find_entry("") != nullptr) {
    return;
  }
  const auto* authority = find_intact_record(stored.state.gateway_authority, std::string());
  if (authority == nullptr ||
      !master_key.decrypt_secret(authority_key_context, authority->encrypted_authority_key())) {
    return;
  }
  const std::string key = stored.state.gateway_authority.get_condition("").key;
  records[key] = stored.values.at(key);
}

}  // namespace ipsecgw
