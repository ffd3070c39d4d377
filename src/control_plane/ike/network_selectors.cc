#include "control_plane/ike/network_selectors.h"

#include <map>

#include "control_plane/ike/encoding/traffic_selector.h"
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

}  // namespace

std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> prefixes;
  prefixes.reserve(network.routes().size());
  for (const proto::VxlanRoute& route : network.routes())
    prefixes.push_back(to_ip_prefix(route.prefix()));
  if (prefixes.size() > ChildSelectors::max_list_size) return summarize_prefixes(prefixes);
  return prefixes;
}

}  // namespace ipsecgw::ike
