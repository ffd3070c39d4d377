// MOBIKE (RFC 4555) for a responder whose own addresses never change.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Enables MOBIKE on sa if the IKE_AUTH request offers it.
void negotiate_mobike(IkeSa& sa, const Payloads& request, Payloads& response);

// Whether an INFORMATIONAL request only tests a path. Like an empty one, it changes no state.
[[nodiscard]] bool is_path_test(const Payloads& request);

// Handles the MOBIKE notifications of an INFORMATIONAL request that arrived with header on path.
void answer_mobike_notifies(Transition& transition, IkeSa& sa, const Header& header,
                            const Path& path, const Payloads& request, Payloads& response);

}  // namespace ipsecgw::ike
