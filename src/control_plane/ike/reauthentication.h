// Limits how long one authentication lasts (RFC 7296, section 2.8.3, and RFC 4478).
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Applies the policy's lifetimes and the expiry of the peer's certificate. No change of the policy
// extends an IKE SA's authentication, since its key may have been replaced meanwhile.
void schedule_reauthentication(Transition& transition);

// Starts the period in which a new handshake must replace an IKE SA, and deletes the SA at its end.
// Every step calls it, so the peer delays neither by leaving a request unanswered or by its own.
void advance_reauthentication(Transition& transition);
// Tells the peer the rest of that period. sa has no pending request.
void request_reauthentication(Transition& transition, IkeSa& sa);

// Whether sa comes from a handshake of the local end that is not due for reauthentication.
[[nodiscard]] bool can_replace_other_sas(const IkeSa& sa);
// Deletes each IKE SA whose traffic a newer handshake of the local end has taken over.
void delete_reauthenticated_sas(Transition& transition);

}  // namespace ipsecgw::ike
