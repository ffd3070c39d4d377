#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Returns the tunnel's state and its stored events, oldest first, with advice on each failure.
[[nodiscard]] nlohmann::json list_tunnel_events(const ControllerContext& context,
                                                TunnelIndex index);

// Returns the stored events of the endpoint's sign-ins and sessions in the same form.
[[nodiscard]] nlohmann::json list_endpoint_events(const ClusterState& state,
                                                  const proto::RemoteEndpointRecord& endpoint);

}  // namespace ipsecgw
