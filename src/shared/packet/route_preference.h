// The order of the routes that tunnels have to one prefix.
#pragma once

#include <compare>
#include <cstdint>

#include "proto/bgp.pb.h"

namespace ipsecgw {

// The route_priority of the learned routes of a tunnel that has none.
inline constexpr std::uint32_t default_learned_route_priority = 100;
// Of further equal routes to a prefix, those of the highest tunnel indexes carry nothing.
inline constexpr std::size_t max_equal_route_count = 16;

// The routes with the lowest value carry the prefix. The order is total, because MEDs are compared
// between any two ASes, so every front end selects the same routes by itself.
struct RoutePreference {
  [[nodiscard]] static RoutePreference from_learned_route(const proto::BgpRouteGroup& group,
                                                          std::uint32_t route_priority,
                                                          bool is_withdrawn) {
    return {.is_withdrawn = is_withdrawn,
            .is_learned = true,
            .is_stale = group.is_stale(),
            .priority = route_priority != 0 ? route_priority : default_learned_route_priority,
            .as_path_length = static_cast<std::uint32_t>(group.as_path_size()),
            .med = group.med()};
  }

  auto operator<=>(const RoutePreference&) const = default;

  bool is_withdrawn = false;
  bool is_learned = false;
  bool is_stale = false;       // Its BGP session is restarting.
  std::uint32_t priority = 0;  // Zero for a remote prefix that its tunnel does not share.
  std::uint32_t as_path_length = 0;
  std::uint32_t med = 0;
};

}  // namespace ipsecgw
