#include "control_plane/ike/transition.h"

#include <algorithm>
#include <cmath>

#include "control_plane/ike/message.h"
#include "control_plane/ike/reopened_children.h"

namespace ipsecgw::ike {
namespace {

// Longer than the 165 s for which strongSwan retransmits the request that replaced the SA.
constexpr Duration peer_deletion_timeout = 3min;
constexpr Duration temporary_failure_delay = 3s;
constexpr Duration refusal_delay = 1min;

// Shortens duration by a random fraction of at most jitter.
Duration apply_jitter(Duration duration, double jitter, RandomSource& random) {
  const double fraction = std::ldexp(random.generate_integer<std::uint32_t>(), -32);
  return duration - std::chrono::duration_cast<Duration>(duration * jitter * fraction);
}

EncryptedMessage encrypt_payloads(const StepContext& context, const IkeSa& sa,
                                  const IkeSaKeys& keys, const Header& header,
                                  const Payloads& payloads) {
  return encrypt_fragments(keys, header, payloads, sa.max_message_size, context.iv_allocator,
                           context.random);
}

bool is_temporary(const Failure& failure) {
  return failure.notify.type == NotifyType::temporary_failure ||
         failure.notify.type == NotifyType::state_not_found;
}

}  // namespace

Transition::Transition(SessionState& state, const StepContext& context)
    : state(state), context(context), policy(context.policy) {
  effects.must_store = state.has_clock_jumped_back(context.wall_time);
  state.set_wall_time(context.wall_time);
}

void Transition::report_event(EventKind kind, Side initiator, std::string reason, SaId child_id) {
  effects.events.push_back({kind, initiator, child_id, std::move(reason)});
}

void Transition::report_failure(Side initiator, const Failure& failure) {
  // The peer repeats its request with the other group, so nothing has failed yet.
  if (initiator == Side::peer && failure.notify.type == NotifyType::invalid_ke_payload) return;
  report_event(is_temporary(failure) ? EventKind::rekey_postponed : EventKind::negotiation_failed,
               initiator, failure.to_string());
  effects.events.back().cause = failure.cause;
}

void Transition::send_request(IkeSa& sa, PendingRequest request) {
  IPSECGW_CHECK(!sa.request, "IKE SA {:#x} has a pending request", sa.keys.get_local_spi());
  sa.request = std::move(request);
  if (sa.unverified_path) sa.request->route = RequestRoute::unverified_path;
  sa.liveness_check_time.reset();  // Any new request serves as the check.
  effects.must_store = true;
  transmit_request(sa);
}

void Transition::send_encrypted_request(IkeSa& sa, ExchangeType exchange_type,
                                        const Payloads& payloads, Task task, unsigned retry_count) {
  const Header header =
      make_header(sa.keys, exchange_type, sa.next_local_message_id++, /*is_response=*/false);
  EncryptedMessage message = encrypt_payloads(context, sa, sa.keys, header, payloads);
  PendingRequest request{std::move(task), std::move(message.first_datagram), retry_count,
                         std::move(message.later_fragments)};
  if (!sa.keys.alternative_material.empty()) {
    request.alternative_datagrams =
        encrypt_payloads(context, sa, sa.keys.make_alternative_keys(), header, payloads)
            .take_datagrams();
  }
  send_request(sa, std::move(request));
}

void Transition::transmit_request(IkeSa& sa) {
  PendingRequest& request = *sa.request;
  // A probe goes to the new path alone at first, so that the old path cannot answer it sooner.
  // Retransmissions take both, so that a spoofed path does not block the window.
  if (request.route == RequestRoute::unverified_path &&
      (!sa.unverified_path || request.transmission_count > 0)) {
    request.route = RequestRoute::both_paths;
    effects.must_store = true;
  }
  if (request.route != RequestRoute::unverified_path) transmit_request_on_path(sa, sa.path);
  if (sa.unverified_path) transmit_request_on_path(sa, *sa.unverified_path);
  request.timeout_time =
      context.current_time + policy.get_transmission_timeout(request.transmission_count);
  ++request.transmission_count;
}

void Transition::transmit_request_on_path(const IkeSa& sa, const Path& path) {
  const PendingRequest& request = *sa.request;
  // A peer ignores a message ID that it is processing, so the two forms are not sent together.
  // They alternate in pairs, since successive transmissions leave through different front ends.
  const bool is_alternative =
      (request.transmission_count + 1) / 2 % 2 == 1 && !request.alternative_datagrams.empty();
  if (!is_alternative)
    effects.datagrams.push_back({path, request.message, request.transmission_count});
  for (const Bytes& datagram :
       is_alternative ? request.alternative_datagrams : request.later_fragments) {
    effects.datagrams.push_back({path, datagram, request.transmission_count});
  }
  // The silence after a recovery means something only once the tunnel is steered again.
  if (sa.find_task<LivenessTask>() == nullptr || sa.awaits_recovery_answer())
    effects.must_install = true;
}

void Transition::send_response(IkeSa& sa, ExchangeType exchange_type, MessageId message_id,
                               const Payloads& payloads, const Path& path) {
  store_response(sa, exchange_type, message_id, payloads);
  transmit_last_response(sa, path);
}

void Transition::store_response(IkeSa& sa, ExchangeType exchange_type, MessageId message_id,
                                const Payloads& payloads) const {
  const Header header = make_header(sa.keys, exchange_type, message_id, /*is_response=*/true);
  EncryptedMessage message = encrypt_payloads(context, sa, sa.keys, header, payloads);
  sa.last_response = std::move(message.first_datagram);
  sa.later_response_fragments = std::move(message.later_fragments);
  sa.next_peer_message_id = message_id + 1;
}

void Transition::release_last_response_child(IkeSa& sa) {
  for (ChildSa& child : state.children) {
    if (child.lifecycle.phase == SaPhase::replaced &&
        child.successor_id == sa.last_response_child_id)
      child.lifecycle.phase = SaPhase::deleting;
  }
  sa.last_response_child_id = 0;
}

void Transition::transmit_last_response(const IkeSa& sa, const Path& path) {
  effects.datagrams.push_back({path, sa.last_response});
  for (const Bytes& fragment : sa.later_response_fragments) {
    effects.datagrams.push_back({path, fragment});
  }
  if (!sa.is_last_response_for_liveness) effects.must_install = true;
}

IkeSa& Transition::add_ike_sa(ChainId chain_id, IkeSaKeys keys, const Path& path,
                              bool uses_encapsulation) {
  auto& sas = state.ike_sas;
  const auto predecessor = std::ranges::find(sas.rbegin(), sas.rend(), chain_id, &IkeSa::chain_id);
  IkeSa& sa = *sas.emplace(predecessor == sas.rend() ? sas.end() : predecessor.base());
  sa.chain_id = chain_id;
  sa.lifecycle = start_lifecycle(policy.ike_lifetime);
  sa.keys = std::move(keys);
  sa.path = path;
  sa.uses_encapsulation = uses_encapsulation;
  restart_liveness_timer(sa);
  return sa;
}

void Transition::restart_liveness_timer(IkeSa& sa) const {
  // A message that was already in flight does not answer a check that has since been demanded.
  if (sa.liveness_check_time == immediate_time) return;
  sa.liveness_check_time.reset();
  if (policy.liveness_interval) {
    sa.liveness_check_time = context.wall_time + *policy.liveness_interval;
  }
}

Lifecycle Transition::start_lifecycle(std::optional<Duration> lifetime) const {
  if (!lifetime) return {};
  return {.rekey_time =
              context.wall_time + apply_jitter(*lifetime, policy.rekey_jitter, context.random),
          .expiry_time = context.wall_time + *lifetime + *lifetime / 10};
}

void Transition::mark_replaced(Lifecycle& lifecycle) const {
  lifecycle.phase = SaPhase::replaced;
  lifecycle.phase_end_time = context.wall_time + peer_deletion_timeout;
}

void Transition::mark_lingering(Lifecycle& lifecycle, Duration linger_time) const {
  lifecycle.phase = SaPhase::lingering;
  lifecycle.phase_end_time = context.wall_time + linger_time;
}

WallTime Transition::choose_retry_time(const Failure& failure) const {
  constexpr double jitter = 2.0 / 3;  // Two ends that refused each other must not retry together.
  return context.wall_time +
         apply_jitter(is_temporary(failure) ? temporary_failure_delay : refusal_delay, jitter,
                      context.random);
}

// Time alone never expires an SA, so a clock that jumps ahead causes a rekey and nothing worse.
bool Transition::reschedule_rekey(Lifecycle& lifecycle, const Failure& failure) const {
  lifecycle.rekey_time = choose_retry_time(failure);
  ++lifecycle.failed_rekey_count;
  if (!lifecycle.expiry_time) return true;
  if (!is_temporary(failure)) {
    lifecycle.rekey_time = std::min(lifecycle.rekey_time, lifecycle.expiry_time);
    return context.wall_time < *lifecycle.expiry_time;
  }
  if (context.wall_time < *lifecycle.expiry_time) return true;
  // RFC 7296, section 2.25: a peer that keeps postponing counts as one that does not answer.
  if (!lifecycle.postponement_end_time)
    lifecycle.postponement_end_time = context.wall_time + policy.get_request_timeout();
  lifecycle.rekey_time = std::min(lifecycle.rekey_time, lifecycle.postponement_end_time);
  return context.wall_time < *lifecycle.postponement_end_time;
}

void Transition::confirm_child(ChildSa& child) {
  if (std::exchange(child.awaits_confirmation, false)) effects.must_store = true;
}

void Transition::begin_deletion(IkeSa& sa, std::string reason) {
  if (sa.lifecycle.is_established()) {
    report_event(EventKind::ike_sa_deleted, Side::local, std::move(reason));
  }
  sa.lifecycle.phase = SaPhase::deleting;
  effects.must_store = true;
}

void Transition::begin_deletion(ChildSa& child, std::string reason) {
  if (child.lifecycle.is_established()) {
    report_event(EventKind::child_deleted, Side::local, std::move(reason), child.id);
    expect_reopening(*this);
  }
  child.lifecycle.phase = SaPhase::deleting;
  effects.must_store = true;
}

void Transition::reject_malformed_response(IkeSa& sa, const Failure& failure) {
  report_failure(Side::local, failure);
  begin_deletion(sa, "the peer sent a malformed response");
}

}  // namespace ipsecgw::ike
