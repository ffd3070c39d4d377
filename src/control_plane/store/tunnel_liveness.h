// The dead peer detection that a tunnel's configuration stands for, and its effect on routes.
#pragma once

#include "proto/configuration.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw {

// Returns zero if the peer is checked only while the gateway sends and receives nothing.
[[nodiscard]] inline std::uint32_t get_dpd_delay_seconds(const proto::TunnelRecord& tunnel) {
  if (tunnel.dpd_delay_seconds() != 0) return tunnel.dpd_delay_seconds();
  if (tunnel.route_priority() != 0) return 10;
  // A device that only responds cannot end an outage itself, so an idle tunnel is checked too.
  return tunnel.peer_address().empty() ? 0 : 30;
}

// Whether unanswered packets cause a check before the end of that delay. A dpd_delay prevents it.
[[nodiscard]] inline bool is_checked_under_traffic(const proto::TunnelRecord& tunnel) {
  return tunnel.route_priority() != 0 && tunnel.dpd_delay_seconds() == 0;
}

// Whether front ends prefer every other tunnel with the same prefix. session may be null.
[[nodiscard]] inline bool are_routes_withdrawn(const proto::TunnelRecord& tunnel,
                                               const proto::SessionRecord* session) {
  return tunnel.route_priority() != 0 && (session == nullptr || session->child_sa_count() == 0 ||
                                          session->is_liveness_unconfirmed());
}

}  // namespace ipsecgw
