// IKE_FOLLOWUP_KE: the additional key exchange of CREATE_CHILD_SA (RFC 9370, section 2.2.4).
//
// Neither end has the new SA before it. The initiator keeps its task pending, and then processes
// the first response as it would without a KEM. The responder keeps an IncompleteSa, and starts no
// CREATE_CHILD_SA of its own meanwhile.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// CreationTask is CreateChildTask or RekeyIkeTask, and first_response accepts it.
template <typename CreationTask>
[[nodiscard]] bool has_lost_collision(const CreationTask& task, const Payloads& first_response) {
  return std::min(task.key_share.nonce, first_response.nonce) < task.collision_nonce;
}

// For an sa.incomplete_sa that may replace the same SA as task. The loser of a collision sends no
// IKE_FOLLOWUP_KE.
template <typename CreationTask>
void discard_redundant_rekey(IkeSa& sa, const CreationTask& task, const Payloads& first_response) {
  if (!task.collision_nonce.empty() && !has_lost_collision(task, first_response))
    sa.incomplete_sa.reset();
}

// Sends the request that follows first_response, which has selected kem. Sends nothing if the
// task has lost a collision: the peer's rekey then creates the only successor.
template <typename CreationTask>
[[nodiscard]] Negotiated<void> start_follow_up(Transition& transition, IkeSa& sa, CreationTask task,
                                               Kem kem, const Payloads& first_response);

// Sets sa.incomplete_sa, and asks for IKE_FOLLOWUP_KE in response.
void await_follow_up(Transition& transition, IkeSa& sa, IncompleteSa incomplete_sa,
                     Payloads& response);
[[nodiscard]] Negotiated<Payloads> answer_follow_up(Transition& transition, IkeSa& sa,
                                                    const Payloads& request);

}  // namespace ipsecgw::ike
