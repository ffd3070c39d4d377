#include "control_plane/device_config/bgp_values.h"

#include <fmt/format.h>

#include "control_plane/device_config/tunnel_interface.h"
#include "control_plane/store/bgp_settings.h"

namespace ipsecgw {
namespace {

// Returns the ranges within which the device announces its networks. A router must not announce
// whatever it has, which may be the Internet's routes.
nlohmann::ordered_json describe_announced_ranges(const proto::TunnelRecord& tunnel,
                                                 AddressFamily family) {
  std::vector<IpPrefix> ranges;
  std::ranges::transform(tunnel.bgp_allowed_prefixes(), std::back_inserter(ranges), to_ip_prefix);
  const auto has_other_family = [&](const IpPrefix& range) {
    return range.address.get_family() != family;
  };
  std::erase_if(ranges, has_other_family);
  if (ranges.empty()) {
    for (const char* text : {"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"}) {
      ranges.push_back(IpPrefix::parse(text).value());
    }
    std::erase_if(ranges, has_other_family);
  }
  nlohmann::ordered_json values = nlohmann::ordered_json::array();
  for (const IpPrefix& range : ranges) {
    nlohmann::ordered_json& value = values.emplace_back(describe_prefix(range));
    value.update({{"number", values.size()},
                  {"is_host", range.length == range.address.get_bit_count()},
                  {"is_last", values.size() == ranges.size()}});
  }
  return values;
}

}  // namespace

Expected<nlohmann::ordered_json> make_bgp_values(const DeviceTunnel& tunnel, bool has_ipv6) {
  const proto::TunnelRecord& record = tunnel.record;
  if (!has_bgp(record)) return nlohmann::ordered_json(false);
  std::vector<InsideAddress> addresses = list_inside_addresses(record);
  std::erase_if(addresses, [&](const InsideAddress& inside) {
    return !has_ipv6 && !inside.address.is_ipv4();
  });
  if (addresses.empty()) {
    return make_field_error(ErrorCode::failed_precondition, "inside_addresses",
                            "this device's file needs an IPv4 address for BGP");
  }
  std::ranges::sort(addresses, {}, &InsideAddress::address);
  nlohmann::ordered_json families = nlohmann::ordered_json::array();
  for (const InsideAddress& inside : addresses) {
    const bool is_ipv4 = inside.address.is_ipv4();
    families.push_back(
        {{"is_ipv4", is_ipv4},
         {"family", is_ipv4 ? "ipv4" : "ipv6"},
         {"bit_count", inside.address.get_bit_count()},
         {"next_hop", select_device_address(inside).to_string()},
         {"ranges", describe_announced_ranges(record, inside.address.get_family())}});
  }
  const InsideAddress& session = addresses.front();
  const std::string device_address = select_device_address(session).to_string();
  const std::uint64_t number = get_interface_number(record);
  return nlohmann::ordered_json{
      {"gateway_as", get_bgp_local_as(tunnel.network)},
      {"device_as", record.bgp_peer_as()},
      {"neighbor", session.address.to_string()},
      {"local_address", device_address},
      {"has_ipv4", session.address.is_ipv4()},
      {"is_link_local", IpPrefix::parse("fe80::/10")->contains(session.address)},
      {"has_ipv6", !addresses.back().address.is_ipv4()},
      {"router_id", session.address.is_ipv4()
                        ? device_address
                        : fmt::format("169.254.{}.{}", 1 + number / 256, number % 256)},
      {"max_prefixes", get_bgp_prefix_quota(record)},
      {"families", std::move(families)}};
}

}  // namespace ipsecgw
