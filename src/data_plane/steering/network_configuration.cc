#include "data_plane/steering/network_configuration.h"

#include "shared/common/nested_prefixes.h"
#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

void sort_and_deduplicate(auto& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  values.shrink_to_fit();
}

}  // namespace

NetworkConfiguration::NetworkConfiguration(const proto::NetworkRecord& record)
    : gateway_mac_(to_mac_address(record.gateway_mac())) {
  std::vector<IpPrefix> prefixes;
  for (const proto::VxlanRoute& route : record.routes()) {
    vteps_.push_back(to_endpoint(route.vtep()));
    router_macs_.push_back(to_mac_address(route.router_mac()));
    const auto& [address, length] = prefixes.emplace_back(to_ip_prefix(route.prefix()));
    if (length < address.get_bit_count()) {
      first_hosts_.push_back(address.fill_host_bits(address.get_bit_count() - 1, true));
    }
  }
  sort_and_deduplicate(vteps_);
  sort_and_deduplicate(router_macs_);
  sort_and_deduplicate(first_hosts_);
  outermost_prefixes_ = list_outermost_prefixes(std::move(prefixes));
}

const Endpoint* NetworkConfiguration::find_vtep(const IpAddress& address) const {
  if (vteps_.size() == 1) return vteps_[0].address == address ? vteps_.data() : nullptr;
  const Endpoint* vtep = std::ranges::lower_bound(vteps_, address, {}, &Endpoint::address);
  return vtep != vteps_.end() && vtep->address == address ? vtep : nullptr;
}

bool NetworkConfiguration::is_next_hop(const MacAddress& requester, const IpAddress& target,
                                       bool has_tunnel_to_target) const {
  static const std::array link_local_prefixes = {IpPrefix::parse("169.254.0.0/16").value(),
                                                 IpPrefix::parse("fe80::/64").value()};
  static const std::array link_local_next_hops = {IpAddress::parse("169.254.0.1").value(),
                                                  IpAddress::parse("fe80::1").value()};
  return std::ranges::binary_search(router_macs_, requester) &&
         (std::ranges::binary_search(first_hosts_, target) ||
          std::ranges::count(link_local_next_hops, target) != 0 ||
          (has_tunnel_to_target && !has_route_to(target) &&
           !contains_address(link_local_prefixes, target)));
}

bool NetworkConfiguration::has_route_to(const IpAddress& address) const {
  const auto successor =
      std::ranges::upper_bound(outermost_prefixes_, address, {}, &IpPrefix::address);
  return successor != outermost_prefixes_.begin() && std::prev(successor)->contains(address);
}

}  // namespace ipsecgw
