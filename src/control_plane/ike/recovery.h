// Continues from a state that may be older than the peer's, as after a crash of the whole cluster.
//
// The peer may have answered the next message ID already. It would repeat that response, and the
// two ends would derive different keys. So each IKE SA needs one answer before any key exchange.
// With a window of one request, that answer proves that both ends expect the same ID next.
// A peer that is further ahead, or has rekeyed the IKE SA, stays silent. A handshake replaces that
// SA, which remains until then in case the peer is only unreachable. It answers no liveness check
// meanwhile, so a peer that responds to no handshake starts one.
//
// Likewise, a request of the peer may be a replay of one that a lost state has answered. So its
// child gets no origin and is rekeyed, until a request names a child that is newer than the
// recovery.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

void start_recovery(SessionState& state);
// Call it when a transmission of the pending request of sa has timed out.
void review_recovery(Transition& transition, IkeSa& sa);
// Call it for each child that the peer has requested. old_child is null for an additional one.
void review_requested_child(IkeSa& sa, const ChildSa* old_child, ChildSa& child);
// Call it for the peer's DELETE of sa, before the response is stored. Returns true if the DELETE
// may be the end of a rekey that the state lacks. sa then remains until a handshake replaces it.
[[nodiscard]] bool handle_missed_rekey(Transition& transition, IkeSa& sa, MessageId message_id);
// Call it for a liveness check from path. Returns true if the check must get no response, in which
// case the request that the peer has not answered is sent instead.
[[nodiscard]] bool refuse_liveness_check(Transition& transition, const IkeSa& sa, const Path& path);
// Whether the peer has an IKE SA, as far as the local end knows.
[[nodiscard]] bool has_shared_ike_sa(const SessionState& state);
// Call it when a handshake of the local end has succeeded.
void close_unanswered_sas(Transition& transition);

}  // namespace ipsecgw::ike
