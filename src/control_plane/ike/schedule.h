// What a session does by itself, and when: retransmissions, the end of a phase, and new requests.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Retransmits or abandons requests, and ends the replaced and lingering phases that are over.
void expire_timers(Transition& transition);

// Starts the earliest due request of each idle IKE SA, unless it needs a key exchange and
// allows_key_exchange is false.
void start_due_requests(Transition& transition, bool allows_key_exchange);

// Returns the earliest time at which one of the functions above has work.
[[nodiscard]] std::optional<TimePoint> find_next_deadline(const SessionState& state,
                                                          TimePoint current_time,
                                                          WallTime wall_time);

}  // namespace ipsecgw::ike
