// The exchanges of RFC 7296, one source file for each kind. Each has up to three parts:
// start_* sends a request on an idle IKE SA, answer_* returns the payloads of the response to the
// peer's request, and finish_task processes the response to a task that is no longer pending.
#pragma once

#include "control_plane/ike/auth_verdict.h"
#include "control_plane/ike/half_open_sa.h"
#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// An authenticated response.
struct Response {
  Payloads payloads;
  unsigned retry_count = 0;   // That of its request.
  const PayloadChain& chain;  // The encoded form of payloads.
};

// handshake.cc: IKE_SA_INIT and IKE_AUTH (section 1.2), and IKE_INTERMEDIATE between them.
void start_sa_init(Transition& transition, const Path& ike_path, const Path& nat_t_path);
// For a request that has timed out. Returns whether it was an IKE_SA_INIT after which the
// handshake continues without ML-KEM.
[[nodiscard]] bool replace_unanswered_sa_init(Transition& transition, IkeSa& sa);
// The response is not authenticated, so the task stays pending unless the response is usable.
void handle_sa_init_response(Transition& transition, IkeSa& sa, const Header& header,
                             const Datagram& datagram);
void finish_task(Transition& transition, IkeSa& sa, const IntermediateTask& task,
                 const Response& response);
void answer_auth(Transition& transition, const HalfOpenSa& half_open_sa, const Datagram& datagram);
void answer_sign_in(Transition& transition, const HalfOpenSa& half_open_sa, ByteSpan first_request,
                    const Datagram& last_request, const AuthVerdict& verdict);
void finish_task(Transition& transition, IkeSa& sa, const AuthTask& task, const Response& response);

// child_exchange.cc: CREATE_CHILD_SA for a new or rekeyed child (sections 1.3.1 and 1.3.3).
void start_child_creation(Transition& transition, IkeSa& sa);
void start_child_rekey(Transition& transition, IkeSa& sa, ChildSa& child);
[[nodiscard]] Negotiated<Payloads> answer_child_request(Transition& transition, IkeSa& sa,
                                                        const Payloads& request);
// Creates the SA after IKE_FOLLOWUP_KE, unless an event since CREATE_CHILD_SA prevents that.
[[nodiscard]] Negotiated<void> complete_incomplete_sa(Transition& transition, IkeSa& sa,
                                                      const AcceptedChild& terms,
                                                      const KeyAgreement& agreement);
void finish_task(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                 const Response& response);

// ike_rekey.cc: CREATE_CHILD_SA for an IKE SA (section 1.3.2).
void start_ike_rekey(Transition& transition, IkeSa& sa);
[[nodiscard]] Negotiated<Payloads> answer_ike_rekey(Transition& transition, IkeSa& sa,
                                                    const Payloads& request);
[[nodiscard]] Negotiated<void> complete_incomplete_sa(Transition& transition, IkeSa& sa,
                                                      const AcceptedIkeRekey& terms,
                                                      const KeyAgreement& agreement);
void finish_task(Transition& transition, IkeSa& sa, const RekeyIkeTask& task,
                 const Response& response);

// informational.cc: deletion and liveness (section 1.4).
void start_child_deletion(Transition& transition, IkeSa& sa);
void start_ike_deletion(Transition& transition, IkeSa& sa);
void start_liveness_check(Transition& transition, IkeSa& sa);
[[nodiscard]] Payloads answer_informational(Transition& transition, IkeSa& sa,
                                            const Payloads& request);
void finish_task(Transition& transition, IkeSa& sa, const DeleteChildrenTask& task,
                 const Response& response);
void finish_task(Transition& transition, IkeSa& sa, const DeleteIkeTask& task,
                 const Response& response);
// Ends an IKE SA that the peer no longer has. It still answers a retransmitted request.
void close_ike_sa(Transition& transition, IkeSa& sa, std::string reason);

}  // namespace ipsecgw::ike
