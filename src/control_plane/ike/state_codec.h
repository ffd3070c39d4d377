// Conversion of the IKE state to and from Protocol Buffers. state_codec.cc also defines
// serialize_state() and restore_state() of Session and HalfOpenSa.
#pragma once

#include "control_plane/ike/session_state.h"
#include "proto/types.pb.h"

namespace ipsecgw::ike {

// Sets every field of message but is_outbound_enabled.
void encode_child_parameters(const ChildSa& child, const ChildSelectors& selectors,
                             proto::ChildSaParameters& message);

}  // namespace ipsecgw::ike
