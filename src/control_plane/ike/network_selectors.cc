#include "control_plane/ike/network_selectors.h"

#include <map>

#include "control_plane/ike/encoding/traffic_selector.h"
#include "shared/common/inside_address.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

// Prefixes are merged if these leading bits are equal, which leaves 64 per address family at most
// and keeps the private ranges apart.
constexpr unsigned group_bit_count = 6;

std::vector<IpPrefix> summarize_prefixes(const std::vector<IpPrefix>& prefixes) {
  std::map<IpAddress, IpPrefix> summaries_by_group;
  for (const IpPrefix& prefix : prefixes) {
    const IpAddress group = prefix.address.fill_host_bits(group_bit_count, false);
    IpPrefix& summary = summaries_by_group.try_emplace(group, prefix).first->second;
    while (summary.length > prefix.length || !summary.contains(prefix.address)) {
      summary.address = summary.address.fill_host_bits(--summary.length, false);
    }
  }
  std::vector<IpPrefix> summaries;
  summaries.reserve(summaries_by_group.size());
  for (const auto& [group, summary] : summaries_by_group) summaries.push_back(summary);
  return summaries;
}

// Each selector that is added to a live tunnel takes a child SA, so most new hosts must add none.
std::vector<IpPrefix> summarize_host_routes(const std::vector<IpPrefix>& route_prefixes) {
  constexpr std::size_t max_host_selector_count = 8;
  std::vector<IpPrefix> prefixes;
  std::vector<IpPrefix> hosts;
  for (const IpPrefix& prefix : list_outermost_prefixes(route_prefixes)) {
    (prefix.length == prefix.address.get_bit_count() ? hosts : prefixes).push_back(prefix);
  }
  if (hosts.size() > max_host_selector_count) {
    for (auto& [address, length] : hosts) {
      length = address.is_ipv4() ? 24 : 64;
      address = address.fill_host_bits(length, false);
    }
    hosts = list_outermost_prefixes(hosts);
  }
  if (hosts.size() > max_host_selector_count) hosts = summarize_prefixes(hosts);
  prefixes.insert(prefixes.end(), hosts.begin(), hosts.end());
  return list_outermost_prefixes(prefixes);
}

bool is_covered(const IpPrefix& prefix, const std::vector<IpPrefix>& selectors) {
  return std::ranges::any_of(
      selectors, [&](const IpPrefix& selector) { return is_prefix_within(prefix, selector); });
}

void add_selector(std::vector<IpPrefix>& selectors, const IpPrefix& prefix) {
  if (is_covered(prefix, selectors)) return;
  std::erase_if(selectors, [&](const IpPrefix& other) { return is_prefix_within(other, prefix); });
  selectors.push_back(prefix);
  if (selectors.size() > ChildSelectors::max_list_size) selectors = summarize_prefixes(selectors);
}

}  // namespace

std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> prefixes;
  for (const proto::IpPrefix& selector : network.selectors()) {
    prefixes.push_back(to_ip_prefix(selector));
  }
  if (!prefixes.empty()) return prefixes;
  for (const proto::VxlanRoute& route : network.routes()) {
    prefixes.push_back(to_ip_prefix(route.prefix()));
  }
  if (network.summarizes_host_routes()) prefixes = summarize_host_routes(prefixes);
  if (prefixes.size() > ChildSelectors::max_list_size) return summarize_prefixes(prefixes);
  return prefixes;
}

TunnelSelectors make_tunnel_selectors(const proto::TunnelRecord& tunnel,
                                      const std::vector<IpPrefix>& network_prefixes,
                                      std::span<const IpPrefix> transit_prefixes) {
  constexpr std::size_t max_transit_selector_count = 16;
  TunnelSelectors selectors{.gateway_prefixes = network_prefixes};
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    selectors.device_prefixes.push_back(to_ip_prefix(prefix));
  }
  std::vector<IpPrefix> other_prefixes;
  for (const IpPrefix& prefix : transit_prefixes) {
    if (std::ranges::count(selectors.device_prefixes, prefix) == 0 &&
        !is_covered(prefix, network_prefixes)) {
      other_prefixes.push_back(prefix);
    }
  }
  if (other_prefixes.size() > max_transit_selector_count) {
    other_prefixes = summarize_prefixes(other_prefixes);
  }
  for (const IpPrefix& prefix : other_prefixes) add_selector(selectors.gateway_prefixes, prefix);
  for (const auto& [address, subnet] : list_inside_addresses(tunnel)) {
    add_selector(selectors.gateway_prefixes,
                 {address, static_cast<std::uint8_t>(address.get_bit_count())});
    add_selector(selectors.device_prefixes, subnet);
  }
  return selectors;
}

}  // namespace ipsecgw::ike
