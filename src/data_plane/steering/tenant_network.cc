#include "data_plane/steering/tenant_network.h"

#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

bool has_first_host(std::span<const IpPrefix> prefixes, const IpAddress& address) {
  const IpAddress even_address = address.fill_host_bits(address.get_bit_count() - 1, false);
  return address != even_address && std::ranges::any_of(prefixes, [&](const IpPrefix& prefix) {
           return prefix.address == even_address && prefix.contains(address);
         });
}

// All fragments of a packet have the same hash, because an office may reassemble on each device.
std::uint64_t hash_flow(const IpPacketInfo& packet) {
  std::uint64_t hash = packet.protocol;
  if (!packet.is_fragment)
    hash = (hash << 16U | packet.source_port) << 16U | packet.destination_port;
  for (const ByteSpan address : {packet.source.get_bytes(), packet.destination.get_bytes()}) {
    for (std::size_t offset = 0; offset < address.size(); offset += sizeof(std::uint32_t)) {
      hash = mix_bits(hash) ^ read_big_endian<std::uint32_t>(&address[offset]);
    }
  }
  return mix_bits(hash);
}

// By rendezvous hashing, so that withdrawing a tunnel moves only its own flows.
[[gnu::noinline]] TunnelIndex select_by_flow(std::span<const TunnelIndex> tunnels,
                                             const IpPacketInfo& packet) {
  const std::uint64_t hash = hash_flow(packet);
  return std::ranges::max(tunnels, {},
                          [hash](TunnelIndex index) { return mix_bits(hash ^ index); });
}

}  // namespace

void TenantNetwork::configure_network(const proto::NetworkRecord& record) {
  gateway_mac_ = to_mac_address(record.gateway_mac());
  vteps_.clear();
  router_macs_.clear();
  local_prefixes_.clear();
  for (const proto::VxlanRoute& route : record.routes()) {
    vteps_.push_back(to_endpoint(route.vtep()));
    router_macs_.push_back(to_mac_address(route.router_mac()));
    local_prefixes_.push_back(to_ip_prefix(route.prefix()));
  }
  std::ranges::sort(vteps_);
}

void TenantNetwork::add_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                              RoutePreference preference) {
  candidates_[remote_prefix].push_back({tunnel_index, preference});
  select_tunnels(remote_prefix);
}

void TenantNetwork::remove_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index) {
  auto& candidates = candidates_.at(remote_prefix);
  candidates.erase(std::ranges::find(candidates, tunnel_index, &Candidate::tunnel_index));
  if (!candidates.empty()) return select_tunnels(remote_prefix);
  candidates_.erase(remote_prefix);
  routes_.erase_prefix(remote_prefix);
}

// If every route is withdrawn, one stays in use, because its peer may be slow rather than dead.
void TenantNetwork::select_tunnels(const IpPrefix& remote_prefix) {
  const auto& candidates = candidates_.at(remote_prefix);
  const RoutePreference best = std::ranges::min(candidates, {}, &Candidate::preference).preference;
  TunnelList tunnels;
  for (const Candidate& candidate : candidates) {
    if (candidate.preference != best) continue;
    if (best.priority == 0) tunnels.clear();
    tunnels.push_back(candidate.tunnel_index);
  }
  routes_.insert_prefix(remote_prefix, std::move(tunnels));
}

const Endpoint* TenantNetwork::find_vtep(const IpAddress& address) const {
  if (vteps_.size() == 1) return vteps_[0].address == address ? vteps_.data() : nullptr;
  const Endpoint* vtep = std::ranges::lower_bound(vteps_, address, {}, &Endpoint::address);
  return vtep != vteps_.end() && vtep->address == address ? vtep : nullptr;
}

std::optional<TunnelIndex> TenantNetwork::find_tunnel(const IpPacketInfo& packet) const {
  const TunnelList* tunnels = routes_.find_longest_match(packet.destination);
  if (tunnels == nullptr) return std::nullopt;
  return tunnels->size() == 1 ? tunnels->front() : select_by_flow(*tunnels, packet);
}

bool TenantNetwork::is_next_hop(const MacAddress& requester, const IpAddress& target) const {
  static const std::array link_local_prefixes = {IpPrefix::parse("169.254.0.0/16").value(),
                                                 IpPrefix::parse("fe80::/64").value()};
  return std::ranges::find(router_macs_, requester) != router_macs_.end() &&
         (has_first_host(local_prefixes_, target) || has_first_host(link_local_prefixes, target) ||
          (routes_.find_longest_match(target) != nullptr &&
           !contains_address(local_prefixes_, target) &&
           !contains_address(link_local_prefixes, target)));
}

}  // namespace ipsecgw
