#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/session_state.h"

namespace ipsecgw::ike {

// What a responder has after it has authenticated the initiator.
struct AuthVerdict {
  Payloads response;  // The last IKE_AUTH response, without the payloads of its child.
  std::shared_ptr<const proto::CertificatePath> peer_certificates;  // Null without a certificate.
};

}  // namespace ipsecgw::ike
