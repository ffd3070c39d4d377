#include "data_plane/steering/tenant_network.h"

#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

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

void TenantNetwork::set_configuration(NetworkConfiguration configuration) {
  configuration_ = std::move(configuration);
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

std::optional<TunnelIndex> TenantNetwork::find_tunnel(const IpPacketInfo& packet) const {
  const TunnelList* tunnels = routes_.find_longest_match(packet.destination);
  if (tunnels == nullptr) return std::nullopt;
  return tunnels->size() == 1 ? tunnels->front() : select_by_flow(*tunnels, packet);
}

bool TenantNetwork::is_next_hop(const MacAddress& requester, const IpAddress& target) const {
  static const std::array link_local_prefixes = {IpPrefix::parse("169.254.0.0/16").value(),
                                                 IpPrefix::parse("fe80::/64").value()};
  static const std::array link_local_next_hops = {IpAddress::parse("169.254.0.1").value(),
                                                  IpAddress::parse("fe80::1").value()};
  return configuration_.has_router(requester) &&
         (configuration_.is_first_host(target) ||
          std::ranges::count(link_local_next_hops, target) != 0 ||
          (routes_.find_longest_match(target) != nullptr && !configuration_.has_route_to(target) &&
           !contains_address(link_local_prefixes, target)));
}

}  // namespace ipsecgw
