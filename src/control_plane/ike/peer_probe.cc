#include "control_plane/ike/peer_probe.h"

#include <algorithm>

#include "control_plane/ike/exchanges.h"

namespace ipsecgw::ike {
namespace {

// The peer ignores requests until it has the response to its IKE_AUTH request.
bool may_lack_auth_response(const IkeSa& sa) {
  return sa.next_local_message_id == 1 && !sa.last_response.empty() &&
         parse_header(sa.last_response).value().exchange_type == ExchangeType::ike_auth;
}

void transmit_on_other_paths(Transition& transition, IkeSa& sa, std::vector<Path> paths,
                             std::span<const Endpoint> other_endpoints) {
  for (const Endpoint& endpoint : other_endpoints) {
    const Path path{sa.path.local, endpoint, sa.path.is_nat_t_port};
    if (endpoint.address.get_family() == path.local.address.get_family() && path != sa.path &&
        path != sa.unverified_path) {
      paths.push_back(path);
    }
  }
  if (!paths.empty() && sa.request->route == RequestRoute::unverified_path) {
    sa.request->route = RequestRoute::unrelated;  // Its secret no longer proves that path.
    transition.effects.must_store = true;
  }
  for (const Path& path : paths) transition.transmit_request_on_path(sa, path);
}

}  // namespace

void transmit_probe(Transition& transition, std::span<const Endpoint> other_endpoints) {
  for (IkeSa& sa : transition.state.ike_sas) {
    std::vector<Path> paths;
    if (sa.lifecycle.is_usable() && sa.request) {
      if (may_lack_auth_response(sa)) transition.transmit_last_response(sa, sa.path);
      paths.push_back(sa.path);
      if (sa.unverified_path) paths.push_back(*sa.unverified_path);
    } else if (sa.lifecycle.is_established()) {
      start_liveness_check(transition, sa);
    } else {
      continue;
    }
    transmit_on_other_paths(transition, sa, std::move(paths), other_endpoints);
  }
}

void end_unresponsive_sas(Transition& transition, SaPhase phase) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (!sa.lifecycle.is_usable()) continue;
    transition.report_event(
        EventKind::peer_unresponsive, Side::local,
        fmt::format("{} did not answer the liveness check that another sign-in required",
                    sa.path.remote.to_string()));
    transition.begin_deletion(sa, "the peer is unresponsive");
    sa.lifecycle.phase = phase;
  }
}

}  // namespace ipsecgw::ike
