#pragma once

#include "control_plane/radius/access_reply.h"

namespace ipsecgw::radius {

// Returns an unsigned Access-Accept with EAP Success, and with the halves of master_session_key.
[[nodiscard]] Packet make_acceptance(const Packet& request, ByteSpan master_session_key,
                                     ByteSpan secret);

}  // namespace ipsecgw::radius
