#include "control_plane/device_config/discard_prefixes.h"

#include "control_plane/store/bgp_settings.h"
#include "shared/common/inside_address.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// With BGP, a wider route may replace the present ones at any time. It stays within a configured
// selector, and otherwise most likely within a private range.
std::vector<IpPrefix> widen_learned_prefixes(const proto::NetworkRecord& network,
                                             const std::vector<IpPrefix>& prefixes) {
  std::vector<IpPrefix> bounds;
  std::ranges::transform(network.selectors(), std::back_inserter(bounds), to_ip_prefix);
  for (const char* text : {"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"})
    bounds.push_back(IpPrefix::parse(text).value());
  std::vector<IpPrefix> widened;
  for (const IpPrefix& prefix : prefixes) {
    const auto bound = std::ranges::find_if(
        bounds, [&](const IpPrefix& other) { return is_prefix_within(prefix, other); });
    if (bound != bounds.end() && bound->length != 0) widened.push_back(*bound);
  }
  return list_outermost_prefixes(std::move(widened));
}

}  // namespace

std::vector<IpPrefix> split_default_prefixes(const std::vector<IpPrefix>& prefixes) {
  std::vector<IpPrefix> parts;
  for (const IpPrefix& prefix : prefixes) {
    if (prefix.length != 0) {
      parts.push_back(prefix);
      continue;
    }
    parts.push_back({prefix.address, 1});
    parts.push_back({prefix.get_last_address().fill_host_bits(1, false), 1});
  }
  return parts;
}

std::vector<IpPrefix> list_discard_prefixes(const DeviceTunnel& tunnel) {
  std::vector<IpPrefix> prefixes =
      list_outermost_prefixes(tunnel.policy_selectors.gateway_prefixes);
  for (const InsideAddress& inside : list_inside_addresses(tunnel.record)) {
    std::erase_if(prefixes,
                  [&](const IpPrefix& prefix) { return is_prefix_within(prefix, inside.subnet); });
  }
  return has_bgp(tunnel.record) ? widen_learned_prefixes(tunnel.network, prefixes)
                                : split_default_prefixes(prefixes);
}

}  // namespace ipsecgw
