#include "data_plane/steering/network_configuration.h"

#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

void sort_and_deduplicate(auto& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  values.shrink_to_fit();
}

std::shared_ptr<const NetworkService> read_service(const proto::NetworkRecord& record) {
  if (record.service_address().empty()) return nullptr;
  NetworkService service{record.tenant(), to_ip_address(record.service_address())};
  for (const std::string& address : record.service_peers()) {
    NetworkService::Peer peer{to_ip_address(address)};
    for (const proto::VxlanRoute& route : record.routes()) {
      const IpPrefix prefix = to_ip_prefix(route.prefix());
      if (prefix.length <= peer.route_length || !prefix.contains(peer.address)) continue;
      peer.route_length = prefix.length;
      peer.next_hop = {to_endpoint(route.vtep()), to_mac_address(route.router_mac())};
    }
    service.peers.push_back(peer);
  }
  return std::make_shared<const NetworkService>(std::move(service));
}

}  // namespace

NetworkConfiguration::NetworkConfiguration(const proto::NetworkRecord& record)
    : uid_(record.uid()),
      gateway_mac_(to_mac_address(record.gateway_mac())),
      service_(read_service(record)) {
  std::ranges::transform(record.address_pools(), std::back_inserter(address_pools_), to_ip_prefix);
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
  sort_and_deduplicate(prefixes);
  routes_.reserve(prefixes.size());
  for (const IpPrefix& prefix : prefixes) {
    routes_.push_back(
        {prefix, find_ancestor(static_cast<int>(routes_.size()) - 1, prefix.address)});
  }
}

const Endpoint* NetworkConfiguration::find_vtep(const IpAddress& address) const {
  if (vteps_.size() == 1) return vteps_[0].address == address ? vteps_.data() : nullptr;
  const Endpoint* vtep = std::ranges::lower_bound(vteps_, address, {}, &Endpoint::address);
  return vtep != vteps_.end() && vtep->address == address ? vtep : nullptr;
}

bool NetworkConfiguration::is_next_hop(const MacAddress& requester, const IpAddress& target,
                                       int remote_prefix_length) const {
  static const std::array link_local_prefixes = {IpPrefix::parse("169.254.0.0/16").value(),
                                                 IpPrefix::parse("fe80::/64").value()};
  static const std::array link_local_next_hops = {IpAddress::parse("169.254.0.1").value(),
                                                  IpAddress::parse("fe80::1").value()};
  return std::ranges::binary_search(router_macs_, requester) &&
         (std::ranges::binary_search(first_hosts_, target) ||
          std::ranges::count(link_local_next_hops, target) != 0 ||
          (remote_prefix_length > get_route_length(target) &&
           !contains_address(link_local_prefixes, target)));
}

int NetworkConfiguration::find_ancestor(int index, const IpAddress& address) const {
  while (index >= 0 && !routes_[index].prefix.contains(address))
    index = routes_[index].parent_index;
  return index;
}

int NetworkConfiguration::get_route_length(const IpAddress& address) const {
  const auto successor = std::ranges::upper_bound(
      routes_, address, {}, [](const Route& route) { return route.prefix.address; });
  const int index = find_ancestor(static_cast<int>(successor - routes_.begin()) - 1, address);
  return index >= 0 ? routes_[index].prefix.length : -1;
}

}  // namespace ipsecgw
