// Limits how long one authentication lasts (RFC 7296, section 2.8.3, and RFC 4478).
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Gives a reauthentication time to each established IKE SA that needs one and has none.
void schedule_reauthentication(Transition& transition);
// Applies a shortened or removed lifetime to the established IKE SAs.
void reschedule_reauthentication(Transition& transition);

// Starts the period in which a new handshake must replace sa, which has no pending request.
void request_reauthentication(Transition& transition, IkeSa& sa);
// Deletes sa if that period is over.
void expire_authentication(Transition& transition, IkeSa& sa);

// Deletes each IKE SA whose traffic a newer handshake of the local end has taken over.
void delete_reauthenticated_sas(Transition& transition);

}  // namespace ipsecgw::ike
