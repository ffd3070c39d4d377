#include "control_plane/shard/bgp_import_filter.h"

#include <absl/algorithm/container.h>

#include "control_plane/bgp/route_tables.h"
#include "control_plane/store/bgp_settings.h"
#include "shared/common/nested_prefixes.h"

namespace ipsecgw {
namespace {

const std::vector<IpPrefix>& get_unroutable_prefixes() {
  static const std::vector<IpPrefix> prefixes = [] {
    std::vector<IpPrefix> parsed;
    for (const char* text : {"0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/4",
                             "255.255.255.255/32", "::/127", "fe80::/10", "ff00::/8"}) {
      parsed.push_back(IpPrefix::parse(text).value());
    }
    return parsed;
  }();
  return prefixes;
}

std::uint64_t hash_prefix(const IpPrefix& prefix, std::uint64_t seed) {
  return bgp::hash_bytes(prefix.address.get_bytes(), (seed << 8U) + prefix.length);
}

// Returns the length of the longest allowed prefix that prefix lies within.
std::optional<unsigned> find_allowed_length(const proto::TunnelRecord& tunnel,
                                            const IpPrefix& prefix) {
  std::optional<unsigned> length;
  for (const proto::IpPrefix& allowed : tunnel.bgp_allowed_prefixes()) {
    if (is_prefix_within(prefix, to_ip_prefix(allowed))) {
      length = std::max(length.value_or(0), allowed.length());
    }
  }
  return length;
}

}  // namespace

BgpImportFilter::BgpImportFilter(const proto::NetworkRecord& network,
                                 const proto::RemoteEndpointRecord* endpoint) {
  for (const proto::VxlanRoute& route : network.routes()) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    if (route_prefixes_.insert(prefix).second) digest_ += hash_prefix(prefix, 1);
  }
  if (endpoint == nullptr) return;
  for (const proto::IpPrefix& pool : endpoint->address_pools()) {
    digest_ += hash_prefix(pools_.emplace_back(to_ip_prefix(pool)), 2);
  }
}

std::string_view BgpImportFilter::find_rejection(const proto::TunnelRecord& tunnel,
                                                 const IpPrefix& prefix) const {
  const auto contains_prefix = [&](const IpPrefix& outer) {
    return is_prefix_within(prefix, outer);
  };
  if (std::ranges::any_of(list_inside_addresses(tunnel), contains_prefix, &InsideAddress::subnet)) {
    return "it lies within the tunnel's inside subnet";
  }
  if (absl::c_any_of(get_unroutable_prefixes(), contains_prefix)) {
    return "its addresses are not routable";
  }
  const std::optional<unsigned> allowed_length = find_allowed_length(tunnel, prefix);
  if (!allowed_length && !tunnel.bgp_allowed_prefixes().empty()) {
    return "it lies within none of the tunnel's bgp_allowed_prefixes";
  }
  if (absl::c_any_of(pools_, contains_prefix)) return "it lies within an address pool";
  if (route_prefixes_.contains(prefix)) return "it is the prefix of a route of the network";
  // A default route, or one that contains the allowed prefix, leaves these addresses to the device.
  for (IpPrefix outer = prefix; outer.length > std::max(allowed_length.value_or(0), 1U);) {
    outer.address = outer.address.fill_host_bits(--outer.length, false);
    if (route_prefixes_.contains(outer)) {
      return "it lies within a route of the network, and no narrower one of bgp_allowed_prefixes "
             "contains it";
    }
  }
  return {};
}

std::uint64_t BgpImportFilter::get_version(const proto::TunnelRecord& tunnel) const {
  std::uint64_t version =
      digest_ + (std::uint64_t{tunnel.bgp_peer_as()} << 32U) + get_bgp_prefix_quota(tunnel);
  for (const proto::IpPrefix& allowed : tunnel.bgp_allowed_prefixes()) {
    version += hash_prefix(to_ip_prefix(allowed), 3);
  }
  return version;
}

}  // namespace ipsecgw
