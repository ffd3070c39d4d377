// Configurations for remote clients. None contains a secret.
#pragma once

#include <fmt/format.h>

#include <optional>

#include "control_plane/ike/encoding/algorithm_names.h"
#include "control_plane/ike/policy.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

enum class SignInMethod { password, certificate };
enum class ClientKeyType { rsa, ecdsa256, ecdsa384, ecdsa521 };

// A view of the mirror that is valid until its next update.
struct ClientProfile {
  // The defaults are the user's only network, and the password if the user has one.
  [[nodiscard]] static Expected<ClientProfile> create(const ClusterState& state,
                                                      const proto::UserRecord& user,
                                                      const std::optional<std::string>& network,
                                                      std::optional<SignInMethod> method);

  // user has only the name and the groups that the endpoint's RADIUS server knows.
  [[nodiscard]] static Expected<ClientProfile> create_for_endpoint(
      const ClusterState& state, const proto::UserRecord& user,
      const proto::RemoteEndpointRecord& endpoint);

  [[nodiscard]] std::string get_connection_name() const;
  [[nodiscard]] std::string get_gateway_address() const;
  // The clients of Apple and Windows cannot use other ports than 500 and 4500.
  [[nodiscard]] Expected<void> check_standard_ports() const;

  const proto::UserRecord& user;
  const proto::RemoteEndpointRecord& endpoint;
  const proto::FrontendGroupRecord& group;
  const std::string& authority_pem;
  std::optional<ike::Identity> certificate_id;  // Unset if the user signs in with the password.
  std::vector<IpPrefix> routes;
  // The authority of the user's certificate. Empty unless the tenant has exactly one.
  std::string client_authority_pem;
  ClientKeyType key_type = ClientKeyType::rsa;  // Of the user's certificate.
  bool uses_eap_tls = false;                    // Only for strongSwan.
};

[[nodiscard]] Expected<std::string> render_strongswan_profile(const ClientProfile& profile);
[[nodiscard]] Expected<std::string> render_apple_profile(const ClientProfile& profile);
[[nodiscard]] Expected<std::string> render_windows_profile(const ClientProfile& profile);

// A native client takes one algorithm of each kind. Returns its name for the first one of supported
// that allowed has. field is the endpoint's field for allowed.
template <typename Name = const char*, typename Algorithm>
[[nodiscard]] Expected<Name> select_client_algorithm(
    std::string_view field, const std::vector<Algorithm>& allowed,
    const std::vector<std::pair<Algorithm, Name>>& supported) {
  std::vector<Algorithm> candidates;
  for (const auto& [algorithm, name] : supported) {
    if (std::ranges::count(allowed, algorithm) > 0) return name;
    candidates.push_back(algorithm);
  }
  return make_error(ErrorCode::failed_precondition,
                    "the endpoint's {} must have one of {} for this device", field,
                    fmt::join(ike::list_names(candidates), ", "));
}

}  // namespace ipsecgw
