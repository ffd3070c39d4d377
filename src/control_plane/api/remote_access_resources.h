// The resources of remote access.
#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

[[nodiscard]] ResourceType make_endpoint_type();
[[nodiscard]] ResourceType make_user_type();
[[nodiscard]] ResourceType make_session_type();

// The `device-config` of an endpoint, for a user that only its RADIUS server knows.
[[nodiscard]] ResourceAction make_radius_profile_action();

}  // namespace ipsecgw
