#include "control_plane/restore/restore_requests.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <deque>

#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/remote_access_catalog.h"
#include "control_plane/restore/tenant_matching.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/tunnel_secrets.h"

namespace ipsecgw {
namespace {

template <typename Record>
const Stored<Record>& get_current_entry(const ClusterState& state, const Stored<Record>& entry) {
  if constexpr (std::is_same_v<Record, proto::NetworkRecord>) {
    return *state.find_edited_network(entry.record.vni());
  } else {
    return entry;
  }
}

using FieldNames = std::initializer_list<std::string_view>;

// No update names these. They identify a record, or the scheduler maintains them.
constexpr auto unrestored_field_names = std::to_array<std::string_view>(
    {"uid", "index", "vni", "has_shared_psk", "former_reauth_lifetime_seconds",
     "reauth_lifetime_change_count", "is_suspended", "service_peers", "reset_count"});

RecordPaths list_changed_fields(const google::protobuf::Message& record,
                                const google::protobuf::Message& current) {
  RecordPaths paths;
  if (record.SerializeAsString() == current.SerializeAsString()) return paths;
  const google::protobuf::Descriptor& descriptor = *record.GetDescriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const auto* field = descriptor.field(index);
    if (absl::c_linear_search(unrestored_field_names, field->name())) continue;
    const auto list_if_present = [&](const google::protobuf::Message& message) {
      const bool is_present =
          field->is_repeated() || message.GetReflection()->HasField(message, field);
      return is_present ? std::vector{field} : std::vector<decltype(field)>();
    };
    if (!google::protobuf::util::MessageDifferencer().CompareWithFields(
            record, current, list_if_present(record), list_if_present(current))) {
      *paths.Add() = field->name();
    }
  }
  return paths;
}

void copy_fields(const google::protobuf::Message& source, FieldNames names,
                 google::protobuf::Message& record) {
  RecordPaths paths;
  for (const std::string_view name : names) *paths.Add() = name;
  replace_record_fields(record, source, paths);
}

template <typename Record>
QualifiedName get_name(const Record& record) {
  return {record.tenant(), record.name()};
}
QualifiedName get_name(const proto::TenantRecord& record) { return {record.name(), ""}; }

template <typename Message>
void set_name(Message& message, const QualifiedName& name) {
  message.set_tenant(name.tenant);
  message.set_name(name.name);
}
void set_name(proto::TenantRecord& record, const QualifiedName& name) {
  record.set_name(name.tenant);
}

std::string format_name(const QualifiedName& name) {
  return name.tenant.empty() || name.name.empty() ? name.tenant + name.name : format_key(name);
}

// Whether two records with one name are the same resource. A revived tunnel gets a new uid.
bool is_same_resource(const proto::TenantRecord& /*saved*/, const proto::TenantRecord& /*stored*/) {
  return true;
}
bool is_same_resource(const proto::NetworkRecord& saved, const proto::NetworkRecord& stored) {
  return saved.vni() == stored.vni();
}
bool is_same_resource(const proto::TunnelRecord& saved, const proto::TunnelRecord& stored) {
  return saved.gateway_id() == stored.gateway_id() && saved.vni() == stored.vni();
}
bool is_same_resource(const proto::RemoteEndpointRecord& saved,
                      const proto::RemoteEndpointRecord& stored) {
  return saved.gateway_id() == stored.gateway_id() && saved.vni() == stored.vni();
}
bool is_same_resource(const proto::UserRecord& saved, const proto::UserRecord& stored) {
  return saved.uid() == stored.uid();
}
bool is_same_resource(const proto::TokenRecord& saved, const proto::TokenRecord& stored) {
  return saved.digest() == stored.digest();
}

template <typename Record>
bool is_configured(const Stored<Record>& entry) {
  return !get_name(entry.record).name.empty();  // The substitute of a damaged record has no name.
}
bool is_configured(const Stored<proto::TenantRecord>& /*entry*/) { return true; }
bool is_configured(const Stored<proto::TunnelRecord>& entry) {
  return !entry.record.is_deleted() && !entry.record.has_remote_session();
}

// One resource. Either record is null if its side lacks the resource.
template <typename Record>
struct RecordPair {
  const Stored<Record>* saved = nullptr;
  const Record* stored = nullptr;
  StoreCondition condition;  // Of stored.
};

class RequestPlanner {
 public:
  RequestPlanner(const LoadedBackup& backup, const ClusterState& stored, RevivedCredentials revived)
      : backup_(*backup.state),
        stored_(stored),
        master_key_(backup.keys.master_key),
        revived_(revived),
        tenants_(backup_, stored, master_key_) {}

  Expected<std::vector<proto::AdminRequest>> plan_requests() {
    const auto tenants = pair_records(&ClusterState::tenants);
    const auto networks = pair_records(&ClusterState::networks);
    for (const auto& network : networks) {
      if (network.saved == nullptr) deleted_vnis_.insert(network.stored->vni());
    }
    const auto endpoints = pair_records(&ClusterState::endpoints);
    for (const auto& endpoint : endpoints) record_endpoint(endpoint);
    auto users = pair_records(&ClusterState::users);
    keep_radius_revocations(users);
    const auto tunnels = pair_records(&ClusterState::tunnels);
    const auto tokens = pair_records(&ClusterState::tokens);
    for (const auto& user : users) {
      if (user.saved == nullptr || user.stored == nullptr) continue;
      kept_certificate_keys_.emplace(user.stored->tenant(), get_certificate_key(*user.stored));
    }

    using Request = proto::AdminRequest;
    add_deletions(tunnels, "tunnel", &Request::mutable_delete_tunnel);
    add_deletions(endpoints, "endpoint", &Request::mutable_delete_endpoint);
    add_deletions(users, "user", &Request::mutable_delete_user);
    add_deletions(tokens, "token", &Request::mutable_delete_token);
    add_deletions(networks, "network", &Request::mutable_delete_network);
    add_deletions(tenants, "tenant", &Request::mutable_delete_tenant);
    RETURN_IF_ERROR(add_writes(tenants, "tenant"));
    RETURN_IF_ERROR(add_writes(networks, "network"));
    RETURN_IF_ERROR(add_writes(endpoints, "endpoint"));
    RETURN_IF_ERROR(add_writes(users, "user"));
    RETURN_IF_ERROR(add_writes(tunnels, "tunnel"));
    RETURN_IF_ERROR(add_writes(tokens, "token"));
    if (revived_names_.empty() || revived_ != RevivedCredentials::none) return std::move(requests_);
    return make_error(
        ErrorCode::failed_precondition,
        "the store lacks {} of the backup's tenants, tunnels and endpoints, such as "
        "{}, so their access may have been revoked; pass `--revive tunnels` to "
        "restore them, or `--revive all` to restore every token, password, key and CRL",
        revived_names_.size(), revived_names_.front());
  }

 private:
  template <typename Record>
  using RecordPairs = std::vector<RecordPair<Record>>;

  // Nothing says who a tenant is whose record in the backup is damaged, unless it is the store's.
  [[nodiscard]] bool is_tenant_unknown(const std::string& name) const {
    return backup_.tenants.get_damaged_keys().contains(name) && !tenants_.is_same(name);
  }

  template <typename Record>
  [[nodiscard]] bool has_deleted_network(const Record& stored) const {
    if constexpr (requires { stored.vni(); }) return deleted_vnis_.contains(stored.vni());
    return false;
  }

  // Those of the backup are sorted by age.
  template <typename Key, typename Record>
  [[nodiscard]] RecordPairs<Record> pair_records(Table<Key, Record> ClusterState::*table) const {
    std::map<QualifiedName, RecordPair<Record>> saved_pairs;
    for (const auto& [key, entry] : (backup_.*table).get_entries()) {
      const QualifiedName name = get_name(entry.record);
      if (!entry.is_damaged && !is_tenant_unknown(name.tenant))
        saved_pairs[name].saved = &get_current_entry(backup_, entry);
    }
    RecordPairs<Record> pairs;
    for (const auto& [key, entry] : (stored_.*table).get_entries()) {
      const QualifiedName name = get_name(entry.record);
      if (!is_configured(entry) || is_tenant_unknown(name.tenant)) continue;
      const bool is_same_tenant = tenants_.is_same(name.tenant);
      const auto match = saved_pairs.find(name);
      if (match == saved_pairs.end() && is_same_tenant &&
          (backup_.*table).get_damaged_keys().contains(key)) {
        continue;
      }
      RecordPair<Record>& pair = match != saved_pairs.end() && is_same_tenant &&
                                         !has_deleted_network(entry.record) &&
                                         is_same_resource(match->second.saved->record, entry.record)
                                     ? match->second
                                     : pairs.emplace_back();
      pair.stored = &get_current_entry(stored_, entry).record;
      if constexpr (std::is_same_v<Record, proto::NetworkRecord>) {
        // A network has no credential that a concurrent change could revoke, and a tenant may
        // change its routes more often than a plan can be made.
        pair.condition = pair.saved != nullptr ? stored_.tenants.get_condition(name.tenant)
                                               : stored_.get_edited_network_condition(key);
      } else {
        pair.condition = (stored_.*table).get_condition(key);
      }
    }
    for (auto& [name, pair] : saved_pairs) pairs.push_back(std::move(pair));
    std::ranges::stable_sort(pairs, {}, [](const RecordPair<Record>& pair) {
      return pair.saved == nullptr ? 0 : pair.saved->create_revision;
    });
    return pairs;
  }

  void record_endpoint(const RecordPair<proto::RemoteEndpointRecord>& pair) {
    if (pair.saved == nullptr) return;
    // Its RADIUS servers and groups stay, as in select_credentials().
    const auto& endpoint = pair.stored != nullptr ? *pair.stored : pair.saved->record;
    if (pair.stored == nullptr) revived_endpoints_.insert(get_name(endpoint));
    if (!endpoint.radius_servers().empty()) radius_networks_[endpoint.tenant()] = endpoint.name();
  }

  // A revoked user also blocks the RADIUS server's user of that name, so its deletion would undo a
  // revocation. It gets a saved record, without the networks that the restore deletes.
  void keep_radius_revocations(RecordPairs<proto::UserRecord>& users) {
    if (revives_all()) return;
    std::set<QualifiedName> kept_names;
    for (RecordPair<proto::UserRecord>& pair : users) {
      if (pair.saved != nullptr || !pair.stored->is_revoked() ||
          !tenants_.is_same(pair.stored->tenant()) ||
          !radius_networks_.contains(pair.stored->tenant())) {
        continue;
      }
      proto::UserRecord& user = kept_users_.emplace_back().record = *pair.stored;
      user.clear_networks();
      for (const std::string& network : pair.stored->networks()) {
        const auto vni = stored_.get_networks_by_name().find({user.tenant(), network});
        if (vni != stored_.get_networks_by_name().end() && !deleted_vnis_.contains(vni->second)) {
          user.add_networks(network);
        }
      }
      if (user.networks().empty()) user.add_networks(radius_networks_.at(user.tenant()));
      pair.saved = &kept_users_.back();
      kept_names.insert(get_name(user));
    }
    // The backup may have an earlier user of that name.
    std::erase_if(users, [&](const RecordPair<proto::UserRecord>& pair) {
      return pair.stored == nullptr && kept_names.contains(get_name(pair.saved->record));
    });
  }

  // Returns the request's change.
  proto::AdminRequest& add_request(std::string_view verb, std::string_view noun,
                                   const QualifiedName& name, const StoreCondition& condition) {
    proto::AdminRequest& request = requests_.emplace_back();
    proto::AuditEntry& entry = *request.mutable_audit_entry();
    entry.set_is_operator(true);
    entry.set_tenant(name.tenant);
    entry.set_operation(fmt::format("{}_{}", verb, noun));
    entry.set_resource(format_name(name));
    entry.set_details("by a restore");
    request.mutable_conditional()->set_key(condition.key);
    request.mutable_conditional()->set_mod_revision(condition.mod_revision);
    return *request.mutable_conditional()->mutable_request();
  }

  template <typename Record, typename Name>
  void add_deletions(const RecordPairs<Record>& pairs, std::string_view noun,
                     Name* (proto::AdminRequest::*select_change)()) {
    for (const RecordPair<Record>& pair : pairs) {
      if (pair.saved != nullptr) continue;
      const QualifiedName name = get_name(*pair.stored);
      Name& target = *(add_request("delete", noun, name, pair.condition).*select_change)();
      if constexpr (std::is_same_v<Name, std::string>) {
        target = name.tenant;
      } else {
        set_name(target, name);
      }
    }
  }

  // Updates come first, because they may free what a creation needs.
  template <typename Record>
  Expected<void> add_writes(const RecordPairs<Record>& pairs, std::string_view noun) {
    for (const bool is_creation : {false, true}) {
      for (const RecordPair<Record>& pair : pairs) {
        if (pair.saved == nullptr || is_creation != (pair.stored == nullptr)) continue;
        Record record = pair.saved->record;
        if (!select_credentials(record, pair.stored)) continue;
        if constexpr (requires { tenants_.check_ownership(record); }) {
          RETURN_IF_ERROR(tenants_.check_ownership(record));
        }
        if (is_creation) {
          add_creation(record, noun);
        } else {
          add_update(record, pair, noun);
        }
      }
    }
    return {};
  }

  template <typename Record>
  void add_creation(const Record& record, std::string_view noun) {
    const QualifiedName name = get_name(record);
    StoreCondition condition = stored_.tenants.get_condition(name.tenant);
    // The stored tenant of that name is deleted first.
    if (!tenants_.is_same(name.tenant)) condition.mod_revision = name.name.empty() ? 0 : -1;
    proto::AdminRequest& change = add_request("create", noun, name, condition);
    if constexpr (std::is_same_v<Record, proto::TunnelRecord>) {
      *change.mutable_create_tunnel()->mutable_tunnel() = record;
      change.mutable_create_tunnel()->set_network(get_network_name(record.vni()));
    } else {
      select_field(change, "create_" + std::string(noun)).CopyFrom(record);
    }
  }

  template <typename Record>
  void add_update(const Record& record, const RecordPair<Record>& pair, std::string_view noun) {
    RecordPaths paths = list_changed_fields(record, *pair.stored);
    if constexpr (std::is_same_v<Record, proto::TenantRecord>) {
      // The substitute of a damaged record has another uid than the tenant's logs and usage.
      if (stored_.tenants.get_damaged_keys().contains(record.name())) *paths.Add() = "uid";
    }
    if (paths.empty()) return;
    const QualifiedName name = get_name(record);
    Record values;
    set_name(values, name);
    replace_record_fields(values, record, paths);
    auto& update = select_field(add_request("update", noun, name, pair.condition),
                                "update_" + std::string(noun));
    select_field(update, std::string(noun)).CopyFrom(values);
    for (const std::string& path : paths) {
      update.GetReflection()->AddString(&update, update.GetDescriptor()->FindFieldByName("paths"),
                                        path);
    }
  }

  static google::protobuf::Message& select_field(google::protobuf::Message& message,
                                                 const std::string& name) {
    return *message.GetReflection()->MutableMessage(&message,
                                                    message.GetDescriptor()->FindFieldByName(name));
  }

  // The store's network stays if the backup's is damaged.
  [[nodiscard]] std::string get_network_name(Vni vni) const {
    const ClusterState& state =
        backup_.networks.get_damaged_keys().contains(vni) ? stored_ : backup_;
    const proto::NetworkRecord* network = state.networks.find_record(vni);
    return network == nullptr ? "" : network->name();
  }

  [[nodiscard]] bool revives_all() const { return revived_ == RevivedCredentials::all; }

  static bool is_same_secret(const Expected<SecretBytes>& saved,
                             const Expected<SecretBytes>& stored) {
    return saved && stored && *saved == *stored;
  }

  // Each gives its first argument the credentials that it is to have, and returns whether it is to
  // be restored. stored is null for a creation. An unchanged secret keeps its ciphertext.
  bool select_credentials(proto::TenantRecord& tenant, const proto::TenantRecord* stored) {
    if (stored == nullptr || stored_.tenants.get_damaged_keys().contains(tenant.name())) {
      revived_names_.push_back(fmt::format("tenant '{}'", tenant.name()));
    } else if (!revives_all()) {
      copy_fields(*stored,
                  {"ca_bundle", "revocation_lists", "verified_identities", "gateway_certificate"},
                  tenant);
    } else if (absl::c_equal(tenant.gateway_certificate().chain(),
                             stored->gateway_certificate().chain())) {
      copy_fields(*stored, {"gateway_certificate"}, tenant);
    }
    return true;
  }

  static bool select_credentials(proto::NetworkRecord& network,
                                 const proto::NetworkRecord* stored) {
    // The scheduler derives it from the endpoint.
    if (stored != nullptr) network.set_service_address(stored->service_address());
    return true;
  }

  bool select_credentials(proto::RemoteEndpointRecord& endpoint,
                          const proto::RemoteEndpointRecord* stored) {
    if (stored == nullptr) {
      revived_names_.push_back(fmt::format("endpoint '{}'", format_key(get_name(endpoint))));
    } else if (!revives_all()) {
      // Groups and routes are one policy. A mix of two states can permit more than either.
      const auto uses_groups = [](const proto::RemoteEndpointRecord& record) {
        return record.requires_group() || !record.group_routes().empty();
      };
      if (uses_groups(endpoint) || uses_groups(*stored)) copy_fields(*stored, {"routes"}, endpoint);
      copy_fields(*stored,
                  {"radius_servers", "encrypted_radius_secret", "service_address", "group_routes",
                   "requires_group"},
                  endpoint);
    } else if (is_same_secret(decrypt_radius_secret(master_key_, endpoint),
                              decrypt_radius_secret(master_key_, *stored))) {
      endpoint.set_encrypted_radius_secret(stored->encrypted_radius_secret());
    }
    return true;
  }

  // Nodes may still report the deleted tunnel's traffic under its uid, so a revived one gets
  // another.
  bool select_credentials(proto::TunnelRecord& tunnel, const proto::TunnelRecord* stored) {
    const Expected<SecretBytes> psk = decrypt_psk(master_key_, tunnel);
    const Expected<SecretBytes> ppk = decrypt_ppk(master_key_, tunnel);
    tunnel.set_uid(stored != nullptr ? stored->uid() : random_.generate_integer<std::uint64_t>());
    if (stored == nullptr) {
      revived_names_.push_back(fmt::format("tunnel '{}'", format_key(get_name(tunnel))));
      tunnel.clear_former_reauth_lifetime_seconds();
      tunnel.clear_reauth_lifetime_change_count();
    } else if (!revives_all()) {
      copy_fields(*stored,
                  {"peer_id", "uses_certificates", "encrypted_psk", "encrypted_ppk", "ppk_id"},
                  tunnel);
      if (stored->is_disabled()) tunnel.set_is_disabled(true);
      return true;
    }
    if (stored != nullptr && is_same_secret(psk, decrypt_psk(master_key_, *stored))) {
      tunnel.set_encrypted_psk(stored->encrypted_psk());
    } else if (psk) {
      encrypt_psk(master_key_, random_, *psk, tunnel);
    }
    if (stored != nullptr && is_same_secret(ppk, decrypt_ppk(master_key_, *stored))) {
      tunnel.set_encrypted_ppk(stored->encrypted_ppk());
    } else if (ppk) {
      encrypt_ppk(master_key_, random_, *ppk, tunnel);
    }
    return true;
  }

  bool select_credentials(proto::UserRecord& user, const proto::UserRecord* stored) const {
    const auto decrypt_hash = [&](const proto::UserRecord& record) {
      return master_key_.decrypt_secret(get_password_context(record),
                                        record.encrypted_password_hash());
    };
    if (revives_all()) {
      if (stored != nullptr && is_same_secret(decrypt_hash(user), decrypt_hash(*stored))) {
        user.set_encrypted_password_hash(stored->encrypted_password_hash());
      }
    } else if (stored == nullptr) {
      disable_user(user);
      if (kept_certificate_keys_.contains({user.tenant(), get_certificate_key(user)})) {
        user.clear_certificate_id();
      }
    } else {
      std::vector<std::string> networks;
      absl::c_copy_if(user.networks(), std::back_inserter(networks), [&](const std::string& name) {
        // A revived endpoint has the backup's group_routes, which may not restrict a later group.
        return absl::c_linear_search(stored->networks(), name) &&
               (!revived_endpoints_.contains({user.tenant(), name}) ||
                absl::c_equal(user.groups(), stored->groups()));
      });
      if (!networks.empty()) user.mutable_networks()->Assign(networks.begin(), networks.end());
      user.set_is_revoked(user.is_revoked() || stored->is_revoked());
      copy_fields(*stored, {"certificate_id", "encrypted_password_hash", "groups"}, user);
      if (networks.empty()) disable_user(user);
    }
    return true;
  }

  // With RADIUS, a revocation would also lock out the server's user of that name.
  void disable_user(proto::UserRecord& user) const {
    if (!radius_networks_.contains(user.tenant())) return user.set_is_revoked(true);
    user.clear_encrypted_password_hash();
    user.clear_certificate_id();
  }

  bool select_credentials(proto::TokenRecord& token, const proto::TokenRecord* stored) const {
    if (revives_all()) return true;
    if (stored != nullptr && stored->is_read_only()) token.set_is_read_only(true);
    return stored != nullptr;
  }

  const ClusterState& backup_;
  const ClusterState& stored_;
  const MasterKey& master_key_;
  RevivedCredentials revived_;
  TenantMatching tenants_;
  SecureRandom random_;
  std::set<Vni> deleted_vnis_;
  std::set<QualifiedName> revived_endpoints_;
  std::map<std::string, std::string> radius_networks_;  // One of each tenant that uses RADIUS.
  std::deque<Stored<proto::UserRecord>> kept_users_;
  std::set<std::pair<std::string, std::string>> kept_certificate_keys_;  // With their tenants.
  std::vector<std::string> revived_names_;  // Of the tenants, tunnels and endpoints.
  std::vector<proto::AdminRequest> requests_;
};

}  // namespace

Expected<std::vector<proto::AdminRequest>> plan_restore_requests(const LoadedBackup& backup,
                                                                 const ClusterState& stored,
                                                                 RevivedCredentials revived) {
  return RequestPlanner(backup, stored, revived).plan_requests();
}

const proto::GatewayAuthorityRecord* find_restored_authority(const LoadedBackup& backup,
                                                             const ClusterState& stored,
                                                             RevivedCredentials revived) {
  const auto* saved = backup.state->gateway_authority.find_record("");
  const auto* current = stored.gateway_authority.find_record("");
  if (saved == nullptr || current == nullptr ||
      !backup.keys.master_key.decrypt_secret(authority_key_context,
                                             current->encrypted_authority_key())) {
    return saved;
  }
  const bool is_replaced = saved->certificate() != current->certificate();
  return is_replaced && revived == RevivedCredentials::all ? saved : nullptr;
}

}  // namespace ipsecgw
