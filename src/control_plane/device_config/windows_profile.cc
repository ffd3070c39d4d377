// A PowerShell script that adds a connection to the IKEv2 client of Windows.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "control_plane/device_config/client_profile.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/store/gateway_id.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using ike::Cipher, ike::DhGroup, ike::Integrity;

constexpr std::string_view script_template = R"(# Adds an IKEv2 connection. Not tested on Windows.
#Requires -RunAsAdministrator
$ErrorActionPreference = 'Stop'
$certificateFile = New-TemporaryFile
Set-Content -Path $certificateFile -Value {authority}
Import-Certificate -FilePath $certificateFile -CertStoreLocation 'Cert:\LocalMachine\Root'
{issuer_commands}Remove-Item -Path $certificateFile
# Windows accepts the gateway's certificate only for a host name.
$hostsEntry = {hosts_entry}
$hostsFile = Join-Path -Path $env:SystemRoot -ChildPath 'System32\drivers\etc\hosts'
if ((Get-Content -Path $hostsFile) -notcontains $hostsEntry) {{ Add-Content -Path $hostsFile -Value '', $hostsEntry }}
Remove-VpnConnection -Name {name} -AllUserConnection -ErrorAction 'SilentlyContinue' -Force
Add-VpnConnection -Name {name} -AllUserConnection -ServerAddress {host_name} -TunnelType 'Ikev2' `
    -EncryptionLevel 'Required' {connection_arguments} -Force
Set-VpnConnectionIPsecConfiguration -ConnectionName {name} -AllUserConnection -Force `
    {ike_arguments} `
    {esp_arguments}
{route_commands}# Without this setting, which has no cmdlet, an address such as 10.9.0.1 adds a route to 10.0.0.0/8.
$phoneBook = Join-Path -Path $env:ProgramData -ChildPath 'Microsoft\Network\Connections\Pbk\rasphone.pbk'
$settingPattern = {setting_pattern}
[IO.File]::WriteAllText($phoneBook, ([IO.File]::ReadAllText($phoneBook) -replace $settingPattern, '${{1}}1'))
Write-Output -InputObject {instruction}
)";

constexpr std::string_view issuer_template = R"(Set-Content -Path $certificateFile -Value {}
$issuer = New-Object -TypeName 'Security.Cryptography.X509Certificates.X509Certificate2' `
    -ArgumentList $certificateFile.FullName
)";

// text is ASCII, so it has none of the typographic quotes at which PowerShell also ends a string.
std::string quote_literal(const std::string& text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

// MODP comes first, because Windows is reported to refuse the RSA key of the gateway with ECP.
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
                                                              {{DhGroup::modp_2048, "Group14"},
                                                               {DhGroup::p_256, "ECP256"},
                                                               {DhGroup::p_384, "ECP384"}}));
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

// Windows sends no responder identity, so the user's own identity must name the endpoint. That of
// a machine certificate is its subject, whose common name is too short for a name and a gateway_id.
Expected<std::string> format_instruction(const ClientProfile& profile) {
  const std::string realm = '@' + profile.endpoint.gateway_id();
  if (!profile.certificate_id) return "Sign in with the user name " + profile.user.name() + realm;
  if (profile.certificate_id->type != ike::IdentityType::distinguished_name ||
      !absl::StrContains(absl::AsciiStrToLower(ike::to_string(profile.user.certificate_id())),
                         realm)) {
    return make_error(ErrorCode::failed_precondition,
                      "this device needs a certificate_id that is a subject and names the "
                      "endpoint, such as CN={}, OU={}",
                      profile.user.name(), realm);
  }
  return "The computer's personal store needs the certificate and key of " +
         ike::to_string(profile.user.certificate_id());
}

bool is_ipv4_default_route(const IpPrefix& route) {
  return route.length == 0 && route.address.is_ipv4();
}

std::string format_connection_arguments(const ClientProfile& profile) {
  std::string arguments = profile.certificate_id
                              ? "-AuthenticationMethod 'MachineCertificate'"
                              : "-AuthenticationMethod 'Eap' -RememberCredential";
  if (!profile.client_authority_pem.empty())
    arguments += " -MachineCertificateIssuerFilter $issuer";
  if (std::ranges::none_of(profile.routes, is_ipv4_default_route)) arguments += " -SplitTunneling";
  if (!profile.endpoint.dns_domains().empty()) {
    arguments += " -DnsSuffix " + quote_literal(profile.endpoint.dns_domains(0));
  }
  return arguments;
}

// Without split tunnelling, Windows adds a default route only for IPv4.
std::string format_route_commands(const ClientProfile& profile) {
  std::vector<std::string> prefixes;
  for (const IpPrefix& route : profile.routes) {
    if (route.length > 0) {
      prefixes.push_back(route.to_string());
    } else if (!route.address.is_ipv4()) {
      prefixes.insert(prefixes.end(), {"::/1", "8000::/1"});
    }
  }
  std::string commands;
  for (const std::string& prefix : prefixes) {
    commands += fmt::format(
        "Add-VpnConnectionRoute -ConnectionName {} -AllUserConnection -DestinationPrefix '{}'\n",
        quote_literal(profile.get_connection_name()), prefix);
  }
  return commands;
}

// It matches the connection's section of the phone book, up to the value of that setting.
std::string make_class_route_pattern(const ClientProfile& profile) {
  return fmt::format(R"((?m)(^\[{}\]\r?\n(?:(?!\[).*\n)*?DisableClassBasedDefaultRoute=)0)",
                     absl::StrReplaceAll(profile.get_connection_name(), {{".", "\\."}}));
}

}  // namespace

Expected<std::string> render_windows_profile(const ClientProfile& profile) {
  RETURN_IF_ERROR(profile.check_standard_ports());
  const proto::TunnelRecord& tunnel = profile.endpoint.tunnel_template();
  if (tunnel.requires_ml_kem()) {
    return make_field_error(ErrorCode::failed_precondition, "post_quantum",
                            "the endpoint requires ML-KEM, which this device's settings lack");
  }
  ASSIGN_OR_RETURN(const auto ike_arguments, format_ike_arguments(ike::make_ike_policy(tunnel)));
  ASSIGN_OR_RETURN(const auto esp_arguments, format_esp_arguments(ike::make_esp_policy(tunnel)));
  ASSIGN_OR_RETURN(const std::string instruction, format_instruction(profile));
  const std::string host_name =
      make_gateway_host_name(to_ip_address(profile.group.nat_t_endpoint().address()));
  const std::string& issuer = profile.client_authority_pem;
  return fmt::format(
      fmt::runtime(script_template), fmt::arg("authority", quote_literal(profile.authority_pem)),
      fmt::arg("issuer_commands",
               issuer.empty() ? "" : fmt::format(issuer_template, quote_literal(issuer))),
      fmt::arg("hosts_entry", quote_literal(profile.get_gateway_address() + ' ' + host_name)),
      fmt::arg("name", quote_literal(profile.get_connection_name())),
      fmt::arg("host_name", quote_literal(host_name)),
      fmt::arg("connection_arguments", format_connection_arguments(profile)),
      fmt::arg("ike_arguments", ike_arguments), fmt::arg("esp_arguments", esp_arguments),
      fmt::arg("route_commands", format_route_commands(profile)),
      fmt::arg("setting_pattern", quote_literal(make_class_route_pattern(profile))),
      fmt::arg("instruction", quote_literal(instruction)));
}

}  // namespace ipsecgw
