#include "control_plane/ike/dispatch.h"

#include <algorithm>
#include <limits>

#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/follow_up.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/mobike.h"
#include "control_plane/ike/outbound_selection.h"
#include "control_plane/ike/path_check.h"
#include "control_plane/ike/recovery.h"

namespace ipsecgw::ike {
namespace {

// The first message that decrypts selects one of the SA's two materials.
Expected<PayloadChain> decrypt_peer_message(Transition& transition, IkeSa& sa, ByteSpan message) {
  Expected<PayloadChain> content = decrypt_message(sa.keys, message);
  if (sa.keys.alternative_material.empty()) return content;
  if (!content) {
    IkeSaKeys keys = sa.keys.make_alternative_keys();
    ASSIGN_OR_RETURN(content, decrypt_message(keys, message));
    sa.keys = std::move(keys);
  }
  sa.keys.alternative_material = {};
  transition.effects.must_store = true;
  return content;
}

// With a window of one, a new request proves that the peer received all earlier responses.
void confirm_children(Transition& transition, IkeSa& sa) {
  sa.last_response_child_id = 0;
  if (!sa.lifecycle.is_established()) return;
  for (ChildSa& child : transition.state.children) {
    if (child.chain_id == sa.chain_id) transition.confirm_child(child);
  }
}

Negotiated<Payloads> answer_request(Transition& transition, IkeSa& sa, const Header& header,
                                    const PayloadChain& chain, const Path& path) {
  ASSIGN_OR_RETURN(const Payloads request, parse_payloads(chain));
  if (header.exchange_type == ExchangeType::informational) {
    if (request.deletes_ike_sa && handle_missed_rekey(transition, sa, header.message_id)) {
      return Payloads();
    }
    Payloads response = answer_informational(transition, sa, request);
    if (sa.uses_mobike) answer_mobike_notifies(transition, sa, header, path, request, response);
    return response;
  }
  if (header.exchange_type == ExchangeType::ike_followup_ke) {
    return answer_follow_up(transition, sa, request);
  }
  if (request.proposals.empty()) {
    return make_failure(NotifyType::invalid_syntax, "the SA payload is missing");
  }
  return request.proposals.front().protocol == Protocol::ike
             ? answer_ike_rekey(transition, sa, request)
             : answer_child_request(transition, sa, request);
}

void process_new_request(Transition& transition, IkeSa& sa, const Header& header,
                         const PayloadChain& chain, const Path& path) {
  const bool is_liveness_check =
      header.exchange_type == ExchangeType::informational &&
      (sa.uses_mobike ? parse_payloads(chain).map(is_path_test).value_or(false)
                      : chain.first_type == PayloadType::none && chain.bytes.empty());
  if (is_liveness_check && refuse_liveness_check(transition, sa, path)) return;
  transition.restart_liveness_timer(sa);
  if (sa.request && sa.request->transmission_count >= 3) ++sa.request->peer_request_count;
  confirm_children(transition, sa);
  transition.effects.has_new_peer_request =
      std::ranges::none_of(transition.state.children, [&](const ChildSa& child) {
        return child.chain_id != sa.chain_id && is_outbound_enabled(transition.state, child);
      });
  if (!is_liveness_check) {
    transition.effects.must_store = true;
    // With MOBIKE, only UPDATE_SA_ADDRESSES selects a path (RFC 4555, section 3.5).
    if (!sa.uses_mobike) follow_path(transition, sa, path);
  }
  auto response = answer_request(transition, sa, header, chain, path);
  if (!response) {
    const Failure failure = response.error();
    transition.report_failure(Side::peer, failure);
    response = Payloads{.notifies = {failure.notify}};
    if (failure.is_fatal()) close_ike_sa(transition, sa, "the peer sent a malformed request");
  }
  sa.is_last_response_for_liveness = is_liveness_check;
  transition.send_response(sa, header.exchange_type, header.message_id, *response, path);
  if (sa.lifecycle.phase == SaPhase::deleting) {
    continue_deletion_on_path(transition, sa, path);
  } else if (sa.uses_mobike ? sa.announced_path == path : is_liveness_check) {
    // After a restore, a liveness check that was answered but not stored can be replayed.
    probe_path(transition, sa, path);
  } else if (is_liveness_check && response->find_notify(NotifyType::cookie2) == nullptr) {
    probe_unannounced_path(transition, sa, path);
  }
}

// A peer that repeats IKE_AUTH has ignored each request that overtook the response. The replacement
// of an unusable first child waits for such a request, so its backoff starts again. The limit keeps
// a replay from sustaining the IKE SA of a dead peer.
void restart_overtaking_request(Transition& transition, IkeSa& sa, const Path& path) {
  if (!sa.request || path != sa.path ||
      (sa.find_task<CreateChildTask>() == nullptr && !sa.awaits_recovery_answer()) ||
      sa.request->prompted_transmission_count >= transition.policy.max_transmission_count) {
    return;
  }
  ++sa.request->prompted_transmission_count;
  sa.request->transmission_count = 0;
  transition.transmit_request(sa);
}

// Any message ID from next_peer_message_id up is accepted, because the IDs of liveness checks are
// not stored. Every other request is stored with its ID, so it is never executed twice.
Expected<void> dispatch_request(Transition& transition, IkeSa& sa, const Header& header,
                                const Datagram& datagram) {
  if (sa.lifecycle.phase == SaPhase::connecting) {
    return make_error(ErrorCode::failed_precondition, "the IKE SA is not authenticated yet");
  }
  ASSIGN_OR_RETURN(PayloadChain content, decrypt_peer_message(transition, sa, datagram.payload));
  if (std::uint64_t{header.message_id} + 1 == sa.next_peer_message_id) {
    // One response answers all fragments of a retransmission (RFC 7383, section 2.6.1).
    const auto fragment = find_fragment_position(datagram.payload);
    if (fragment && fragment->number != 1) return {};
    transition.transmit_last_response(sa, datagram.path);
    if (header.is_in_handshake()) restart_overtaking_request(transition, sa, datagram.path);
    return {};
  }
  if (header.message_id < sa.next_peer_message_id ||
      header.message_id == std::numeric_limits<MessageId>::max()) {
    return make_error(ErrorCode::invalid_argument,
                      "the request has message ID {}, expected at least {} and less than 2^32 - 1",
                      header.message_id, sa.next_peer_message_id);
  }
  if (sa.lifecycle.phase == SaPhase::lingering) {
    return make_error(ErrorCode::failed_precondition, "the IKE SA is deleted");
  }
  if (header.is_in_handshake()) {
    return make_error(ErrorCode::failed_precondition, "the IKE SA is already authenticated");
  }
  adapt_max_message_size(datagram.payload, sa.max_message_size);
  ASSIGN_OR_RETURN(const auto chain,
                   sa.request_fragments.add_datagram(datagram.payload, std::move(content),
                                                     transition.context.current_time));
  if (chain) process_new_request(transition, sa, header, *chain, datagram.path);
  return {};
}

void process_response(Transition& transition, IkeSa& sa, const PayloadChain& chain,
                      const Path& path) {
  const PendingRequest request = *std::exchange(sa.request, std::nullopt);
  transition.effects.response_source = path.remote;
  // A successor can repeat the check of a recovery, so its answer alone costs no commit.
  transition.effects.must_store |= !sa.awaits_recovery_answer() || sa.is_liveness_unconfirmed ||
                                   sa.unverified_path ||
                                   !std::holds_alternative<LivenessTask>(request.task);
  sa.is_liveness_unconfirmed = false;
  if (sa.awaits_recovery_answer()) sa.recovery_phase = RecoveryPhase::answered;
  transition.restart_liveness_timer(sa);

  auto payloads = parse_payloads(chain);
  if (!payloads) {
    record_fatal_request(transition, sa, request.task, /*is_peer_alive=*/true);
    transition.reject_malformed_response(sa, payloads.error());
    return;
  }
  if (payloads->find_notify(NotifyType::invalid_syntax) != nullptr) {
    transition.report_failure(Side::local,
                              {{NotifyType::invalid_syntax}, "the peer refused a request"});
    record_fatal_request(transition, sa, request.task, /*is_peer_alive=*/true);
    close_ike_sa(transition, sa, "the peer answered with INVALID_SYNTAX");
    return;
  }
  const Response response{std::move(*payloads), request.retry_count, chain};
  std::visit(
      [&]<typename T>(const T& task) {
        if constexpr (!std::is_same_v<T, LivenessTask> && !std::is_same_v<T, SaInitTask>) {
          finish_task(transition, sa, task, response);
        }
      },
      request.task);
  advance_path_check(transition, sa, request, response.payloads, path);
}

bool answers_pending_request(const IkeSa& sa, const Header& header) {
  if (!sa.request) return false;
  const Header request_header = parse_header(sa.request->message).value();
  return header.message_id == request_header.message_id &&
         header.exchange_type == request_header.exchange_type;
}

Expected<void> dispatch_response(Transition& transition, IkeSa& sa, const Header& header,
                                 const Datagram& datagram) {
  if (!answers_pending_request(sa, header)) {
    return make_error(ErrorCode::not_found, "no request with message ID {} is pending",
                      header.message_id);
  }
  // See handle_missed_rekey(). The peer answers until it receives the response to its DELETE, but
  // such an answer must not cancel the handshake.
  if (sa.lifecycle.is_established() && sa.recovery_phase == RecoveryPhase::unanswered &&
      sa.lifecycle.expiry_time == immediate_time) {
    return make_error(ErrorCode::failed_precondition, "the peer has deleted the IKE SA");
  }
  if (header.exchange_type == ExchangeType::ike_sa_init) {
    handle_sa_init_response(transition, sa, header, datagram);
    return {};
  }
  ASSIGN_OR_RETURN(PayloadChain content, decrypt_peer_message(transition, sa, datagram.payload));
  adapt_max_message_size(datagram.payload, sa.max_message_size);
  ASSIGN_OR_RETURN(const auto chain,
                   sa.response_fragments.add_datagram(datagram.payload, std::move(content),
                                                      transition.context.current_time));
  if (chain) process_response(transition, sa, *chain, datagram.path);
  return {};
}

Expected<void> dispatch_message(Transition& transition, const Datagram& datagram) {
  ASSIGN_OR_RETURN(const Header header, parse_header(datagram.payload));
  IkeSa* sa = transition.state.find_ike_sa(header.get_receiver_spi());
  if (sa == nullptr) {
    for (IkeSa& predecessor : transition.state.ike_sas) {
      const auto* task = predecessor.find_task<RekeyIkeTask>();
      if (task != nullptr && task->new_local_spi == header.get_receiver_spi() &&
          !header.is_response) {
        repeat_ike_rekey(transition, predecessor, datagram.path);
      }
    }
    return make_error(ErrorCode::not_found, "no IKE SA has SPI {:#018x}",
                      header.get_receiver_spi());
  }
  return header.is_response ? dispatch_response(transition, *sa, header, datagram)
                            : dispatch_request(transition, *sa, header, datagram);
}

}  // namespace

void dispatch_datagram(Transition& transition, const Datagram& datagram) {
  if (const auto result = dispatch_message(transition, datagram); !result) {
    transition.report_event(EventKind::message_dropped, Side::peer, result.error().to_string());
  }
}

}  // namespace ipsecgw::ike
