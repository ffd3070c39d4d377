#include "control_plane/store_admin/restored_credentials.h"

#include <absl/algorithm/container.h>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/access.pb.h"

namespace ipsecgw {
namespace {

class CredentialMerger {
 public:
  CredentialMerger(const StoredCredentials& stored, const MasterKey& master_key)
      : stored_(stored), master_key_(master_key) {}

  // Updates record, and returns whether it is to be restored.
  Expected<bool> merge_record(proto::Backup::Record& record) {
    const auto is_in_table = [&](std::string_view table_name) {
      return record.key().starts_with(get_table_prefix(table_name));
    };
    if (is_in_table("tenants")) return merge_value<proto::TenantRecord>(record);
    if (is_in_table("tokens")) return merge_value<proto::TokenRecord>(record);
    if (is_in_table("tunnels")) return merge_value<proto::TunnelRecord>(record);
    if (is_in_table("users")) return merge_value<proto::UserRecord>(record);
    return true;
  }

  // Of the tenants and tunnels that the store lacks.
  [[nodiscard]] const std::vector<std::string>& get_missing_names() const { return missing_names_; }

 private:
  // A damaged record of the store confirms nothing, and one of the backup authenticates nobody.
  template <typename Record>
  Expected<bool> merge_value(proto::Backup::Record& record) {
    const std::string& key = record.key();
    Record restored;
    if (decode_record(key, record.value(), restored) != RecordStatus::intact) return true;
    Record current;
    const auto entry = stored_.find(key);
    const bool is_stored = entry != stored_.end() &&
                           decode_record(key, entry->second, current) == RecordStatus::intact;
    Expected<bool> is_restored = merge_credentials(restored, is_stored ? &current : nullptr);
    record.set_value(encode_record(key, restored));
    return is_restored;
  }

  static Expected<bool> merge_credentials(proto::TokenRecord& token,
                                          const proto::TokenRecord* current) {
    if (current == nullptr || current->digest() != token.digest()) return false;
    token.set_is_read_only(token.is_read_only() || current->is_read_only());
    return true;
  }

  Expected<bool> merge_credentials(proto::TenantRecord& tenant,
                                   const proto::TenantRecord* current) {
    if (current == nullptr) {
      missing_names_.push_back(tenant.name());
      return true;
    }
    *tenant.mutable_ca_bundle() = current->ca_bundle();
    *tenant.mutable_revocation_lists() = current->revocation_lists();
    *tenant.mutable_verified_identities() = current->verified_identities();
    tenant.clear_gateway_certificate();
    if (current->gateway_certificate().chain().empty()) return true;
    *tenant.mutable_gateway_certificate() = current->gateway_certificate();
    ASSIGN_OR_RETURN(const SecretBytes key, decrypt_gateway_key(master_key_, *current));
    encrypt_gateway_key(master_key_, random_, key, tenant);
    return true;
  }

  Expected<bool> merge_credentials(proto::TunnelRecord& tunnel,
                                   const proto::TunnelRecord* current) {
    if (tunnel.is_deleted() || tunnel.has_remote_session()) return true;
    if (current == nullptr || current->uid() != tunnel.uid() || current->is_deleted()) {
      missing_names_.push_back(tunnel.tenant() + '/' + tunnel.name());
      return true;
    }
    tunnel.set_peer_id(current->peer_id());
    tunnel.set_uses_certificates(current->uses_certificates());
    tunnel.set_has_shared_psk(current->has_shared_psk());
    ASSIGN_OR_RETURN(const SecretBytes psk, decrypt_psk(master_key_, *current));
    encrypt_psk(master_key_, random_, psk, tunnel);
    return true;
  }

  Expected<bool> merge_credentials(proto::UserRecord& user, const proto::UserRecord* current) {
    if (current == nullptr || current->uid() != user.uid()) {
      user.set_is_revoked(true);
      return true;
    }
    std::vector<std::string> networks;
    absl::c_copy_if(user.networks(), std::back_inserter(networks), [&](const std::string& name) {
      return absl::c_linear_search(current->networks(), name);
    });
    if (!networks.empty()) user.mutable_networks()->Assign(networks.begin(), networks.end());
    user.set_is_revoked(user.is_revoked() || current->is_revoked() || networks.empty());
    user.set_certificate_id(current->certificate_id());
    user.clear_encrypted_password_hash();
    if (current->encrypted_password_hash().empty()) return true;
    const std::string context = get_password_context(user);
    ASSIGN_OR_RETURN(const SecretBytes hash,
                     master_key_.decrypt_secret(context, current->encrypted_password_hash()));
    user.set_encrypted_password_hash(master_key_.encrypt_secret(context, hash, random_));
    return true;
  }

  const StoredCredentials& stored_;
  const MasterKey& master_key_;
  SecureRandom random_;
  std::vector<std::string> missing_names_;
};

}  // namespace

Expected<proto::Backup> apply_revocations(const proto::Backup& backup,
                                          const StoredCredentials& stored,
                                          RevivedCredentials revived, const MasterKey& master_key) {
  if (revived == RevivedCredentials::all) return backup;
  proto::Backup result;
  result.set_revision(backup.revision());
  *result.mutable_cluster() = backup.cluster();
  CredentialMerger merger(stored, master_key);
  for (proto::Backup::Record record : backup.records()) {
    const Expected<bool> is_restored = merger.merge_record(record);
    if (!is_restored) {
      return make_field_error(ErrorCode::failed_precondition, "master_key_file",
                              "no key decrypts the current secret of '{}'; add the store's key, "
                              "or pass `--revive all`",
                              record.key());
    }
    if (*is_restored) *result.add_records() = std::move(record);
  }
  const std::vector<std::string>& names = merger.get_missing_names();
  if (names.empty() || revived == RevivedCredentials::tunnels) return result;
  return make_error(ErrorCode::failed_precondition,
                    "the store lacks {} of the backup's tenants and tunnels, such as '{}', so "
                    "their credentials may have been revoked; pass `--revive tunnels` to restore "
                    "them, or `--revive all` to restore every token, password, key and CRL",
                    names.size(), names.front());
}

}  // namespace ipsecgw
