// What the gateway knows of IKEv1: enough to tell a device and its tenant that it needs IKEv2.
#pragma once

#include <optional>

#include "control_plane/ike/encoding/identity.h"

namespace ipsecgw::ike {

struct Ikev1Message {
  // For the first message of Main Mode or Aggressive Mode: an Informational exchange with
  // INVALID-MAJOR-VERSION (RFC 2408, sections 3.14 and 5.2), which is never the larger of the two.
  std::optional<Bytes> response;
  std::optional<Identity> identity;  // Aggressive Mode sends it in the clear.
};

// Returns nullopt unless message has a valid header of IKEv1.
[[nodiscard]] std::optional<Ikev1Message> parse_ikev1_message(ByteSpan message);

}  // namespace ipsecgw::ike
