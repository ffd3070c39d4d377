#include "control_plane/shard/user_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// Returns nullopt if user is null, or if its certificate_id is empty or does not parse.
std::optional<QualifiedName> find_certificate_key(const Stored<proto::UserRecord>* user) {
  if (user == nullptr) return std::nullopt;
  const Expected<ike::Identity> identity = ike::Identity::parse(user->record.certificate_id());
  if (!identity) return std::nullopt;
  return QualifiedName{user->record.tenant(), identity->get_lookup_key()};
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
    if (previous != nullptr && previous->record.has_remote_session()) {
      sessions_by_user_.remove_entry(
          {previous->record.tenant(), previous->record.remote_session().user()}, index);
    }
    if (current != nullptr && current->record.has_remote_session()) {
      sessions_by_user_.add_entry(
          {current->record.tenant(), current->record.remote_session().user()}, index);
    }
  };
  subscriptions_ = {state.endpoints.watch_entries(index_endpoint),
                    state.users.watch_entries(index_user),
                    state.tunnels.watch_entries(index_session)};
}

const proto::TunnelRecord* UserDirectory::find_device_session(
    const proto::OpenSessionRequest& opening, Vni vni, const Endpoint& source) const {
  const proto::UserRecord* user =
      state_.users.find_record({opening.tenant(), opening.session().user()});
  if (user == nullptr || user->uid() != opening.user_uid()) return nullptr;
  for (const TunnelIndex index : sessions_by_user_.list_values({user->tenant(), user->name()})) {
    const proto::TunnelRecord& tunnel = *state_.tunnels.find_record(index);
    const proto::SessionRecord* session = state_.sessions.find_record(index);
    const bool has_requested_address =
        absl::c_any_of(tunnel.remote_prefixes(), [&](const proto::IpPrefix& lease) {
          return absl::c_linear_search(opening.requested_addresses(), lease.address());
        });
    if (has_requested_address && !tunnel.is_deleted() && tunnel.vni() == vni &&
        session != nullptr && session->has_peer() && to_endpoint(session->peer()) == source &&
        tunnel.remote_session().uses_password() == opening.session().uses_password()) {
      return &tunnel;
    }
  }
  return nullptr;
}

bool UserDirectory::has_predecessor(const proto::TunnelRecord& session) const {
  const auto is_leased = [&](const proto::IpPrefix& prefix) {
    return absl::c_any_of(session.remote_prefixes(),
                          [&](const auto& lease) { return lease.address() == prefix.address(); });
  };
  return absl::c_any_of(
      sessions_by_user_.list_values({session.tenant(), session.remote_session().user()}),
      [&](TunnelIndex index) {
        const proto::TunnelRecord& other = *state_.tunnels.find_record(index);
        return index != session.index() && other.vni() == session.vni() &&
               absl::c_any_of(other.remote_prefixes(), is_leased);
      });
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
