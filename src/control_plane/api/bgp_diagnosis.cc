#include "control_plane/api/bgp_diagnosis.h"

#include <fmt/format.h>

#include "control_plane/store/learned_routes.h"
#include "shared/common/inside_address.h"

namespace ipsecgw {

Finding check_bgp_session(const ClusterState& state, const proto::TunnelRecord& tunnel) {
  const proto::SessionRecord* session = state.sessions.find_record(tunnel.index());
  if (session == nullptr || session->child_sa_count() == 0) {
    return {"unknown", "The tunnel needs a child SA first."};
  }
  const proto::BgpRecord& bgp = session->bgp();
  if (bgp.state() != proto::BGP_STATE_ESTABLISHED) {
    const InsideAddress inside = list_inside_addresses(tunnel).at(0);
    return {"failed",
            fmt::format("The BGP state is {}.{} The device must connect through the tunnel, as AS "
                        "{} and from another address of {}, to AS {} at {}.",
                        get_bgp_state_name(bgp.state()),
                        bgp.last_error().empty() ? "" : " Last error: " + bgp.last_error() + ".",
                        tunnel.bgp_peer_as(), inside.subnet.to_string(),
                        get_bgp_local_as(*state.networks.find_record(tunnel.vni())),
                        inside.address.to_string())};
  }
  std::string detail =
      fmt::format("The session is established. Learned prefixes: {}. Advertised: {}.",
                  bgp.learned_prefix_count(), bgp.advertised_prefix_count());
  if (!bgp.rejected().empty()) {
    detail +=
        fmt::format(" It has refused routes, such as {}: {}.",
                    to_ip_prefix(bgp.rejected(0).prefix()).to_string(), bgp.rejected(0).reason());
  }
  if (bgp.is_over_quota()) {
    return {"failed", detail +
                          " Further routes are ignored: announce fewer, or raise "
                          "bgp_max_prefixes."};
  }
  if (bgp.learned().empty() && tunnel.remote_prefixes().empty()) {
    return {"failed", detail + " The tunnel carries nothing until the device announces a route."};
  }
  return {"ok", std::move(detail)};
}

}  // namespace ipsecgw
