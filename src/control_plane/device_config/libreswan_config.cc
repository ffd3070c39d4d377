#include "control_plane/device_config/libreswan_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "control_plane/device_config/inside_address_notice.h"
#include "control_plane/ike/algorithm_policy.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Users' text cannot change the structure: names have a restricted alphabet, and the PSK and every
// unusual identity are in hexadecimal. Libreswan reads secrets only from a separate file.
constexpr std::string_view config_template =
    R"(# Libreswan configuration for tunnel {tenant}/{name}.
{notice}# Save it as /etc/ipsec.d/{connection}.conf, and load it with:
{load_commands}#   ipsec auto --start {connection}
conn {connection}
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
    #secret {2} @{0} : PSK 0x{1:02x}
    leftid="{2}"
    rightid=@{0}
)";

constexpr std::string_view certificate_notice_template =
    R"(# The NSS database needs the device's certificate and key under the nickname {} (see `ipsec import`),
# its authorities, and {}.
)";

constexpr std::string_view certificate_settings_template = R"(    authby=rsa-sha2,ecdsa
    leftcert={}
    leftsendcert=always
    sendca=all
    leftid="{}"
    rightid="{}"
)";

// The parts of config_template that depend on the method.
struct LibreswanAuthentication {
  std::string notice;
  std::string load_commands;
  std::string settings;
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

// The gateway ignores an identity's type, so a key ID can stand for any text.
std::string format_identity(const ike::Identity& identity) {
  std::string text = identity.to_string();
  if (identity.type == ike::IdentityType::ipv4 || identity.type == ike::IdentityType::ipv6 ||
      identity.type == ike::IdentityType::distinguished_name) {
    return text;
  }
  if (identity.type == ike::IdentityType::fqdn && text == as_string_view(identity.data)) {
    return "@" + text;
  }
  return fmt::format("@#{:02x}", fmt::join(identity.data, ""));
}

LibreswanAuthentication format_psk_authentication(const proto::TunnelRecord& tunnel,
                                                  const std::string& connection, ByteSpan psk) {
  const std::string peer_id = format_identity(ike::Identity::parse(tunnel.peer_id()).value());
  return {"# It contains the pre-shared key: keep it private.\n",
          fmt::format(psk_commands_template, connection),
          fmt::format(psk_settings_template, tunnel.gateway_id(), fmt::join(psk, ""), peer_id)};
}

LibreswanAuthentication format_certificate_authentication(const proto::TenantRecord& tenant,
                                                          const proto::TunnelRecord& tunnel,
                                                          const std::string& connection) {
  const auto& uploaded_names = tenant.gateway_certificate().names();
  const bool is_built_in = uploaded_names.empty();
  const std::string gateway_authority =
      is_built_in ? fmt::format("the output of `ipsecgw tenant gateway-ca {}`", tenant.name())
                  : "the root authority of the tenant's gateway_certificate";
  const ike::Identity peer_id = ike::Identity::parse(tunnel.peer_id()).value();
  const ike::Identity gateway_id =
      ike::Identity::parse(is_built_in ? tunnel.gateway_id() : uploaded_names[0]).value();
  const bool is_subject = peer_id.type == ike::IdentityType::distinguished_name;
  return {fmt::format(certificate_notice_template, connection, gateway_authority), "",
          fmt::format(certificate_settings_template, connection,
                      is_subject ? "%fromcert" : format_identity(peer_id),
                      format_identity(gateway_id))};
}

// The plural form makes one connection for each pair of prefixes.
std::string format_subnets(const std::vector<IpPrefix>& prefixes) {
  if (prefixes.size() == 1) return "subnet=" + prefixes.front().to_string();
  std::string text = "subnets={";
  for (const IpPrefix& prefix : prefixes) text += " " + prefix.to_string();
  return text + " }";
}

std::string format_port_settings(const proto::FrontendGroupRecord& group) {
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
  ike::IkePolicy ike_policy = ike::make_ike_policy(tunnel);
  ike::EspPolicy esp_policy = ike::make_esp_policy(tunnel);
  RETURN_IF_ERROR(remove_unsupported_groups(ike_policy.groups, "ike_groups"));
  RETURN_IF_ERROR(remove_unsupported_groups(esp_policy.groups, "esp_groups"));
  std::erase(esp_policy.groups, ike::DhGroup::none);
  const std::string connection = fmt::format("{}-{}", tunnel.tenant(), tunnel.name());
  const LibreswanAuthentication authentication =
      tunnel.uses_certificates() ? format_certificate_authentication(tenant, tunnel, connection)
                                 : format_psk_authentication(tunnel, connection, psk);

  const std::uint32_t ike_lifetime = std::min(tunnel.ike_lifetime_seconds(), max_lifetime_seconds);
  const std::uint32_t child_lifetime =
      std::min(tunnel.child_lifetime_seconds(), max_lifetime_seconds);
  return fmt::format(
      fmt::runtime(config_template), fmt::arg("tenant", tunnel.tenant()),
      fmt::arg("name", tunnel.name()), fmt::arg("connection", connection),
      fmt::arg("gateway_address", to_ip_address(group.nat_t_endpoint().address()).to_string()),
      fmt::arg("port_settings", format_port_settings(group)),
      fmt::arg("notice", authentication.notice + format_inside_address_notice(tunnel)),
      fmt::arg("load_commands", authentication.load_commands),
      fmt::arg("device_subnets", format_subnets(selectors.device_prefixes)),
      fmt::arg("network_subnets", format_subnets(selectors.gateway_prefixes)),
      fmt::arg("ike_proposals", format_ike_proposals(ike_policy)),
      fmt::arg("esp_proposals", format_esp_proposals(esp_policy)),
      fmt::arg("pfs", esp_policy.groups.empty() ? "no" : "yes"),
      fmt::arg("ike_lifetime", ike_lifetime), fmt::arg("child_lifetime", child_lifetime),
      fmt::arg("rekey_margin", std::max(1U, std::min(ike_lifetime, child_lifetime) / 10)),
      fmt::arg("authentication", authentication.settings));
}

}  // namespace ipsecgw
