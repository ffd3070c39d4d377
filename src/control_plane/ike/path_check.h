// Moves an IKE SA, and with it ESP, to another address only after the peer has proved that it
// receives there (RFC 4555, section 3.7). A peer that has the keys can answer a request without
// seeing it, so the proof is a secret that went only to that address: a COOKIE2, or for a peer that
// returns none, the nonce of an IKE SA rekey.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Starts a check of path, unless sa uses or already checks it.
void probe_path(Transition& transition, IkeSa& sa, const Path& path);
// For the source of a packet that cannot be a replay. Another port of the same address needs no
// check.
void follow_path(Transition& transition, IkeSa& sa, const Path& path);
// For UPDATE_SA_ADDRESSES. The peer sends it only once, so a check of path that fails is repeated.
void follow_announced_path(Transition& transition, IkeSa& sa, const Path& path);
// For a MOBIKE peer's liveness check. The peer may not know that its NAT mapping has changed, or
// may only test another address, so that is checked only once the current one does not answer.
void probe_unannounced_path(Transition& transition, IkeSa& sa, const Path& path);
// For any new request on an SA in the phase `deleting`, for which no node reports an ESP source.
// Transmits the pending request, which is the DELETE or precedes it, on path. Later transmissions
// also use path.
void continue_deletion_on_path(Transition& transition, IkeSa& sa, const Path& path);
// For a node's report, which it repeats even if the peer has moved on without sending ESP. So only
// a new source replaces a check in progress, and only once that check's request is overdue.
void follow_esp_source(Transition& transition, IkeSa& sa, const Endpoint& source);
// For a request from path on the successor that the pending rekey of sa proposes. The peer's
// response was then lost, and the peer may have left the old path. Such a request cannot be
// authenticated, so it changes no path, and one rekey answers at most max_transmission_count.
void repeat_ike_rekey(Transition& transition, IkeSa& sa, const Path& path);

// Sends the INFORMATIONAL request of a check. sa has an unverified_path and no pending request.
void start_path_check(Transition& transition, IkeSa& sa);
// Call it after the task of request has finished with response, which arrived on path.
void advance_path_check(Transition& transition, IkeSa& sa, const PendingRequest& request,
                        const Payloads& response, const Path& path);

}  // namespace ipsecgw::ike
