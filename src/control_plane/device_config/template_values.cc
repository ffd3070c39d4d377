#include "control_plane/device_config/template_values.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "control_plane/device_config/bgp_values.h"
#include "control_plane/device_config/device_identities.h"
#include "control_plane/device_config/discard_prefixes.h"
#include "control_plane/device_config/tunnel_interface.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/encoding/algorithm_names.h"
#include "control_plane/ike/limits.h"
#include "control_plane/store/bgp_settings.h"
#include "shared/common/inside_address.h"
#include "shared/common/nested_prefixes.h"

namespace ipsecgw {
namespace {

using OrderedJson = nlohmann::ordered_json;

constexpr std::string_view identity_symbols = "._@+:-";

bool has_only_characters(std::string_view text, std::string_view symbols) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || symbols.find(character) != std::string_view::npos;
  });
}

const char* get_identity_type_name(ike::IdentityType type) {
  switch (type) {
    case ike::IdentityType::ipv4:
      return "ipv4";
    case ike::IdentityType::ipv6:
      return "ipv6";
    case ike::IdentityType::fqdn:
      return "fqdn";
    case ike::IdentityType::email:
      return "email";
    case ike::IdentityType::key_id:
      return "key_id";
    default:
      return "distinguished_name";
  }
}

OrderedJson describe_prefixes(const std::vector<IpPrefix>& prefixes) {
  OrderedJson values = OrderedJson::array();
  std::ranges::transform(prefixes, std::back_inserter(values), describe_prefix);
  return values;
}

Expected<OrderedJson> make_common_values(const DeviceTunnel& tunnel, bool has_ipv6) {
  ASSIGN_OR_RETURN(OrderedJson bgp, make_bgp_values(tunnel, has_ipv6));
  std::vector<IpPrefix> discard_prefixes = list_discard_prefixes(tunnel);
  std::erase_if(discard_prefixes,
                [&](const IpPrefix& prefix) { return !has_ipv6 && !prefix.address.is_ipv4(); });
  return OrderedJson{{"tenant", tunnel.record.tenant()},
                     {"discard_prefixes", describe_prefixes(discard_prefixes)},
                     {"name", tunnel.record.name()},
                     {"label", get_interface_label(tunnel.record)},
                     {"interface_number", get_interface_number(tunnel.record)},
                     {"bgp", std::move(bgp)}};
}

class TemplateValueBuilder {
 public:
  TemplateValueBuilder(const OrderedJson& capabilities, const DeviceTunnel& tunnel)
      : capabilities_(capabilities),
        tunnel_(tunnel),
        record_(tunnel.record),
        accepts_any_tunnel_(capabilities.value("accepts_any_tunnel", false)),
        has_ipv6_(accepts_any_tunnel_ || capabilities.at("has_ipv6").get<bool>()),
        gateway_address_(to_ip_address(tunnel.group.nat_t_endpoint().address())) {}

  Expected<OrderedJson> build_values() {
    if (!accepts_any_tunnel_) RETURN_IF_ERROR(check_tunnel());
    ASSIGN_OR_RETURN(values_, make_common_values(tunnel_, has_ipv6_));
    values_.update(
        {{"gateway",
          {{"text", gateway_address_.to_string()}, {"is_ipv4", gateway_address_.is_ipv4()}}},
         {"ike_port", tunnel_.group.ike_endpoint().port()},
         {"nat_t_port", tunnel_.group.nat_t_endpoint().port()},
         {"mtu", get_device_mtu(record_)},
         {"gateway_initiates", !record_.peer_address().empty()},
         {"uses_certificates", record_.uses_certificates()},
         {"has_built_in_certificate", tunnel_.tenant.gateway_certificate().names().empty()},
         {"must_request_gateway_id", record_.uses_certificates() || record_.has_shared_psk()}});
    RETURN_IF_ERROR(add_identities());
    if (!record_.uses_certificates()) RETURN_IF_ERROR(add_psk());
    RETURN_IF_ERROR(
        add_suite("ike", ike::make_ike_policy(record_), record_.ike_lifetime_seconds()));
    RETURN_IF_ERROR(
        add_suite("esp", ike::make_esp_policy(record_), record_.child_lifetime_seconds()));
    RETURN_IF_ERROR(add_post_quantum_values());
    RETURN_IF_ERROR(add_selectors());
    return std::move(values_);
  }

 private:
  static tl::unexpected<Error> make_refusal(std::string_view field, std::string_view reason) {
    return make_field_error(ErrorCode::failed_precondition, field,
                            "{}; the device `generic` lists the tunnel's parameters", reason);
  }

  [[nodiscard]] Expected<void> check_tunnel() const {
    if (record_.uses_certificates()) {
      return make_refusal("authentication", "this device's file needs a pre-shared key");
    }
    if (record_.has_shared_psk()) {
      return make_refusal("psk", "another tenant has had the same peer_id and key, so change it");
    }
    if (tunnel_.group.ike_endpoint().port() != 500 ||
        tunnel_.group.nat_t_endpoint().port() != 4500) {
      return make_refusal("device", "it needs a gateway on UDP ports 500 and 4500");
    }
    if (!has_ipv6_ && !gateway_address_.is_ipv4()) {
      return make_refusal("device", "its file needs a gateway with an IPv4 address");
    }
    if (!gateway_address_.is_ipv4() && !tunnel_.group.accepts_raw_esp() &&
        !capabilities_.value("has_ipv6_encapsulation", true)) {
      return make_refusal(
          "device",
          "it has no ESP in UDP over IPv6, so the gateway needs raw_esp or an IPv4 address");
    }
    return {};
  }

  // Most devices cannot ask for an identity, so they expect the one that the gateway then sends.
  Expected<void> add_identities() {
    auto identities = TunnelIdentities::create(tunnel_.tenant, record_);
    if (record_.uses_address_identity() && !values_["must_request_gateway_id"].get<bool>() &&
        !capabilities_.value("requests_gateway_id", false)) {
      ASSIGN_OR_RETURN(identities.gateway, ike::Identity::parse(gateway_address_.to_string()));
    }
    RETURN_IF_ERROR(add_identity("device_id", "peer_id", identities.device));
    return add_identity("gateway_id", "default_identity", identities.gateway);
  }

  Expected<void> add_identity(const char* key, std::string_view field,
                              const ike::Identity& identity) {
    values_[key] = {{"typed_text", identity.to_typed_string()}};
    if (accepts_any_tunnel_) return {};
    const OrderedJson& types = capabilities_.at("identity_types");
    const char* type = get_identity_type_name(identity.type);
    const bool is_address =
        identity.type == ike::IdentityType::ipv4 || identity.type == ike::IdentityType::ipv6;
    const std::string text = is_address ? identity.to_string() : copy_to_string(identity.data);
    if (!types.contains(type)) {
      return make_refusal(field,
                          fmt::format("this device's file has no identity of type {}", type));
    }
    auto max_size = capabilities_.at("max_identity_size").get<std::size_t>();
    if (identity.type == ike::IdentityType::key_id)
      max_size = capabilities_.value("max_key_id_size", max_size);
    if (text.size() > max_size || !has_only_characters(text, identity_symbols)) {
      return make_refusal(field, fmt::format("this device needs at most {} letters, digits or "
                                             "characters of '{}'",
                                             max_size, identity_symbols));
    }
    values_[key].update({{"type", types.at(type)}, {"value", text}, {"is_address", is_address}});
    return {};
  }

  Expected<void> add_psk() {
    const std::string_view text = as_string_view(tunnel_.psk);
    const bool is_unambiguous =
        !text.starts_with("0x") && !text.starts_with(' ') && !text.ends_with(' ');
    const bool is_text =
        is_unambiguous &&
        (accepts_any_tunnel_
             ? std::ranges::all_of(text,
                                   [](char character) { return absl::ascii_isprint(character); })
             : has_only_characters(text, capabilities_.at("psk_symbols").get<std::string>()));
    values_["psk_text"] = is_text ? text : "";
    values_["psk_hex"] = fmt::format("{:02x}", fmt::join(tunnel_.psk, ""));
    if (accepts_any_tunnel_) return {};
    const auto max_size = capabilities_.at("max_psk_size").get<std::size_t>();
    if (is_text ? text.size() <= max_size
                : capabilities_.at("has_hex_psk").get<bool>() && 2 * text.size() <= max_size) {
      return {};
    }
    return make_refusal(
        "psk", fmt::format("this device cannot take the key; use at most {} letters and digits",
                           max_size));
  }

  // A device offers one suite, with the first algorithm of each of its lists that the tunnel
  // allows.
  Expected<void> add_suite(const std::string& key, const auto& policy, std::uint32_t lifetime) {
    OrderedJson& suite =
        values_[key] = {{"allowed_ciphers", join_names(policy.ciphers)},
                        {"allowed_hashes", join_names(policy.integrity_algorithms)},
                        {"allowed_groups", join_names(policy.groups)},
                        {"lifetime", lifetime}};
    if (accepts_any_tunnel_) return {};
    const OrderedJson& supported = capabilities_.at(key);
    const auto [min_lifetime, max_lifetime] =
        supported.at("lifetime_range").get<std::array<std::uint32_t, 2>>();
    suite["lifetime"] = std::clamp(lifetime, min_lifetime, max_lifetime);
    ASSIGN_OR_RETURN(const ike::Cipher cipher,
                     select_algorithm(key, "ciphers", policy.ciphers, suite["cipher"]));
    const bool is_aead = get_properties(cipher).is_aead;
    suite["is_aead"] = is_aead;
    if (key == "ike" || !is_aead) {
      RETURN_IF_ERROR(select_algorithm(key, "hashes", policy.integrity_algorithms, suite["hash"]));
    }
    RETURN_IF_ERROR(select_algorithm(key, "groups", policy.groups, suite["group"]));
    return {};
  }

  static std::string join_names(const auto& algorithms) {
    return fmt::format("{}", fmt::join(ike::list_names(algorithms), ", "));
  }

  template <typename Algorithm>
  Expected<Algorithm> select_algorithm(const std::string& suite, const char* kind,
                                       const std::vector<Algorithm>& allowed,
                                       OrderedJson& keyword) const {
    std::vector<std::string> names;
    for (const auto& [name, device_keyword] : capabilities_.at(suite).at(kind).items()) {
      for (const Algorithm algorithm : allowed) {
        if (to_string(algorithm) != name) continue;
        keyword = device_keyword;
        return algorithm;
      }
      names.push_back(name);
    }
    return make_refusal(fmt::format("{}_{}", suite, kind),
                        fmt::format("this device needs one of {}", fmt::join(names, ", ")));
  }

  Expected<void> add_post_quantum_values() {
    const bool has_ppk = !tunnel_.ppk.empty();
    if (!accepts_any_tunnel_ && (record_.requires_ml_kem() || has_ppk)) {
      return make_refusal(has_ppk ? "ppk" : "post_quantum",
                          "this device's file has no setting for it");
    }
    values_["requires_ml_kem"] = record_.requires_ml_kem();
    values_["ppk_id"] = ike::get_ppk_id(record_);
    values_["ppk_hex"] = fmt::format("{:02x}", fmt::join(tunnel_.ppk, ""));
    return {};
  }

  Expected<void> add_selectors() {
    const bool is_policy_based = capabilities_.value("is_policy_based", false);
    ike::TunnelSelectors selectors = is_policy_based ? tunnel_.policy_selectors : tunnel_.selectors;
    const auto is_omitted = [this](const IpPrefix& prefix) {
      return !has_ipv6_ && !prefix.address.is_ipv4();
    };
    values_["has_omitted_ipv6"] = std::erase_if(selectors.device_prefixes, is_omitted) +
                                      std::erase_if(selectors.gateway_prefixes, is_omitted) >
                                  0;
    const auto contains_gateway = [this](const IpPrefix& prefix) {
      return prefix.contains(gateway_address_);
    };
    std::vector<IpPrefix> discard_prefixes = list_discard_prefixes(tunnel_);
    values_["selects_gateway_address"] =
        std::ranges::any_of(tunnel_.policy_selectors.gateway_prefixes, contains_gateway) ||
        std::ranges::any_of(discard_prefixes, contains_gateway);
    // A filter on the outside interface cannot tell the device's own packets from forwarded ones.
    std::erase_if(discard_prefixes, [&](const IpPrefix& prefix) {
      return prefix.length <= 1 || contains_gateway(prefix);
    });
    values_["filtered_prefixes"] = describe_prefixes(discard_prefixes);
    values_["device_prefixes"] = describe_prefixes(selectors.device_prefixes);
    values_["network_prefixes"] = describe_prefixes(selectors.gateway_prefixes);
    values_["routed_prefixes"] =
        describe_prefixes(split_default_prefixes(selectors.gateway_prefixes));
    std::vector<IpPrefix> nested_prefixes = selectors.device_prefixes;
    std::erase_if(nested_prefixes, [&](const IpPrefix& prefix) {
      return std::ranges::none_of(selectors.gateway_prefixes, [&](const IpPrefix& other) {
        return other.length < prefix.length && is_prefix_within(prefix, other);
      });
    });
    values_["nested_device_prefixes"] = describe_prefixes(nested_prefixes);
    if (!capabilities_.value("has_default_selector", true) && !has_bgp(record_))
      selectors.gateway_prefixes = split_default_prefixes(selectors.gateway_prefixes);
    values_["inside_addresses"] = OrderedJson::array();
    for (const InsideAddress& inside : list_inside_addresses(record_)) {
      if (is_omitted(inside.subnet)) continue;
      values_["inside_addresses"].push_back({{"gateway", inside.address.to_string()},
                                             {"device", select_device_address(inside).to_string()},
                                             {"length", inside.subnet.length},
                                             {"mask", describe_prefix(inside.subnet)["mask"]},
                                             {"is_ipv4", inside.address.is_ipv4()}});
    }
    return accepts_any_tunnel_ ? Expected<void>() : add_pairs(selectors);
  }

  Expected<void> add_pairs(const ike::TunnelSelectors& selectors) {
    OrderedJson pairs = OrderedJson::array();
    bool has_ipv6_pair = false;
    for (const IpPrefix& device : selectors.device_prefixes) {
      for (const IpPrefix& network : selectors.gateway_prefixes) {
        if (device.address.is_ipv4() != network.address.is_ipv4()) continue;
        if (pairs.size() == ike::max_established_child_count) {
          return make_refusal(
              "remote_prefixes",
              fmt::format("this device needs an entry for each pair of prefixes, and over {} are "
                          "too many, so use fewer, or give the network a wide selector",
                          ike::max_established_child_count));
        }
        has_ipv6_pair |= !device.address.is_ipv4();
        pairs.push_back({{"number", pairs.size() + 1},
                         {"is_ipv4", device.address.is_ipv4()},
                         {"device", describe_prefix(device)},
                         {"network", describe_prefix(network)}});
      }
    }
    if (pairs.empty()) {
      return make_refusal("remote_prefixes",
                          "they and the network have no address family in common that this "
                          "device's file supports");
    }
    values_["pairs"] = std::move(pairs);
    values_["has_ipv6_pair"] = has_ipv6_pair;
    return {};
  }

  const OrderedJson& capabilities_;
  const DeviceTunnel& tunnel_;
  const proto::TunnelRecord& record_;
  const bool accepts_any_tunnel_;
  const bool has_ipv6_;
  const IpAddress gateway_address_;
  OrderedJson values_;
};

}  // namespace

OrderedJson describe_prefix(const IpPrefix& prefix) {
  const IpAddress all_ones = prefix.address.fill_host_bits(0, true);
  return {{"text", prefix.to_string()},
          {"address", prefix.address.to_string()},
          {"mask", all_ones.fill_host_bits(prefix.length, false).to_string()},
          {"wildcard",
           all_ones.fill_host_bits(0, false).fill_host_bits(prefix.length, true).to_string()},
          {"is_ipv4", prefix.address.is_ipv4()}};
}

Expected<OrderedJson> make_template_values(const OrderedJson& capabilities,
                                           const DeviceTunnel& tunnel) {
  if (!capabilities.value("is_routing_daemon", false)) {
    return TemplateValueBuilder(capabilities, tunnel).build_values();
  }
  if (has_bgp(tunnel.record)) return make_common_values(tunnel, /*has_ipv6=*/true);
  return make_field_error(ErrorCode::failed_precondition, "bgp_peer_as",
                          "is not set, and this device's file has only the BGP session");
}

}  // namespace ipsecgw
