#include "control_plane/device_config/tunnel_interface.h"

#include <fmt/format.h>

#include "control_plane/store/bgp_settings.h"

namespace ipsecgw {

IpAddress select_device_address(const InsideAddress& inside) {
  const ByteSpan subnet_bytes = inside.subnet.address.get_bytes();
  std::string bytes = copy_to_string(subnet_bytes);
  const bool has_two_addresses = inside.subnet.length + 1U == inside.address.get_bit_count();
  if (!has_two_addresses) ++bytes.back();
  if (to_ip_address(bytes) == inside.address) ++bytes.back();
  return to_ip_address(bytes);
}

// FortiOS and Linux allow 15 characters.
std::string get_interface_label(const proto::TunnelRecord& tunnel) {
  return fmt::format("ipsecgw-{:06x}", tunnel.uid() & 0xff'ffffU);
}

std::uint64_t get_interface_number(const proto::TunnelRecord& tunnel) {
  constexpr std::uint64_t interface_number_count = 16'000;  // Juniper's st0 has the fewest units.
  return 1 + tunnel.uid() % interface_number_count;
}

std::uint32_t get_device_mtu(const proto::TunnelRecord& tunnel) {
  constexpr std::uint32_t default_device_mtu = 1400;
  return tunnel.mtu() == 0 ? default_device_mtu : tunnel.mtu();
}

ike::TunnelSelectors make_policy_selectors(proto::TunnelRecord tunnel,
                                           const std::vector<IpPrefix>& network_prefixes,
                                           const absl::btree_multiset<IpPrefix>& transit_prefixes) {
  ike::TunnelSelectors selectors =
      ike::make_tunnel_selectors(tunnel, network_prefixes, transit_prefixes);
  if (!has_bgp(tunnel)) return selectors;
  tunnel.clear_bgp_peer_as();
  tunnel.mutable_remote_prefixes()->MergeFrom(tunnel.bgp_allowed_prefixes());
  return {
      .gateway_prefixes =
          ike::make_tunnel_selectors(tunnel, network_prefixes, transit_prefixes).gateway_prefixes,
      .device_prefixes = selectors.device_prefixes};
}

std::string format_inside_address_notice(const proto::TunnelRecord& tunnel) {
  std::string text;
  for (const auto& [address, subnet] : list_inside_addresses(tunnel)) {
    text += fmt::format("# To ping the gateway at {}, give this device another address of {}.\n",
                        address.to_string(), subnet.to_string());
  }
  return text;
}

std::string format_bgp_interface_notice(const proto::TunnelRecord& tunnel,
                                        std::string_view link_type) {
  const std::string label = get_interface_label(tunnel);
  std::string text = fmt::format(
      "# The tunnel routes by BGP: see the devices bird and frr. At each boot, first run:\n"
      "# $ ip link add {0} mtu {1} up type {2}\n",
      label, get_device_mtu(tunnel), link_type);
  for (const InsideAddress& inside : list_inside_addresses(tunnel)) {
    text += fmt::format("# $ ip address add {}/{} dev {}\n",
                        select_device_address(inside).to_string(), inside.subnet.length, label);
  }
  return text;
}

}  // namespace ipsecgw
