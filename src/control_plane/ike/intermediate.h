// What both ends of a handshake's additional key exchange share (RFC 9242, and RFC 9370, section
// 2.2.2). A handshake has one IKE_INTERMEDIATE exchange if its suite has a KEM, and otherwise none.
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"

namespace ipsecgw::ike {

inline constexpr MessageId intermediate_message_id = 1;

// Adds the exchange to transcript, and then replaces keys, which have protected it.
void complete_intermediate_exchange(const PayloadChain& request, const PayloadChain& response,
                                    ByteSpan kem_secret, IkeSaKeys& keys, Transcript& transcript);

}  // namespace ipsecgw::ike
