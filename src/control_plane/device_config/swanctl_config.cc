#include "control_plane/device_config/swanctl_config.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "control_plane/device_config/device_identities.h"
#include "control_plane/device_config/tunnel_interface.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/negotiation.h"
#include "control_plane/store/bgp_settings.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Users' text cannot change the structure: names have a restricted alphabet, peer_id is an output
// of ike::Identity::to_string(), and the keys are in hexadecimal.
constexpr std::string_view swanctl_template =
    R"(# swanctl.conf for tunnel {tenant}/{name}. {notice}
# Load it with: swanctl --load-all --file swanctl.conf
{ml_kem_notice}{inside_notice}connections {{
  {connection} {{
    version = 2
    remote_addrs = {gateway_address}
{port_settings}    encap = yes
    mobike = {mobike}
    proposals = {ike_proposals}
    rekey_time = {ike_lifetime}s
    over_time = {ike_margin}s
    dpd_delay = 10s
    keyingtries = 0
{authentication}    children {{
      {connection} {{
        local_ts = {device_prefixes}
        remote_ts = {network_prefixes}
{interface_settings}        esp_proposals = {esp_proposals}
        rekey_time = {child_lifetime}s
        life_time = {child_hard_lifetime}s
        start_action = start
        close_action = {close_action}
        dpd_action = restart
      }}
    }}
  }}
{drop_connection}}}
{secrets})";

// The policy of a child SA outranks a drop policy. The address matches no peer.
constexpr std::string_view drop_template =
    R"(  # This keeps the network's traffic off the default route while the tunnel is down.
  drop_{0} {{
    remote_addrs = 127.0.0.1
    children {{
      drop_{0} {{
        local_ts = {1}
        remote_ts = {2}
        mode = drop
        start_action = trap
      }}
    }}
  }}
)";

// The wide selectors then apply only to packets that are routed to the XFRM interface.
constexpr std::string_view interface_template = R"(        if_id_in = {0}
        if_id_out = {0}
)";

constexpr std::string_view psk_template = R"(    local {{
      auth = psk
{}    }}
    remote {{
      auth = psk
{}    }}
)";

constexpr std::string_view secrets_template = R"(
secrets {{
  ike-{} {{
    id = "{}"
    secret = 0x{:02x}
  }}
}}
)";

constexpr std::string_view ppk_template = R"(    ppk_id = "{}"
    ppk_required = yes
)";

constexpr std::string_view ppk_secrets_template = R"(
# The post-quantum pre-shared key: keep this file private.
secrets {{
  ppk-{} {{
    id = "{}"
    secret = 0x{:02x}
  }}
}}
)";

constexpr std::string_view ml_kem_notice =
    "# It needs strongSwan 6 with ML-KEM: the plugin ml, or another that has it.\n";

constexpr std::string_view certificate_template = R"(    send_cert = always
    local {{
      auth = pubkey
      certs = {}.pem
{}    }}
    remote {{
      auth = pubkey
{}{}    }}
)";

constexpr std::string_view certificate_notice_template = R"(It needs these files in its directory:
#   x509/{0}.pem: the device's certificate, for {1}
#   private/{0}.pem: its key
#   x509ca/: one file for each of its authorities
#   {2})";

constexpr std::size_t max_id_size = 511;  // strongSwan silently truncates a longer value.

// strongSwan's syntax reserves the dot, and no name contains a plus sign.
std::string make_section_name(const proto::TunnelRecord& tunnel) {
  std::string name = fmt::format("{}-{}", tunnel.tenant(), tunnel.name());
  std::replace(name.begin(), name.end(), '.', '+');
  return name;
}

// strongSwan reads the unspecified address as %any, and two addresses around '-' as a range.
std::string format_literal_identity(const ike::Identity& identity) {
  std::string text = identity.to_string();
  if (text == "0.0.0.0" || text == "::") {
    return fmt::format("{}:#{:02x}", identity.type == ike::IdentityType::ipv4 ? "ipv4" : "ipv6",
                       fmt::join(identity.data, ""));
  }
  const std::size_t dash_index = text.find('-');
  if (dash_index != std::string::npos && IpAddress::parse(text.substr(0, dash_index)))
    return "fqdn:" + text;
  return text;
}

// strongSwan's text form has no escapes, reads '*' as a wildcard, and lacks many attribute types.
bool has_text_form(const ike::Identity& name) {
  constexpr std::size_t max_attribute_count = 20;
  constexpr std::array<std::string_view, 13> types{"C",
                                                   "ST",
                                                   "L",
                                                   "O",
                                                   "OU",
                                                   "CN",
                                                   "DC",
                                                   "UID",
                                                   "emailAddress",
                                                   "serialNumber",
                                                   "postalCode",
                                                   "dnQualifier",
                                                   "unstructuredName"};
  const std::vector<std::string> attributes = absl::StrSplit(name.to_string(), ", ");
  return attributes.size() <= max_attribute_count &&
         std::ranges::all_of(attributes, [&](std::string_view attribute) {
           return attribute.find_first_of("\\*") == std::string_view::npos &&
                  std::ranges::count(types, attribute.substr(0, attribute.find('='))) != 0;
         });
}

std::string format_id_value(const ike::Identity& identity) {
  if (identity.type != ike::IdentityType::distinguished_name)
    return format_literal_identity(identity);
  const std::string der = fmt::format("asn1dn:#{:02x}", fmt::join(identity.data, ""));
  return der.size() > max_id_size && has_text_form(identity) ? identity.to_string() : der;
}

Expected<void> check_id_size(std::string_view field, const ike::Identity& identity) {
  if (format_id_value(identity).size() <= max_id_size) return {};
  return make_field_error(ErrorCode::failed_precondition, field,
                          "the identity needs more than the {} characters that strongSwan reads; "
                          "shorten it, or use only ASCII letters, digits and common attributes",
                          max_id_size);
}

std::string format_id_setting(const ike::Identity& identity) {
  const bool is_name = identity.type == ike::IdentityType::distinguished_name;
  return fmt::format("{}      id = \"{}\"\n",
                     is_name ? "      # " + identity.to_string() + "\n" : "",
                     format_id_value(identity));
}

SwanctlAuthentication format_psk_authentication(const proto::TunnelRecord& tunnel,
                                                const TunnelIdentities& identities, ByteSpan psk) {
  return {"It contains the pre-shared key: keep it private.",
          fmt::format(psk_template, format_id_setting(identities.device),
                      format_id_setting(identities.gateway)),
          fmt::format(secrets_template, make_section_name(tunnel), tunnel.gateway_id(),
                      fmt::join(psk, ""))};
}

SwanctlAuthentication format_certificate_authentication(const proto::TenantRecord& tenant,
                                                        const proto::TunnelRecord& tunnel,
                                                        const TunnelIdentities& identities) {
  const bool is_built_in = tenant.gateway_certificate().names().empty();
  const std::string gateway_ca_notice =
      is_built_in
          ? fmt::format("x509ca/gateway-ca.pem: the output of `ipsecgw tenant gateway-ca {}`",
                        tenant.name())
          : "x509ca/: the root authority of the tenant's gateway_certificate";
  // The default identity is the certificate's subject, whose attributes peer_id may reorder.
  const bool is_subject = identities.device.type == ike::IdentityType::distinguished_name;
  const std::string name = make_section_name(tunnel);
  return {fmt::format(certificate_notice_template, name, identities.device.to_string(),
                      gateway_ca_notice),
          fmt::format(certificate_template, name,
                      is_subject ? "" : format_id_setting(identities.device),
                      format_id_setting(identities.gateway),
                      is_built_in ? "      cacerts = gateway-ca.pem\n" : "")};
}

// strongSwan's default margin of 10% rounds down, which leaves a short lifetime no time to rekey.
std::uint32_t get_rekey_margin(std::uint32_t lifetime_seconds) {
  return (lifetime_seconds + 9) / 10;
}

// strongSwan floats only from port 500 to port 4500. For other ports it must start on the NAT-T
// port, and it adds the non-ESP marker only if its own port is not 500 either.
std::string format_port_settings(const proto::FrontendGroupRecord& group) {
  const std::uint32_t nat_t_port = group.nat_t_endpoint().port();
  if (group.ike_endpoint().port() == 500 && nat_t_port == 4500) return "";
  return fmt::format("    remote_port = {}\n    local_port = 4500\n", nat_t_port);
}

std::string format_swanctl_proposals(const auto& policy) {
  std::string text = ike::format_proposals(ike::make_proposals(policy, 0, policy.groups.front()));
  std::ranges::replace(text, '/', '-');
  return text;
}

// With user-space ESP, a drop policy is also a route, which must not take the IKE messages.
std::string format_drop_prefixes(const std::vector<IpPrefix>& prefixes,
                                 const IpAddress& gateway_address) {
  std::vector<std::string> texts;
  for (IpPrefix prefix : prefixes) {
    while (prefix.contains(gateway_address) && prefix.length < prefix.address.get_bit_count()) {
      const auto length = static_cast<std::uint8_t>(prefix.length + 1);
      IpPrefix other_half{prefix.get_last_address().fill_host_bits(length, false), length};
      prefix.length = length;
      if (other_half.contains(gateway_address)) std::swap(prefix, other_half);
      texts.push_back(other_half.to_string());
    }
    if (!prefix.contains(gateway_address)) texts.push_back(prefix.to_string());
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

// The device uses PFS if the tunnel allows any group, and no ESN, which user-space ESP lacks.
ike::EspPolicy make_device_esp_policy(const proto::TunnelRecord& tunnel) {
  ike::EspPolicy policy = ike::make_esp_policy(tunnel);
  if (policy.groups.size() > 1) std::erase(policy.groups, ike::DhGroup::none);
  policy.esn_modes.clear();
  const bool uses_kem = tunnel.requires_ml_kem() && policy.groups.front() != ike::DhGroup::none;
  policy.kems = uses_kem ? ike::make_ike_policy(tunnel).kems : std::vector{ike::Kem::none};
  return policy;
}

}  // namespace

Expected<std::string> render_swanctl_config(const proto::TenantRecord& tenant,
                                            const proto::TunnelRecord& tunnel,
                                            const ike::TunnelSelectors& selectors,
                                            const proto::FrontendGroupRecord& group, ByteSpan psk,
                                            ByteSpan ppk) {
  const auto identities = TunnelIdentities::create(tenant, tunnel);
  if (!tunnel.uses_certificates() ||
      identities.device.type != ike::IdentityType::distinguished_name)
    RETURN_IF_ERROR(check_id_size("peer_id", identities.device));
  RETURN_IF_ERROR(check_id_size("gateway_certificate", identities.gateway));
  SwanctlAuthentication authentication =
      tunnel.uses_certificates() ? format_certificate_authentication(tenant, tunnel, identities)
                                 : format_psk_authentication(tunnel, identities, psk);
  if (!ppk.empty()) {
    const std::string& ppk_id = ike::get_ppk_id(tunnel);
    authentication.sections.insert(0, fmt::format(ppk_template, ppk_id));
    authentication.secrets +=
        fmt::format(ppk_secrets_template, make_section_name(tunnel), ppk_id, fmt::join(ppk, ""));
  }
  return render_swanctl_connection(tunnel, selectors, group, authentication);
}

std::string render_swanctl_connection(const proto::TunnelRecord& tunnel,
                                      const ike::TunnelSelectors& selectors,
                                      const proto::FrontendGroupRecord& group,
                                      const SwanctlAuthentication& authentication) {
  const bool is_remote_client = tunnel.remote_prefixes().empty() && !has_bgp(tunnel);
  // A remote client must not reopen a session that an administrator has ended. A gateway
  // that initiates replaces the SAs that it closes, so the device would add duplicates.
  const bool reopens_closed_sa = !is_remote_client && tunnel.peer_address().empty();
  std::vector<std::string> device_prefixes;
  std::ranges::transform(selectors.device_prefixes, std::back_inserter(device_prefixes),
                         &IpPrefix::to_string);
  if (is_remote_client) device_prefixes.emplace_back("dynamic");
  std::vector<std::string> network_prefixes;
  std::ranges::transform(selectors.gateway_prefixes, std::back_inserter(network_prefixes),
                         &IpPrefix::to_string);
  const std::uint64_t interface_number = get_interface_number(tunnel);
  const std::string drop_prefixes = format_drop_prefixes(
      selectors.gateway_prefixes, to_ip_address(group.nat_t_endpoint().address()));
  const std::string drop_connection =
      is_remote_client || has_bgp(tunnel) || drop_prefixes.empty()
          ? ""
          : fmt::format(drop_template, make_section_name(tunnel), fmt::join(device_prefixes, ", "),
                        drop_prefixes);
  // strongSwan 5 refuses a file that names ML-KEM.
  const ike::IkePolicy ike_policy = ike::omit_optional_kems(ike::make_ike_policy(tunnel));
  return fmt::format(
      fmt::runtime(swanctl_template), fmt::arg("tenant", tunnel.tenant()),
      fmt::arg("name", tunnel.name()), fmt::arg("connection", make_section_name(tunnel)),
      fmt::arg("gateway_address", to_ip_address(group.nat_t_endpoint().address()).to_string()),
      fmt::arg("port_settings", format_port_settings(group)),
      fmt::arg("ike_proposals", format_swanctl_proposals(ike_policy)),
      fmt::arg("ml_kem_notice", tunnel.requires_ml_kem() ? ml_kem_notice : ""),
      fmt::arg("esp_proposals", format_swanctl_proposals(make_device_esp_policy(tunnel))),
      fmt::arg("ike_lifetime", tunnel.ike_lifetime_seconds()),
      fmt::arg("ike_margin", get_rekey_margin(tunnel.ike_lifetime_seconds())),
      fmt::arg("child_lifetime", tunnel.child_lifetime_seconds()),
      fmt::arg("child_hard_lifetime",
               tunnel.child_lifetime_seconds() + get_rekey_margin(tunnel.child_lifetime_seconds())),
      fmt::arg("close_action", reopens_closed_sa ? "start" : "none"),
      fmt::arg("mobike", is_remote_client ? "yes" : "no"),
      fmt::arg("notice", authentication.notice),
      fmt::arg("authentication", authentication.sections),
      fmt::arg("device_prefixes", fmt::join(device_prefixes, ", ")),
      fmt::arg("network_prefixes", fmt::join(network_prefixes, ", ")),
      fmt::arg("inside_notice",
               has_bgp(tunnel) ? format_bgp_interface_notice(
                                     tunnel, fmt::format("xfrm dev lo if_id {}", interface_number))
                               : format_inside_address_notice(tunnel)),
      fmt::arg("interface_settings",
               has_bgp(tunnel) ? fmt::format(interface_template, interface_number) : ""),
      fmt::arg("drop_connection", drop_connection), fmt::arg("secrets", authentication.secrets));
}

}  // namespace ipsecgw
