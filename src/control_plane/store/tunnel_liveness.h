// The dead peer detection that a tunnel's configuration stands for, and its effect on routes.
#pragma once

#include "control_plane/store/bgp_settings.h"
#include "proto/configuration.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw {

// Whether another tunnel can take its routes.
[[nodiscard]] inline bool can_share_routes(const proto::TunnelRecord& tunnel) {
  return tunnel.route_priority() != 0 || has_bgp(tunnel);
}

// Returns zero if the peer is checked only while the gateway sends and receives nothing.
[[nodiscard]] inline std::uint32_t get_dpd_delay_seconds(const proto::TunnelRecord& tunnel) {
  if (tunnel.dpd_delay_seconds() != 0) return tunnel.dpd_delay_seconds();
  // An idle BGP session has its hold timer, which unlike a liveness check causes no store write.
  if (tunnel.route_priority() != 0 && !tunnel.remote_prefixes().empty()) return 10;
  // A device that only responds cannot end an outage itself, so an idle tunnel is checked too.
  return tunnel.peer_address().empty() ? 0 : 30;
}

// Whether unanswered packets cause a check before the end of that delay. A dpd_delay prevents it.
[[nodiscard]] inline bool is_checked_under_traffic(const proto::TunnelRecord& tunnel) {
  return can_share_routes(tunnel) && tunnel.dpd_delay_seconds() == 0;
}

// Whether front ends prefer every other tunnel with the same prefix. session may be null.
[[nodiscard]] inline bool are_routes_withdrawn(const proto::TunnelRecord& tunnel,
                                               const proto::SessionRecord* session) {
  return can_share_routes(tunnel) && (session == nullptr || session->child_sa_count() == 0 ||
                                      session->is_liveness_unconfirmed());
}

}  // namespace ipsecgw
