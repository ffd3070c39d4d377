#include "control_plane/store/reencryption.h"

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

struct SecretField {
  std::string context;
  std::string* encrypted;  // Empty if the record has no such secret.
};

using SecretFields = std::vector<SecretField>;

SecretFields list_tunnel_secrets(proto::TunnelRecord& tunnel) {
  return {{get_secret_context(psk_label, tunnel), tunnel.mutable_encrypted_psk()},
          {get_secret_context(ppk_label, tunnel), tunnel.mutable_encrypted_ppk()}};
}

SecretFields list_user_secrets(proto::UserRecord& user) {
  return {{get_password_context(user), user.mutable_encrypted_password_hash()}};
}

SecretFields list_endpoint_secrets(proto::RemoteEndpointRecord& endpoint) {
  return {{get_radius_secret_context(endpoint), endpoint.mutable_encrypted_radius_secret()}};
}

SecretFields list_tenant_secrets(proto::TenantRecord& tenant) {
  if (!tenant.has_gateway_certificate()) return {};
  return {{get_uploaded_key_context(tenant),
           tenant.mutable_gateway_certificate()->mutable_encrypted_private_key()}};
}

class ReencryptionPlan {
 public:
  ReencryptionPlan(const MasterKey& master_key, std::size_t new_version_index, RandomSource& random)
      : all_keys_(master_key),
        new_key_(copy_to_secret(master_key.get_version(new_version_index))),
        random_(random) {}

  // list_secrets(key, record) returns the SecretFields of a mutable record.
  template <typename Key, typename Record, typename Lister>
  void add_table(const Table<Key, Record>& table, Lister list_secrets) {
    for (const auto& [key, entry] : table.get_entries()) {
      Record record = entry.record;
      if (reencrypt_fields(table.get_condition(key).key, list_secrets(key, record))) {
        table.add_put(transactions_.emplace_back(), key, record);
      }
    }
  }

  // Does nothing unless write puts a record of table.
  template <typename Key, typename Record>
  void reencrypt_write(const Table<Key, Record>& table, SecretFields (*list_secrets)(Record&),
                       StoreWrite& write) {
    if (!write.value || !write.key.starts_with(table.get_prefix())) return;
    Record record;
    if (decode_record(write.key, *write.value, record) == RecordStatus::intact &&
        reencrypt_fields(write.key, list_secrets(record))) {
      write.value = encode_record(write.key, record);
    }
  }

  std::vector<Transaction> take_transactions() { return std::move(transactions_); }

 private:
  bool reencrypt_fields(const std::string& store_key, const SecretFields& fields) {
    bool is_changed = false;
    for (const SecretField& field : fields) {
      if (field.encrypted->empty() || new_key_.decrypt_secret(field.context, *field.encrypted))
        continue;
      const auto secret = all_keys_.decrypt_secret(field.context, *field.encrypted);
      if (!secret) {
        log_warning("skipping a secret of store record {key}, which no key decrypts", store_key);
        continue;
      }
      *field.encrypted = new_key_.encrypt_secret(field.context, *secret, random_);
      is_changed = true;
    }
    return is_changed;
  }

  const MasterKey& all_keys_;
  const MasterKey new_key_;
  RandomSource& random_;
  std::vector<Transaction> transactions_;
};

}  // namespace

std::vector<Transaction> plan_reencryption(const ClusterState& state, const MasterKey& master_key,
                                           RandomSource& random) {
  ReencryptionPlan plan(master_key, master_key.get_version_count() - 1, random);
  plan.add_table(state.tunnels,
                 [](const auto& /*key*/, auto& tunnel) { return list_tunnel_secrets(tunnel); });
  plan.add_table(state.sessions, [&](TunnelIndex index, auto& session) {
    const proto::TunnelRecord& tunnel = state.tunnels.get_entries().at(index).record;
    if (session.handshake_revision() == 0) {
      session.set_handshake_revision(state.sessions.get_condition(index).mod_revision);
    }
    return SecretFields{
        {get_secret_context(session_state_label, tunnel), session.mutable_encrypted_state()},
        {get_secret_context(sa_set_label, tunnel), session.mutable_encrypted_sa_set()}};
  });
  plan.add_table(state.users,
                 [](const auto& /*key*/, auto& user) { return list_user_secrets(user); });
  plan.add_table(state.endpoints, [](const auto& /*key*/, auto& endpoint) {
    return list_endpoint_secrets(endpoint);
  });
  plan.add_table(state.tenants,
                 [](const auto& /*key*/, auto& tenant) { return list_tenant_secrets(tenant); });
  plan.add_table(state.gateway_authority, [](const auto& /*key*/, auto& authority) {
    return SecretFields{
        {std::string(authority_key_context), authority.mutable_encrypted_authority_key()},
        {std::string(gateway_key_context), authority.mutable_encrypted_gateway_key()}};
  });
  return plan.take_transactions();
}

void reencrypt_writes(const ClusterState& state, const MasterKey& master_key, RandomSource& random,
                      Transaction& transaction) {
  const proto::ClusterRecord* cluster = state.cluster.find_record("");
  if (cluster == nullptr || cluster->encrypted_retired_keys().empty()) return;
  const Expected<std::size_t> version_index = find_key_version(*cluster, master_key);
  if (!version_index) return;  // ClusterBootstrap ends the process.
  ReencryptionPlan plan(master_key, *version_index, random);
  for (StoreWrite& write : transaction.writes) {
    plan.reencrypt_write(state.tunnels, list_tunnel_secrets, write);
    plan.reencrypt_write(state.users, list_user_secrets, write);
    plan.reencrypt_write(state.endpoints, list_endpoint_secrets, write);
    plan.reencrypt_write(state.tenants, list_tenant_secrets, write);
  }
}

}  // namespace ipsecgw
