#pragma once

#include <optional>

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"

namespace ipsecgw::ike {

// An initiator's authentication that takes several IKE_AUTH exchanges, as EAP does (RFC 7296,
// section 2.16). It serves one handshake at a time. Its state is not part of a stored session, so
// only simulated devices have one.
class InitiatorAuthenticator {
 public:
  virtual ~InitiatorAuthenticator() = default;

  // Completes the first IKE_AUTH request, which has the ID payloads.
  virtual void start_authentication(Payloads& request) = 0;
  // Returns the next request, or nullopt if response has authenticated the responder.
  [[nodiscard]] virtual Expected<std::optional<Payloads>> handle_response(
      const IkeSaKeys& keys, const Transcript& transcript, const Payloads& response) = 0;
};

}  // namespace ipsecgw::ike
