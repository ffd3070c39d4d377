#include "control_plane/ike/follow_up.h"

#include "control_plane/ike/exchanges.h"

namespace ipsecgw::ike {
namespace {

// Covers strongSwan's first three retransmissions.
constexpr Duration follow_up_timeout = 30s;

// The data of ADDITIONAL_KEY_EXCHANGE: the local nonce, which is random for each exchange.
const Bytes& get_link(const IncompleteSa& incomplete_sa) {
  return incomplete_sa.agreement.nonces.responder;
}

}  // namespace

template <typename CreationTask>
Negotiated<void> start_follow_up(Transition& transition, IkeSa& sa, CreationTask task, Kem kem,
                                 const Payloads& first_response) {
  const Notify* link = first_response.find_notify(NotifyType::additional_key_exchange);
  if (link == nullptr) {
    return make_failure(NotifyType::invalid_syntax,
                        "the response selects {}, but lacks ADDITIONAL_KEY_EXCHANGE",
                        to_string(kem));
  }
  if (has_lost_collision(task, first_response)) return {};
  Payloads request{.notifies = {*link}};
  ASSIGN_OR_RETURN(KemShare share, start_kem_exchange(kem, transition.context.random, request));
  task.follow_up = {std::move(share),
                    {.proposals = first_response.proposals,
                     .key_exchange = first_response.key_exchange,
                     .nonce = first_response.nonce,
                     .initiator_selectors = first_response.initiator_selectors,
                     .responder_selectors = first_response.responder_selectors}};
  transition.send_encrypted_request(sa, ExchangeType::ike_followup_ke, request, std::move(task));
  return {};
}

template Negotiated<void> start_follow_up(Transition&, IkeSa&, CreateChildTask, Kem,
                                          const Payloads&);
template Negotiated<void> start_follow_up(Transition&, IkeSa&, RekeyIkeTask, Kem, const Payloads&);

void await_follow_up(Transition& transition, IkeSa& sa, IncompleteSa incomplete_sa,
                     Payloads& response) {
  // A peer that abandons one exchange after another must not postpone the local rekeys for ever.
  incomplete_sa.expiry_time = sa.incomplete_sa ? sa.incomplete_sa->expiry_time
                                               : transition.context.wall_time + follow_up_timeout;
  response.notifies.push_back({NotifyType::additional_key_exchange, get_link(incomplete_sa)});
  sa.incomplete_sa = std::move(incomplete_sa);
}

Negotiated<Payloads> answer_follow_up(Transition& transition, IkeSa& sa, const Payloads& request) {
  const Notify* link = request.find_notify(NotifyType::additional_key_exchange);
  if (link == nullptr || !sa.incomplete_sa || link->data != get_link(*sa.incomplete_sa)) {
    return make_failure(NotifyType::state_not_found,
                        "IKE_FOLLOWUP_KE names no CREATE_CHILD_SA exchange that awaits it");
  }
  IncompleteSa incomplete_sa = *std::exchange(sa.incomplete_sa, std::nullopt);
  const auto complete_terms = [&](const auto& terms) -> Negotiated<Payloads> {
    Payloads response;
    ASSIGN_OR_RETURN(
        incomplete_sa.agreement.kem_secret,
        answer_kem_exchange(terms.suite.kem, request, transition.context.random, response));
    RETURN_IF_ERROR(complete_incomplete_sa(transition, sa, terms, incomplete_sa.agreement));
    return response;
  };
  return std::visit(complete_terms, incomplete_sa.terms);
}

}  // namespace ipsecgw::ike
