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

// The transit prefixes that are neither one tunnel's own nor within the network's selectors.
class OtherOffices {
 public:
  OtherOffices(const absl::btree_multiset<IpPrefix>& transit_prefixes,
               std::vector<IpPrefix> own_prefixes, const std::vector<IpPrefix>& network_prefixes)
      : prefixes_(transit_prefixes),
        own_prefixes_(std::move(own_prefixes)),
        network_prefixes_(list_outermost_prefixes(network_prefixes)) {
    std::ranges::sort(own_prefixes_);
  }

  [[nodiscard]] std::vector<IpPrefix> list_selectors() const {
    constexpr std::size_t max_transit_selector_count = 16;
    std::vector<IpPrefix> selectors;
    for (Iterator entry = find_first(prefixes_.begin()); entry != prefixes_.end();
         entry = find_first(prefixes_.upper_bound(*entry))) {
      if (selectors.size() == max_transit_selector_count) return summarize_groups();
      selectors.push_back(*entry);
    }
    return selectors;
  }

 private:
  using Iterator = absl::btree_multiset<IpPrefix>::const_iterator;

  // A prefix that contains the first and the last one of a group contains all between them.
  [[nodiscard]] std::vector<IpPrefix> summarize_groups() const {
    std::vector<IpPrefix> bounds;
    for (Iterator entry = find_first(prefixes_.begin()); entry != prefixes_.end();) {
      const Iterator group_end = skip_addresses({entry->address, group_bit_count});
      bounds.insert(bounds.end(), {*entry, get_last_before(group_end)});
      entry = find_first(group_end);
    }
    return summarize_prefixes(bounds);
  }

  // Returns the first entry whose address is above every address of range.
  [[nodiscard]] Iterator skip_addresses(const IpPrefix& range) const {
    return prefixes_.upper_bound({range.get_last_address(), UINT8_MAX});
  }

  [[nodiscard]] Iterator find_first(Iterator entry) const {
    while (entry != prefixes_.end()) {
      if (const IpPrefix* selector = find_covering_prefix(network_prefixes_, *entry)) {
        entry = skip_addresses(*selector);
      } else if (std::ranges::binary_search(own_prefixes_, *entry)) {
        ++entry;
      } else {
        break;
      }
    }
    return entry;
  }

  // Another office's prefix must precede entry.
  [[nodiscard]] IpPrefix get_last_before(Iterator entry) const {
    while (true) {
      --entry;
      if (const IpPrefix* selector = find_covering_prefix(network_prefixes_, *entry)) {
        entry = prefixes_.lower_bound(*selector);
      } else if (!std::ranges::binary_search(own_prefixes_, *entry)) {
        return *entry;
      }
    }
  }

  const absl::btree_multiset<IpPrefix>& prefixes_;
  std::vector<IpPrefix> own_prefixes_;
  std::vector<IpPrefix> network_prefixes_;
};

// Routes decide what the tunnel carries, so that their changes need no IKE exchange. A device is
// not asked for a family of which neither the tunnel nor the network has an address.
TunnelSelectors make_bgp_selectors(const proto::TunnelRecord& tunnel,
                                   std::vector<IpPrefix> prefixes) {
  std::ranges::transform(tunnel.remote_prefixes(), std::back_inserter(prefixes), to_ip_prefix);
  for (const InsideAddress& inside : list_inside_addresses(tunnel))
    prefixes.push_back(inside.subnet);
  std::vector<IpPrefix> selectors = list_default_prefixes();
  std::erase_if(selectors, [&](const IpPrefix& selector) {
    return std::ranges::none_of(prefixes, std::bind_front(&IpPrefix::overlaps, selector));
  });
  return {.gateway_prefixes = selectors, .device_prefixes = selectors};
}

}  // namespace

std::vector<IpPrefix> list_route_prefixes(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> prefixes;
  for (const proto::VxlanRoute& route : network.routes()) {
    prefixes.push_back(to_ip_prefix(route.prefix()));
  }
  if (network.summarizes_host_routes()) return summarize_host_routes(prefixes);
  return prefixes;
}

std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> prefixes;
  for (const proto::IpPrefix& selector : network.selectors()) {
    prefixes.push_back(to_ip_prefix(selector));
  }
  if (!prefixes.empty()) return prefixes;
  prefixes = list_route_prefixes(network);
  if (prefixes.size() > ChildSelectors::max_list_size) return summarize_prefixes(prefixes);
  return prefixes;
}

std::vector<IpPrefix> summarize_office_prefixes(const absl::btree_multiset<IpPrefix>& prefixes) {
  return OtherOffices(prefixes, /*own_prefixes=*/{}, /*network_prefixes=*/{}).list_selectors();
}

const std::vector<IpPrefix>& list_default_prefixes() {
  static const std::vector<IpPrefix> prefixes{*IpPrefix::parse("0.0.0.0/0"),
                                              *IpPrefix::parse("::/0")};
  return prefixes;
}

TunnelSelectors make_tunnel_selectors(const proto::TunnelRecord& tunnel,
                                      const std::vector<IpPrefix>& network_prefixes,
                                      const absl::btree_multiset<IpPrefix>& transit_prefixes) {
  if (tunnel.bgp_peer_as() != 0) return make_bgp_selectors(tunnel, network_prefixes);
  TunnelSelectors selectors{.gateway_prefixes = network_prefixes};
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    selectors.device_prefixes.push_back(to_ip_prefix(prefix));
  }
  if (!transit_prefixes.empty()) {
    const OtherOffices offices(transit_prefixes, selectors.device_prefixes, network_prefixes);
    for (const IpPrefix& prefix : offices.list_selectors()) {
      add_selector(selectors.gateway_prefixes, prefix);
    }
  }
  for (const auto& [address, subnet] : list_inside_addresses(tunnel)) {
    add_selector(selectors.gateway_prefixes,
                 {address, static_cast<std::uint8_t>(address.get_bit_count())});
    add_selector(selectors.device_prefixes, subnet);
  }
  return selectors;
}

bool may_host_service_peer(const proto::NetworkRecord& network, const proto::TunnelRecord& tunnel) {
  if (tunnel.has_remote_session()) return false;
  return std::ranges::any_of(network.service_peers(), [&](const std::string& peer) {
    return tunnel.bgp_peer_as() != 0 ||
           std::ranges::any_of(tunnel.remote_prefixes(), [&](const proto::IpPrefix& prefix) {
             return to_ip_prefix(prefix).contains(to_ip_address(peer));
           });
  });
}

void add_service_selector(const proto::NetworkRecord& network, const proto::TunnelRecord& tunnel,
                          TunnelSelectors& selectors) {
  if (!may_host_service_peer(network, tunnel)) return;
  add_selector(selectors.gateway_prefixes, {to_ip_address(network.service_address()), 32});
}

}  // namespace ipsecgw::ike
