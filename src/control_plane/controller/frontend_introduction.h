#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Nodes learn of front ends from the scheduler, which needs the store. So every controller
// introduces a front end without a stored record to the nodes that do not answer it.
void introduce_frontend(ControllerContext& context, const proto::FrontendStatus& status);

}  // namespace ipsecgw
