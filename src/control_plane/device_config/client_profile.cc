#include "control_plane/device_config/client_profile.h"

#include <absl/algorithm/container.h>

#include "control_plane/catalog/not_found_error.h"
#include "control_plane/ike/network_selectors.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {
namespace {

Expected<const proto::RemoteEndpointRecord*> find_endpoint(
    const ClusterState& state, const proto::UserRecord& user,
    const std::optional<std::string>& network) {
  if (network ? !absl::c_linear_search(user.networks(), *network) : user.networks_size() != 1) {
    return make_field_error(ErrorCode::invalid_argument, "network", "expected one of {}, got {}",
                            fmt::join(user.networks(), ", "), network.value_or("none"));
  }
  const QualifiedName name{user.tenant(), network.value_or(user.networks(0))};
  const auto entry = state.get_endpoints_by_name().find(name);
  if (entry == state.get_endpoints_by_name().end()) return make_not_found_error("endpoint", name);
  return state.endpoints.find_record(entry->second);
}

}  // namespace

Expected<ClientProfile> ClientProfile::create(const ClusterState& state,
                                              const proto::UserRecord& user,
                                              const std::optional<std::string>& network,
                                              std::optional<SignInMethod> method) {
  const bool has_password = !user.encrypted_password_hash().empty();
  const bool uses_password = method ? *method == SignInMethod::password : has_password;
  if (uses_password ? !has_password : !user.has_certificate_id()) {
    return make_error(ErrorCode::failed_precondition, "user '{}' has no {}", user.name(),
                      !method         ? "password or certificate_id"
                      : uses_password ? "password"
                                      : "certificate_id");
  }
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint(state, user, network));
  ASSIGN_OR_RETURN(ClientProfile profile, create_for_endpoint(state, user, *endpoint));
  if (!uses_password) {
    profile.certificate_id = ike::Identity::from_proto(user.certificate_id());
    const proto::TenantRecord* tenant = state.tenants.find_record(user.tenant());
    if (tenant != nullptr && tenant->ca_bundle().certificates_size() == 1) {
      profile.client_authority_pem = crypto::encode_pem(
          as_byte_span(tenant->ca_bundle().certificates(0)), crypto::certificate_label);
    }
  }
  return profile;
}

Expected<ClientProfile> ClientProfile::create_for_endpoint(
    const ClusterState& state, const proto::UserRecord& user,
    const proto::RemoteEndpointRecord& endpoint) {
  const proto::NetworkRecord& network_record = *state.networks.find_record(endpoint.vni());
  const auto* group = state.frontend_groups.find_record(network_record.frontend_group());
  const auto* authority = state.gateway_authority.find_record("");
  if (group == nullptr || authority == nullptr) {
    return make_error(ErrorCode::unavailable,
                      "front-end group '{}' has no address or certificate yet",
                      network_record.frontend_group());
  }
  ClientProfile profile{user, endpoint, *group, authority->certificate()};
  profile.routes = list_user_routes(endpoint, user.groups());
  if (profile.routes.empty()) profile.routes = ike::list_selector_prefixes(network_record);
  return profile;
}

std::string ClientProfile::get_connection_name() const {
  return fmt::format("{}-{}", endpoint.tenant(), endpoint.name());
}

std::string ClientProfile::get_gateway_address() const {
  return to_ip_address(group.nat_t_endpoint().address()).to_string();
}

Expected<void> ClientProfile::check_standard_ports() const {
  if (group.ike_endpoint().port() == 500 && group.nat_t_endpoint().port() == 4500) return {};
  return make_error(ErrorCode::failed_precondition,
                    "this device needs UDP ports 500 and 4500, but the gateway uses {} and {}",
                    group.ike_endpoint().port(), group.nat_t_endpoint().port());
}

}  // namespace ipsecgw
