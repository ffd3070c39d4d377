// A PowerShell script that adds a connection to the IKEv2 client of Windows.
#include <absl/strings/str_replace.h>

#include "control_plane/device_config/client_profile.h"
#include "control_plane/ike/algorithm_policy.h"

namespace ipsecgw {
namespace {

using ike::Cipher, ike::DhGroup, ike::Integrity;

constexpr std::string_view script_template = R"(# Adds an IKEv2 connection. Not tested on Windows.
#Requires -RunAsAdministrator
$ErrorActionPreference = 'Stop'
$authorityFile = New-TemporaryFile
Set-Content -Path $authorityFile -Value {authority}
Import-Certificate -FilePath $authorityFile -CertStoreLocation 'Cert:\LocalMachine\Root'
Remove-Item -Path $authorityFile
Remove-VpnConnection -Name {name} -ErrorAction 'SilentlyContinue' -Force
Add-VpnConnection -Name {name} -ServerAddress {address} -TunnelType 'Ikev2' `
    -EncryptionLevel 'Required' -AuthenticationMethod {method}{split_switch} -Force
Set-VpnConnectionIPsecConfiguration -ConnectionName {name} -Force `
    {ike_arguments} `
    {esp_arguments}
{route_commands}Write-Output -InputObject {instruction}
)";

// text is ASCII, so it has none of the typographic quotes at which PowerShell also ends a string.
std::string quote_literal(const std::string& text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

Expected<std::string> format_ike_arguments(const ike::IkePolicy& policy) {
  ASSIGN_OR_RETURN(const char* cipher,
                   select_client_algorithm("ike_ciphers", policy.ciphers,
                                           {{Cipher::aes_256_cbc, "AES256"},
                                            {Cipher::aes_256_gcm, "GCMAES256"},
                                            {Cipher::aes_128_cbc, "AES128"},
                                            {Cipher::aes_128_gcm, "GCMAES128"}}));
  ASSIGN_OR_RETURN(const char* hash,
                   select_client_algorithm(
                       "ike_hashes", policy.integrity_algorithms,
                       {{Integrity::hmac_sha256, "SHA256"}, {Integrity::hmac_sha384, "SHA384"}}));
  ASSIGN_OR_RETURN(const char* group, select_client_algorithm("ike_groups", policy.groups,
                                                              {{DhGroup::p_256, "ECP256"},
                                                               {DhGroup::p_384, "ECP384"},
                                                               {DhGroup::modp_2048, "Group14"}}));
  return fmt::format("-EncryptionMethod '{}' -IntegrityCheckMethod '{}' -DHGroup '{}'", cipher,
                     hash, group);
}

Expected<std::string> format_esp_arguments(const ike::EspPolicy& policy) {
  ASSIGN_OR_RETURN(const std::string_view cipher,
                   select_client_algorithm("esp_ciphers", policy.ciphers,
                                           {{Cipher::aes_256_gcm, "GCMAES256"},
                                            {Cipher::aes_128_gcm, "GCMAES128"},
                                            {Cipher::aes_256_cbc, "AES256"},
                                            {Cipher::aes_128_cbc, "AES128"}}));
  std::string_view integrity = cipher;
  if (!cipher.starts_with("GCM")) {
    ASSIGN_OR_RETURN(integrity, select_client_algorithm("esp_hashes", policy.integrity_algorithms,
                                                        {{Integrity::hmac_sha256, "SHA256128"}}));
  }
  ASSIGN_OR_RETURN(const char* group, select_client_algorithm("esp_groups", policy.groups,
                                                              {{DhGroup::p_256, "ECP256"},
                                                               {DhGroup::p_384, "ECP384"},
                                                               {DhGroup::modp_2048, "PFS2048"},
                                                               {DhGroup::none, "None"}}));
  return fmt::format(
      "-CipherTransformConstants '{}' -AuthenticationTransformConstants '{}' -PfsGroup '{}'",
      cipher, integrity, group);
}

// Windows sends no responder identity, so the user's own identity must name the endpoint.
Expected<std::string> format_instruction(const ClientProfile& profile) {
  const std::string realm = '@' + profile.endpoint.gateway_id();
  const std::string qualified_name = profile.user.name() + realm;
  if (!profile.certificate_id) return "Sign in with the user name " + qualified_name;
  if (profile.user.certificate_id().find(realm) == std::string::npos) {
    return make_error(ErrorCode::failed_precondition,
                      "this device needs a certificate_id that names the endpoint, such as CN={}",
                      qualified_name);
  }
  return "The computer's personal store needs the certificate and key of " +
         profile.user.certificate_id();
}

}  // namespace

Expected<std::string> render_windows_profile(const ClientProfile& profile) {
  RETURN_IF_ERROR(profile.check_standard_ports());
  const proto::TunnelRecord& tunnel = profile.endpoint.tunnel_template();
  ASSIGN_OR_RETURN(const auto ike_arguments, format_ike_arguments(ike::make_ike_policy(tunnel)));
  ASSIGN_OR_RETURN(const auto esp_arguments, format_esp_arguments(ike::make_esp_policy(tunnel)));
  ASSIGN_OR_RETURN(const std::string instruction, format_instruction(profile));
  const std::string name = quote_literal(profile.get_connection_name());
  std::string route_commands;
  for (const IpPrefix& route : profile.routes) {
    if (route.length == 0) continue;
    route_commands +=
        fmt::format("Add-VpnConnectionRoute -ConnectionName {} -DestinationPrefix '{}'\n", name,
                    route.to_string());
  }
  const bool has_default_route = std::ranges::count(profile.routes, 0, &IpPrefix::length) > 0;
  return fmt::format(
      fmt::runtime(script_template), fmt::arg("authority", quote_literal(profile.authority_pem)),
      fmt::arg("name", name), fmt::arg("address", quote_literal(profile.get_gateway_address())),
      fmt::arg("method",
               profile.certificate_id ? "'MachineCertificate'" : "'Eap' -RememberCredential"),
      fmt::arg("split_switch", has_default_route ? "" : " -SplitTunneling"),
      fmt::arg("ike_arguments", ike_arguments), fmt::arg("esp_arguments", esp_arguments),
      fmt::arg("route_commands", route_commands),
      fmt::arg("instruction", quote_literal(instruction)));
}

}  // namespace ipsecgw
