// The rules that hold between steps. Exchanges only change phases; this applies the consequences.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Afterwards:
// - the limits of limits.h hold, and no SA is closed;
// - a child that is not lingering belongs to a chain that can still exchange messages;
// - a child awaits confirmation only while another child carries all its traffic.
void restore_invariants(Transition& transition);

}  // namespace ipsecgw::ike
