#include "control_plane/device_config/libreswan_config.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "control_plane/device_config/device_identities.h"
#include "control_plane/device_config/tunnel_interface.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/limits.h"
#include "control_plane/store/bgp_settings.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Users' text cannot change the structure: names have a restricted alphabet, and the PSK and every
// unusual identity are in hexadecimal. Libreswan reads secrets only from a separate file.
// The names of a tunnel's connections depend on its prefixes, and one that an earlier file left
// loaded conflicts with its successor. So the last command deletes NAME, NAME/* and NAME+*.
constexpr std::string_view header_template =
    R"(# Libreswan configuration for tunnel {tenant}/{name}, whose peer_id is {peer_id}
{notice}# Save it as /etc/ipsec.d/{connection}.conf, and load or reload it with:
{load_commands}#   ipsec auto --status | sed -nE 's,^[0-9 ]*"({connection_pattern}([+][0-9]+)?)["/].*,\1,p' | sort -u | xargs -rn1 ipsec auto --delete
)";

constexpr std::string_view connection_template = R"(conn {connection}
    ikev2=yes
{authentication}    left=%defaultroute
    left{device_subnets}
    right={gateway_address}
{port_settings}    right{network_subnets}
    ike={ike_proposals}
    esp={esp_proposals}
    pfs={pfs}
    ikelifetime={ike_lifetime}s
    salifetime={child_lifetime}s
    rekeymargin={rekey_margin}s
    dpddelay=10
    dpdaction=restart
    auto=start
)";

constexpr std::string_view psk_commands_template = R"(#   umask 077
#   sed -n 's/^ *#secret //p' /etc/ipsec.d/{0}.conf > /etc/ipsec.d/{0}.secrets
#   ipsec auto --rereadsecrets
)";

constexpr std::string_view psk_settings_template = R"(    authby=secret
    #secret "{2}" @{0} : PSK 0x{1:02x}
    leftid="{2}"
    rightid=@{0}
)";

constexpr std::string_view libreswan_certificate_notice_template =
    R"(# The NSS database needs the device's certificate and key under the nickname {} (see `ipsec import`),
# its authorities, and {}.
# Libreswan does not select its signature by its key. If that key is ECDSA, replace each authby line with
# the two lines leftauth=ecdsa and rightauth=rsasig, or rightauth=ecdsa if the gateway's key is ECDSA too.
)";

constexpr std::string_view certificate_settings_template = R"(    authby=rsasig,ecdsa
    leftcert={}
    leftsendcert=always
    sendca=all
    leftid="{}"
    rightid="{}"
)";

// The parts of the file that depend on the method.
struct LibreswanAuthentication {
  std::string notice;
  std::string load_commands;
  std::string settings;
};

struct LibreswanConnection {
  std::string name;
  std::vector<IpPrefix> device_prefixes;
  std::vector<IpPrefix> network_prefixes;
};

constexpr std::uint32_t max_lifetime_seconds = 86'400;

std::string get_keyword(ike::Cipher cipher) {
  if (cipher == ike::Cipher::chacha20_poly1305) return "chacha20_poly1305";
  const ike::CipherProperties& properties = ike::get_properties(cipher);
  return fmt::format("{}{}", properties.is_aead ? "aes_gcm" : "aes", properties.key_size * 8);
}

std::string get_keyword(ike::Integrity integrity) { return ike::to_string(integrity); }

std::string get_keyword(ike::Prf prf) {
  return ike::to_string(prf).substr(std::string_view("prf").size());
}

std::string get_keyword(ike::DhGroup group) {
  return fmt::format("dh{}", static_cast<ike::TransformCode>(group));
}

template <typename Algorithm>
std::string join_keywords(const std::vector<Algorithm>& algorithms) {
  std::string text;
  for (const Algorithm algorithm : algorithms) {
    text += (text.empty() ? "" : "+") + get_keyword(algorithm);
  }
  return text;
}

Expected<void> remove_unsupported_groups(std::vector<ike::DhGroup>& groups,
                                         std::string_view field_name) {
  std::erase(groups, ike::DhGroup::modp_1024);
  if (!groups.empty()) return {};
  return make_error(ErrorCode::failed_precondition,
                    "the tunnel's {} allow only modp1024, which Libreswan lacks", field_name);
}

// With PFS, Libreswan rekeys the child of IKE_AUTH only with the group of its IKE SA. An empty
// esp_groups disables PFS.
Expected<void> keep_common_groups(std::vector<ike::DhGroup>& ike_groups,
                                  std::vector<ike::DhGroup>& esp_groups) {
  const bool requires_pfs = std::ranges::count(esp_groups, ike::DhGroup::none) == 0;
  std::erase_if(esp_groups, [&](auto group) { return std::ranges::count(ike_groups, group) == 0; });
  if (!esp_groups.empty()) {
    std::erase_if(ike_groups,
                  [&](auto group) { return std::ranges::count(esp_groups, group) == 0; });
    // It answers a request that has another group than its own with INVALID_SYNTAX.
    esp_groups = ike_groups;
  } else if (requires_pfs) {
    return make_error(
        ErrorCode::failed_precondition,
        "Libreswan rekeys only with a group that is in both ike_groups and esp_groups");
  }
  return {};
}

// Libreswan derives the integrity algorithms of CBC from the PRFs.
std::string format_ike_proposals(const ike::IkePolicy& policy) {
  std::vector<std::string> proposals;
  for (const bool is_aead : {true, false}) {
    std::vector<ike::Cipher> ciphers = policy.ciphers;
    std::erase_if(ciphers, [&](auto cipher) { return get_properties(cipher).is_aead != is_aead; });
    if (ciphers.empty()) continue;
    proposals.push_back(fmt::format("{}-{}-{}", join_keywords(ciphers), join_keywords(policy.prfs),
                                    join_keywords(policy.groups)));
  }
  return fmt::format("{}", fmt::join(proposals, ","));
}

// Libreswan proposes only one group for PFS.
std::string format_esp_proposals(const ike::EspPolicy& policy) {
  std::vector<std::string> proposals;
  for (const ike::Cipher cipher : policy.ciphers) {
    std::string& proposal = proposals.emplace_back(get_keyword(cipher));
    proposal += "-" + (get_properties(cipher).is_aead ? "none"
                                                      : join_keywords(policy.integrity_algorithms));
    if (!policy.groups.empty()) proposal += "-" + get_keyword(policy.groups.front());
  }
  return fmt::format("{}", fmt::join(proposals, ","));
}

// The type must be kept, because Libreswan finds a name in a certificate only under its own type.
// Its text form of a distinguished name lacks many attribute types, and has no UTF-8.
std::string format_identity(const ike::Identity& identity) {
  switch (identity.type) {
    case ike::IdentityType::fqdn:
      return fmt::format("@{}", as_string_view(identity.data));
    case ike::IdentityType::email:
      return copy_to_string(identity.data);
    case ike::IdentityType::distinguished_name:
      return fmt::format("@~{:02x}", fmt::join(identity.data, ""));
    case ike::IdentityType::key_id:
      return fmt::format("@#{:02x}", fmt::join(identity.data, ""));
    default:
      return identity.to_string();
  }
}

LibreswanAuthentication format_libreswan_psk(const proto::TunnelRecord& tunnel,
                                             const TunnelIdentities& identities,
                                             const std::string& connection, ByteSpan psk) {
  const std::string peer_id = format_identity(identities.device);
  return {"# It contains the pre-shared key: keep it private.\n",
          fmt::format(psk_commands_template, connection),
          fmt::format(psk_settings_template, tunnel.gateway_id(), fmt::join(psk, ""), peer_id)};
}

LibreswanAuthentication format_libreswan_certificate(const proto::TenantRecord& tenant,
                                                     const TunnelIdentities& identities,
                                                     const std::string& connection) {
  const bool is_built_in = tenant.gateway_certificate().names().empty();
  const std::string gateway_authority =
      is_built_in ? fmt::format("the output of `ipsecgw tenant gateway-ca {}`", tenant.name())
                  : "the root authority of the tenant's gateway_certificate";
  const bool is_subject = identities.device.type == ike::IdentityType::distinguished_name;
  return {fmt::format(libreswan_certificate_notice_template, connection, gateway_authority), "",
          fmt::format(certificate_settings_template, connection,
                      is_subject ? "%fromcert" : format_identity(identities.device),
                      format_identity(identities.gateway))};
}

// The plural form makes one connection for each pair of prefixes.
std::string format_subnets(const std::vector<IpPrefix>& prefixes) {
  if (prefixes.size() == 1) return "subnet=" + prefixes.front().to_string();
  std::string text = "subnets={";
  for (const IpPrefix& prefix : prefixes) text += " " + prefix.to_string();
  return text + " }";
}

// Both sides of a connection must have one address family, and the plural form of format_subnets()
// is read only in that of the gateway. So each pair of the other family gets its own connection.
// No name contains a plus sign.
Expected<std::vector<LibreswanConnection>> plan_connections(const std::string& name,
                                                            const ike::TunnelSelectors& selectors,
                                                            const IpAddress& gateway_address) {
  const auto has_gateway_family = [&](const IpPrefix& prefix) {
    return prefix.address.is_ipv4() == gateway_address.is_ipv4();
  };
  LibreswanConnection first{name};
  LibreswanConnection other;
  for (const IpPrefix& prefix : selectors.device_prefixes) {
    (has_gateway_family(prefix) ? first : other).device_prefixes.push_back(prefix);
  }
  for (const IpPrefix& prefix : selectors.gateway_prefixes) {
    (has_gateway_family(prefix) ? first : other).network_prefixes.push_back(prefix);
  }
  const std::size_t pair_count = first.device_prefixes.size() * first.network_prefixes.size() +
                                 other.device_prefixes.size() * other.network_prefixes.size();
  if (pair_count > ike::max_established_child_count) {
    return make_error(ErrorCode::failed_precondition,
                      "Libreswan needs a child SA for each of {} pairs of prefixes, and a tunnel "
                      "has at most {}",
                      pair_count, ike::max_established_child_count);
  }
  std::vector<LibreswanConnection> connections;
  if (!first.device_prefixes.empty() && !first.network_prefixes.empty()) {
    connections.push_back(std::move(first));
  }
  for (const IpPrefix& device_prefix : other.device_prefixes) {
    for (const IpPrefix& network_prefix : other.network_prefixes) {
      connections.push_back(
          {connections.empty() ? name : fmt::format("{}+{}", name, connections.size()),
           {device_prefix},
           {network_prefix}});
    }
  }
  if (!connections.empty()) return connections;
  return make_error(
      ErrorCode::failed_precondition,
      "the tunnel's remote_prefixes and its network have no address family in common");
}

std::string format_libreswan_ports(const proto::FrontendGroupRecord& group) {
  const std::uint32_t nat_t_port = group.nat_t_endpoint().port();
  if (group.ike_endpoint().port() == 500 && nat_t_port == 4500) return "";
  return fmt::format("    rightikeport={}\n", nat_t_port);
}

}  // namespace

Expected<std::string> render_libreswan_config(const proto::TenantRecord& tenant,
                                              const proto::TunnelRecord& tunnel,
                                              const ike::TunnelSelectors& selectors,
                                              const proto::FrontendGroupRecord& group,
                                              ByteSpan psk) {
  if (tunnel.requires_ml_kem() || !tunnel.encrypted_ppk().empty()) {
    return make_field_error(ErrorCode::failed_precondition,
                            tunnel.requires_ml_kem() ? "post_quantum" : "ppk",
                            "the configuration for Libreswan does not support it; use strongswan");
  }
  ike::IkePolicy ike_policy = ike::make_ike_policy(tunnel);
  ike::EspPolicy esp_policy = ike::make_esp_policy(tunnel);
  RETURN_IF_ERROR(remove_unsupported_groups(ike_policy.groups, "ike_groups"));
  RETURN_IF_ERROR(remove_unsupported_groups(esp_policy.groups, "esp_groups"));
  RETURN_IF_ERROR(keep_common_groups(ike_policy.groups, esp_policy.groups));
  const std::string connection = fmt::format("{}-{}", tunnel.tenant(), tunnel.name());
  const auto identities = TunnelIdentities::create(tenant, tunnel);
  const LibreswanAuthentication authentication =
      tunnel.uses_certificates() ? format_libreswan_certificate(tenant, identities, connection)
                                 : format_libreswan_psk(tunnel, identities, connection, psk);

  const std::uint32_t ike_lifetime = std::min(tunnel.ike_lifetime_seconds(), max_lifetime_seconds);
  const std::uint32_t child_lifetime =
      std::min(tunnel.child_lifetime_seconds(), max_lifetime_seconds);
  const IpAddress gateway_address = to_ip_address(group.nat_t_endpoint().address());
  ASSIGN_OR_RETURN(const auto connections,
                   plan_connections(connection, selectors, gateway_address));
  std::string header = fmt::format(
      fmt::runtime(header_template), fmt::arg("tenant", tunnel.tenant()),
      fmt::arg("name", tunnel.name()), fmt::arg("peer_id", identities.device.to_string()),
      fmt::arg("connection", connection),
      fmt::arg("connection_pattern", absl::StrReplaceAll(connection, {{".", "[.]"}})),
      fmt::arg("notice", authentication.notice + (has_bgp(tunnel)
                                                      ? format_bgp_interface_notice(tunnel, "dummy")
                                                      : format_inside_address_notice(tunnel))),
      fmt::arg("load_commands", authentication.load_commands));
  std::vector<std::string> sections;
  for (const LibreswanConnection& section : connections) {
    header += fmt::format("#   ipsec auto --start {}\n", section.name);
    sections.push_back(fmt::format(
        fmt::runtime(connection_template), fmt::arg("connection", section.name),
        fmt::arg("gateway_address", gateway_address.to_string()),
        fmt::arg("port_settings", format_libreswan_ports(group)),
        fmt::arg("device_subnets", format_subnets(section.device_prefixes)),
        fmt::arg("network_subnets", format_subnets(section.network_prefixes)),
        fmt::arg("ike_proposals", format_ike_proposals(ike_policy)),
        fmt::arg("esp_proposals", format_esp_proposals(esp_policy)),
        fmt::arg("pfs", esp_policy.groups.empty() ? "no" : "yes"),
        fmt::arg("ike_lifetime", ike_lifetime), fmt::arg("child_lifetime", child_lifetime),
        fmt::arg("rekey_margin", std::max(1U, std::min(ike_lifetime, child_lifetime) / 10)),
        fmt::arg("authentication", authentication.settings)));
  }
  return fmt::format("{}{}", header, fmt::join(sections, "\n"));
}

}  // namespace ipsecgw
