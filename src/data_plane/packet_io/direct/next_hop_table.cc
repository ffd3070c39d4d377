#include "data_plane/packet_io/direct/next_hop_table.h"

#include "shared/common/random.h"

namespace ipsecgw {
namespace {

// Peers change their addresses and tunnels leave, so the table is emptied at this size.
constexpr std::size_t max_route_count = 200'000;
// A query costs as much as three packets, and a change outdates all routes at once. Beyond this
// many queries in a batch, a route whose next hop still works stays in use.
constexpr int queries_per_batch = 8;
constexpr Duration watch_renewal_interval = NeighborResolver::watch_lifetime / 3;
// The kernel may have refused to create the entry, because its table was full.
constexpr Duration unresolved_retry_interval = 1s;

}  // namespace

FrameRoute CachedRoute::to_frame_route() {
  const EthernetLink& link = *next_hop->link;
  return FrameRoute{.destination_mac = link.destination_mac,
                    .source_mac = link.source_mac,
                    .interface_index = static_cast<std::uint32_t>(next_hop->key.first),
                    .link_mtu = static_cast<std::uint16_t>(std::min(link.mtu, 0xffffU)),
                    .route_mtu = mtu,
                    .packet_id = &packet_id};
}

Expected<NextHopTable> NextHopTable::open(std::function<void()> notify_updates,
                                          int interface_index) {
  ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open(/*reports_changes=*/false));
  netlink.restrict_routes(interface_index);
  ASSIGN_OR_RETURN(auto resolver, NeighborResolver::open(std::move(notify_updates)));
  return NextHopTable(std::move(netlink), std::move(resolver));
}

NextHopTable::NextHopTable(RouteNetlink netlink, std::unique_ptr<NeighborResolver> resolver)
    : netlink_(std::move(netlink)),
      resolver_(std::move(resolver)),
      packet_id_generator_(SecureRandom().generate_integer<std::uint32_t>()) {}

bool NextHopTable::apply_updates(TimePoint current_time) {
  current_time_ = current_time;
  query_budget_ = queries_per_batch;
  const bool is_full = routes_.size() > max_route_count;
  if (is_full) {
    routes_.clear();
    next_hops_.clear();
  }
  if (current_time >= pinned_lookup_time_) {
    pinned_lookup_time_ = current_time + unresolved_retry_interval;
    for (const IpAddress& destination : pinned_destinations_) {
      std::ignore = find_route(destination.fill_host_bits(0, false), destination);
    }
  }
  if (!resolver_->has_updates()) return is_full;
  const NeighborResolver::Updates updates = resolver_->take_updates();
  if (updates.have_routes_changed) ++generation_;
  for (const auto& [key, link] : updates.links) {
    next_hops_.try_emplace(key, CachedNeighbor{key}).first->second.link = link;
  }
  return true;
}

CachedRoute& NextHopTable::find_route(const IpAddress& source, const IpAddress& destination) {
  const RouteKey key{source, destination};
  CachedRoute& route = routes_[key];
  if (route.generation != generation_ &&
      (route.next_hop == nullptr || !route.next_hop->link || --query_budget_ >= 0)) {
    query_route(key, route);
  }
  CachedNeighbor* next_hop = route.next_hop;
  if (next_hop != nullptr &&
      current_time_ - next_hop->watch_time >=
          (next_hop->link ? watch_renewal_interval : unresolved_retry_interval)) {
    next_hop->watch_time = current_time_;
    resolver_->watch_neighbor(next_hop->key);
  }
  return route;
}

void NextHopTable::query_route(const RouteKey& key, CachedRoute& route) {
  if (route.generation == 0) route.packet_id = static_cast<std::uint32_t>(packet_id_generator_());
  route = {.generation = generation_, .packet_id = route.packet_id};
  const std::optional<KernelRoute> answer = netlink_.find_route(key.source, key.destination);
  if (!answer) return;
  const NeighborKey neighbor{answer->interface_index, answer->neighbor};
  route.next_hop = &next_hops_.try_emplace(neighbor, CachedNeighbor{neighbor}).first->second;
  route.mtu = static_cast<std::uint16_t>(answer->path_mtu.value_or(UINT16_MAX));
}

}  // namespace ipsecgw
