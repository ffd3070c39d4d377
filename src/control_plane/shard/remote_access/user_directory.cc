#include "control_plane/shard/remote_access/user_directory.h"

#include <absl/strings/ascii.h>

#include "control_plane/store/remote_users.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// Returns nullopt if user is null, or has no certificate_id.
std::optional<QualifiedName> find_certificate_key(const Stored<proto::UserRecord>* user) {
  if (user == nullptr || !user->record.has_certificate_id()) return std::nullopt;
  return QualifiedName{user->record.tenant(), ike::get_lookup_key(user->record.certificate_id())};
}

}  // namespace

UserDirectory::UserDirectory(const ClusterState& state) : state_(state) {
  const auto index_endpoint = [this](Vni vni, const auto* previous, const auto* current) {
    if (previous != nullptr) vnis_by_gateway_id_.remove_entry(previous->record.gateway_id(), vni);
    if (current != nullptr) vnis_by_gateway_id_.add_entry(current->record.gateway_id(), vni);
  };
  const auto index_user = [this](const QualifiedName& key, const auto* previous,
                                 const auto* current) {
    if (const auto certificate_key = find_certificate_key(previous)) {
      names_by_certificate_id_.remove_entry(*certificate_key, key.name);
    }
    if (const auto certificate_key = find_certificate_key(current)) {
      names_by_certificate_id_.add_entry(*certificate_key, key.name);
    }
  };
  const auto index_session = [this](TunnelIndex index, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      sessions_by_sign_in_id_.remove_entry(previous->record.remote_session().sign_in_id(), index);
    }
    if (current != nullptr && current->record.has_remote_session() &&
        !current->record.is_deleted()) {
      sessions_by_sign_in_id_.add_entry(current->record.remote_session().sign_in_id(), index);
    }
  };
  subscriptions_ = {state.endpoints.watch_entries(index_endpoint),
                    state.users.watch_entries(index_user),
                    state.tunnels.watch_entries(index_session)};
}

const Stored<proto::TunnelRecord>* UserDirectory::find_admitted_session(
    std::uint64_t sign_in_id) const {
  const std::vector<TunnelIndex> indexes = sessions_by_sign_in_id_.list_values(sign_in_id, 1);
  return indexes.empty() ? nullptr : state_.tunnels.find_entry(indexes.front());
}

const proto::RemoteEndpointRecord* UserDirectory::find_endpoint(
    const std::optional<ike::Identity>& responder_id) const {
  return responder_id ? find_by_gateway_id(responder_id->get_lookup_key()) : nullptr;
}

const proto::RemoteEndpointRecord* UserDirectory::find_endpoint_by_realm(
    std::string_view text) const {
  for (std::size_t index = text.find('@'); index != std::string_view::npos;
       index = text.find('@')) {
    text.remove_prefix(index + 1);
    // A comma ends an attribute of a distinguished name.
    const std::string realm(trim_whitespace(text.substr(0, text.find_first_of(",@"))));
    if (const auto* endpoint = find_by_gateway_id(absl::AsciiStrToLower(realm))) return endpoint;
  }
  return nullptr;
}

const proto::UserRecord* UserDirectory::find_user_by_name(
    const proto::RemoteEndpointRecord& endpoint, std::string_view user_name) const {
  const std::string name = normalize_user_name(endpoint, user_name);
  const proto::UserRecord* user = state_.users.find_record({endpoint.tenant(), name});
  // A client that names another endpoint means a user of that one.
  if (user != nullptr || find_endpoint_by_realm(name) != nullptr) return user;
  return state_.users.find_record({endpoint.tenant(), name.substr(0, name.rfind('@'))});
}

const proto::UserRecord* UserDirectory::find_user_by_certificate(
    const proto::RemoteEndpointRecord& endpoint, const ike::Identity& identity) const {
  const std::vector<std::string> names =
      names_by_certificate_id_.list_values({endpoint.tenant(), identity.get_lookup_key()}, 2);
  // The API refuses a duplicate, but a migrated store can have two spellings of one name.
  return names.size() != 1 ? nullptr : state_.users.find_record({endpoint.tenant(), names.front()});
}

const proto::RemoteEndpointRecord* UserDirectory::find_by_gateway_id(
    const std::string& gateway_id) const {
  const std::vector<Vni> vnis = vnis_by_gateway_id_.list_values(gateway_id, 1);
  return vnis.empty() ? nullptr : state_.endpoints.find_record(vnis.front());
}

}  // namespace ipsecgw
