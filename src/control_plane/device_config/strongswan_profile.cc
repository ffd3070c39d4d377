#include "control_plane/device_config/client_profile.h"
#include "control_plane/device_config/swanctl_config.h"

namespace ipsecgw {
namespace {

constexpr std::string_view notice_template = R"(It is for user {user}, and needs:
#   x509ca/gateway-ca.pem: the output of `ipsecgw tenant gateway-ca {tenant}`
{credential_notice})";

constexpr std::string_view password_notice =
    R"(#   the password, in these lines at the end of this file:
#     secrets {{
#       eap {{
#         id = "{}"
#         secret = "PASSWORD"
#       }}
#     }})";

constexpr std::string_view certificate_notice = R"(#   x509/{0}.pem: the user's certificate, for {1}
#   private/{0}.pem: its key
#   x509ca/: one file for each of its authorities)";

constexpr std::string_view eap_tls_notice =
    R"(#   x509/{0}.pem: the user's certificate, which has that name as an alternative name
#   private/{0}.pem: its key
#   x509ca/: the authority of the RADIUS server's certificate)";

constexpr std::string_view sections_template = R"(    vips = 0.0.0.0, ::
    send_cert = always
    local {{
{local_settings}    }}
    remote {{
      auth = pubkey
      id = "{gateway_id}"
      cacerts = gateway-ca.pem
    }}
)";

std::string format_local_settings(const ClientProfile& profile) {
  const proto::UserRecord& user = profile.user;
  // The gateway has authenticated itself first, and selects the server.
  if (profile.uses_eap_tls) {
    return fmt::format(
        "      auth = eap-tls\n      certs = {0}.pem\n      id = \"{0}\"\n      aaa_id = %any\n",
        user.name());
  }
  if (!profile.certificate_id) {
    // Without the type, strongSwan would send a name such as 10.0.0.1 as four bytes.
    return fmt::format("      auth = eap-mschapv2\n      id = \"fqdn:{}\"\n", user.name());
  }
  // The default identity is the certificate's subject, whose attributes certificate_id may reorder.
  const bool is_subject = profile.certificate_id->type == ike::IdentityType::distinguished_name;
  return fmt::format(
      "      auth = pubkey\n      certs = {}.pem\n{}", user.name(),
      is_subject ? "" : fmt::format("      id = \"{}\"\n", ike::to_string(user.certificate_id())));
}

}  // namespace

Expected<std::string> render_strongswan_profile(const ClientProfile& profile) {
  const proto::UserRecord& user = profile.user;
  const std::string credential_notice =
      profile.uses_eap_tls ? fmt::format(eap_tls_notice, user.name())
      : profile.certificate_id
          ? fmt::format(certificate_notice, user.name(), ike::to_string(user.certificate_id()))
          : fmt::format(password_notice, "fqdn:" + user.name());
  const SwanctlAuthentication authentication{
      fmt::format(fmt::runtime(notice_template), fmt::arg("user", user.name()),
                  fmt::arg("tenant", user.tenant()),
                  fmt::arg("credential_notice", credential_notice)),
      fmt::format(fmt::runtime(sections_template),
                  fmt::arg("local_settings", format_local_settings(profile)),
                  fmt::arg("gateway_id", profile.endpoint.gateway_id()))};
  proto::TunnelRecord tunnel = profile.endpoint.tunnel_template();
  tunnel.set_tenant(profile.endpoint.tenant());
  tunnel.set_name(profile.endpoint.name());
  // The gateway narrows the address families and routes to those of the endpoint at each sign-in.
  const std::vector all_addresses{IpPrefix::parse("0.0.0.0/0").value(),
                                  IpPrefix::parse("::/0").value()};
  return render_swanctl_connection(tunnel, {.gateway_prefixes = all_addresses}, profile.group,
                                   authentication);
}

}  // namespace ipsecgw
