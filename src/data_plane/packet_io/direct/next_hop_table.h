// One thread's cache of the kernel's routes and neighbors.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <memory>
#include <random>

#include "data_plane/packet_io/direct/neighbor_resolver.h"
#include "shared/packet/frame_port.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {

struct CachedNeighbor {
  NeighborKey key;
  std::optional<EthernetLink> link;
  TimePoint watch_time;  // Of the latest request to the resolver.
};

struct CachedRoute {
  // Requires a next hop with a link.
  [[nodiscard]] FrameRoute to_frame_route();

  CachedNeighbor* next_hop = nullptr;  // Null if the kernel has no route.
  std::uint32_t generation = 0;
  std::uint32_t packet_id = 0;     // The IP identification that was last used. It starts at random.
  std::uint16_t mtu = UINT16_MAX;  // Unless the route sets one.
};

// No method blocks. A route is known at once, and the link of a new next hop after a later call of
// apply_updates(). Not thread-safe.
class NextHopTable {
 public:
  // Another thread calls notify_updates when apply_updates() has work to do. With an
  // interface_index, it uses only routes through that interface.
  [[nodiscard]] static Expected<NextHopTable> open(std::function<void()> notify_updates,
                                                   int interface_index = 0);

  // Call it before each batch of lookups. Returns whether a route or a link may have changed.
  bool apply_updates(TimePoint current_time);

  // Makes apply_updates() keep the next hops toward destinations resolved while they are unused.
  void set_pinned_destinations(std::vector<IpAddress> destinations) {
    pinned_destinations_ = std::move(destinations);
  }

  void prefetch_route(const IpAddress& source, const IpAddress& destination) const {
    prefetch_table_entry(routes_, RouteKey{source, destination});
  }
  // The addresses are of one family. The result is valid until apply_updates() returns true.
  [[nodiscard]] CachedRoute& find_route(const IpAddress& source, const IpAddress& destination);
  // Whether find_route() has deferred the query of route to a later batch.
  [[nodiscard]] bool is_outdated(const CachedRoute& route) const {
    return route.generation != generation_;
  }

 private:
  struct RouteKey {
    IpAddress source;
    IpAddress destination;

    bool operator==(const RouteKey&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const RouteKey& key) {
      return Hash::combine(std::move(hash), key.destination);  // A destination has few sources.
    }
  };

  NextHopTable(RouteNetlink netlink, std::unique_ptr<NeighborResolver> resolver);

  void query_route(const RouteKey& key, CachedRoute& route);

  RouteNetlink netlink_;
  std::unique_ptr<NeighborResolver> resolver_;
  absl::node_hash_map<RouteKey, CachedRoute> routes_;
  absl::node_hash_map<NeighborKey, CachedNeighbor> next_hops_;
  std::mt19937 packet_id_generator_;
  std::vector<IpAddress> pinned_destinations_;
  TimePoint pinned_lookup_time_;
  TimePoint current_time_;
  std::uint32_t generation_ = 1;  // A route of another generation may be outdated.
  int query_budget_ = 0;
};

}  // namespace ipsecgw
