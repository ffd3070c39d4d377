// The identity with which the gateway authenticates: a tunnel's gateway_id, or the gateway's
// address.
#pragma once

#include "control_plane/ike/policy.h"
#include "control_plane/shard/tunnel_records.h"

namespace ipsecgw {

// Each changes a result of create_handshake_policy(), whose identity is the gateway_id.

// The responder uses the identity that the device asks for, or else the tunnel's default_identity.
void select_responder_identity(const TunnelRecords& records, ike::Policy& policy);

// The initiator cannot know which identity the device expects, so it changes after each refusal.
void select_initiator_identity(const TunnelRecords& records, unsigned refusal_count,
                               ike::Policy& policy);

}  // namespace ipsecgw
