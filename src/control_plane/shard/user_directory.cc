#include "control_plane/shard/user_directory.h"

#include <absl/strings/ascii.h>

#include "shared/common/text.h"

namespace ipsecgw {
namespace {

QualifiedName get_certificate_key(const proto::UserRecord& user) {
  return {user.tenant(), ike::Identity::parse(user.certificate_id()).value().get_lookup_key()};
}

}  // namespace

UserDirectory::UserDirectory(const ClusterState& state) : state_(state) {
  const auto index_endpoint = [this](Vni vni, const auto* previous, const auto* current) {
    if (previous != nullptr) vnis_by_gateway_id_.remove_entry(previous->record.gateway_id(), vni);
    if (current != nullptr) vnis_by_gateway_id_.add_entry(current->record.gateway_id(), vni);
  };
  const auto index_user = [this](const QualifiedName& key, const auto* previous,
                                 const auto* current) {
    if (previous != nullptr && !previous->record.certificate_id().empty()) {
      names_by_certificate_id_.remove_entry(get_certificate_key(previous->record), key.name);
    }
    if (current != nullptr && !current->record.certificate_id().empty()) {
      names_by_certificate_id_.add_entry(get_certificate_key(current->record), key.name);
    }
  };
  subscriptions_ = {state.endpoints.watch_entries(index_endpoint),
                    state.users.watch_entries(index_user)};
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
  std::string name = absl::AsciiStrToLower(std::string(trim_whitespace(user_name)));
  if (const std::string realm = '@' + endpoint.gateway_id(); name.ends_with(realm)) {
    name.resize(name.size() - realm.size());
  }
  return state_.users.find_record({endpoint.tenant(), name});
}

const proto::UserRecord* UserDirectory::find_user_by_certificate(
    const proto::RemoteEndpointRecord& endpoint, const ike::Identity& identity) const {
  const std::vector<std::string> names =
      names_by_certificate_id_.list_values({endpoint.tenant(), identity.get_lookup_key()}, 1);
  return names.empty() ? nullptr : state_.users.find_record({endpoint.tenant(), names.front()});
}

const proto::RemoteEndpointRecord* UserDirectory::find_by_gateway_id(
    const std::string& gateway_id) const {
  const std::vector<Vni> vnis = vnis_by_gateway_id_.list_values(gateway_id, 1);
  return vnis.empty() ? nullptr : state_.endpoints.find_record(vnis.front());
}

}  // namespace ipsecgw
