#include "control_plane/shard/tunnel_session.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/gateway_identity.h"
#include "control_plane/shard/ike_datagrams.h"
#include "control_plane/shard/remote_access/remote_session.h"
#include "control_plane/shard/session_record.h"
#include "control_plane/shard/tunnel_policy.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/tunnel_liveness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

bool is_response(const ike::Datagram& datagram) {
  return ike::parse_header(datagram.payload).value().is_response;
}

std::uint64_t generate_record_id(const TunnelContext& context) {
  return context.services.controller.random.generate_integer<std::uint64_t>();
}

// Working tunnels go first, so that their SAs do not expire. Of the others, the busiest do.
std::uint64_t get_timeout_priority(const TunnelContext& context) {
  if (context.session.child_sa_count() > 0) return std::numeric_limits<std::uint64_t>::max();
  return count_stored_packets(context.state, context.index);
}

void report_discarded_session(const TunnelContext& context, const Error& error) {
  context.services.telemetry.report_ike_event(
      context.tunnel.record, {.kind = ike::EventKind::ike_sa_deleted,
                              .initiator = ike::Side::local,
                              .reason = "the session's record is unusable: " + error.message});
}

}  // namespace

bool TunnelSession::handle_message(const TunnelContext& context,
                                   const proto::ShardMessage& message) {
  if (message.has_session_probe()) {
    if (!probe_) probe_ = std::make_unique<ClientProbe>();
    probe_->add_request(message.session_probe());
    return false;
  }
  // A device does not retry after AUTHENTICATION_FAILED, so it gets no answer.
  if (context.tunnel.record.is_disabled() && !message.half_open_sa().empty()) {
    context.services.telemetry.get_event_log().record_event(
        context.tunnel.record, "tunnel_disabled", "the device tried to connect",
        /*is_authenticated=*/true);
    return false;
  }
  Expected<Step> step = create_message_step(context, message);
  if (!step) {
    context.services.telemetry.report_ike_event(context.tunnel.record,
                                                {.kind = ike::EventKind::negotiation_failed,
                                                 .initiator = ike::Side::peer,
                                                 .reason = step.error().message});
    return false;
  }
  last_ingress_frontend_ = to_incarnation_id(message.datagram().frontend());
  if (!message.half_open_sa().empty()) committer_.record_handshake(context.current_time);
  step->is_message = true;
  if (!step->may_be_liveness_check || !is_idle(context)) {
    queue_step(context, std::move(*step));
    return false;
  }
  run_step(context, std::move(*step));
  if (unapplied_effects_->must_store || unapplied_effects_->must_install) return false;
  apply_effects(context, *std::exchange(unapplied_effects_, std::nullopt));
  context.services.work_queue.advance_deadline(context.index, get_timeout_deadline(context));
  return true;
}

bool TunnelSession::is_idle(const TunnelContext& context) const {
  return session_ && queued_steps_.empty() && !unapplied_effects_ && !probe_ &&
         !is_output_delayed() && !context.tunnel.record.is_deleted() && !needs_recovery(context) &&
         base_record_id_ == context.session.state_id() && committer_.is_record_confirmed(context) &&
         policy_revision_ >= context.services.networks.get_policy_revision(context);
}

Expected<TunnelSession::Step> TunnelSession::create_message_step(
    const TunnelContext& context, const proto::ShardMessage& message) const {
  ike::Datagram datagram = to_ike_datagram(message.datagram());
  Step step;
  if (message.half_open_sa().empty()) {
    ASSIGN_OR_RETURN(const ike::Header header, ike::parse_header(datagram.payload));
    const auto* frontend =
        context.state.find_frontend(to_incarnation_id(message.datagram().frontend()));
    const std::string& group = context.network.record.frontend_group();
    if (!header.is_response && frontend != nullptr && !group.empty() &&
        frontend->group().name() != group) {
      return make_error(ErrorCode::failed_precondition,
                        "a request was not sent to the tunnel's gateway_address");
    }
    step.may_need_key_exchange = header.may_need_key_exchange();
    if (header.is_response && header.is_in_handshake()) {
      ASSIGN_OR_RETURN(step.policy, create_handshake_policy(context));
      select_initiator_identity(context, refusal_count_, *step.policy);
      step.may_need_key_exchange = true;  // A signature costs as much.
    }
    step.may_be_liveness_check =
        !header.is_response && header.exchange_type == ike::ExchangeType::informational;
    step.is_fragment = ike::find_fragment_position(datagram.payload).has_value();
    step.function = [datagram = std::move(datagram)](auto& session, const auto& step_context) {
      return session.handle_datagram(step_context, datagram);
    };
    return step;
  }
  ASSIGN_OR_RETURN(auto half_open_sa,
                   ike::HalfOpenSa::restore_state(as_byte_span(message.half_open_sa())));
  // The store's revision stands still in an outage, but the session's grows with each handshake.
  step.sa_init_revision =
      std::max(half_open_sa.get_store_revision(), message.preceding_handshake_revision());
  step.child_origin = {message.child_origin().lineage(), message.child_origin().serial_number()};
  if (!message.completed_sign_in().empty()) {
    step.policy = create_ike_policy(context);
    ASSIGN_OR_RETURN(auto accept_sign_in,
                     create_sign_in_step(context, message, std::move(half_open_sa)));
    // The scheduler closes a session that has lost its last IKE SA, so that must be final.
    step.function = [accept_sign_in = std::move(accept_sign_in)](auto& session,
                                                                 const auto& step_context) {
      return session.get_path() ? accept_sign_in(session, step_context) : ike::Effects{};
    };
    return step;
  }
  ASSIGN_OR_RETURN(step.policy, create_handshake_policy(context));
  select_responder_identity(context, *step.policy);
  step.may_need_key_exchange = static_cast<bool>(step.policy->select_credential);
  // A peer that stays on the IKE port has found no NAT in the response, whatever its own hashes
  // said. OpenIKED hashes the wildcard address to which its socket is bound.
  if (!datagram.path.is_nat_t_port && !step.policy->ike.forces_encapsulation) {
    half_open_sa.disable_encapsulation();
  }
  step.function = [half_open_sa = std::move(half_open_sa), datagram = std::move(datagram)](
                      auto& session, const auto& step_context) {
    return session.accept_handshake(step_context, half_open_sa, datagram);
  };
  return step;
}

void TunnelSession::handle_status(const TunnelContext& context, const proto::TunnelStatus& status) {
  committer_.handle_status(context, status);
  if (!status.lost_sa_ids().empty()) {
    min_serial_number_ = status.deletion_watermark() + 1;
    const std::vector<SaId> lost_ids(status.lost_sa_ids().begin(), status.lost_sa_ids().end());
    queue_step(context, {[lost_ids](auto& session, const auto& step_context) {
                 return session.discard_children(step_context, lost_ids);
               }});
  }
  if (!status.expiring_sa_ids().empty()) {
    const std::vector<SaId> expiring_ids(status.expiring_sa_ids().begin(),
                                         status.expiring_sa_ids().end());
    const std::vector<SaId> expired_ids(status.expired_sa_ids().begin(),
                                        status.expired_sa_ids().end());
    queue_step(context, {[expiring_ids, expired_ids](auto& session, const auto& step_context) {
                 return session.apply_usage_limits(step_context, expiring_ids, expired_ids);
               }});
  }
  if (status.has_observed_peer()) {
    const Endpoint peer = to_endpoint(status.observed_peer());
    queue_step(context,
               {[peer, sa_id = status.moved_sa_id()](auto& session, const auto& step_context) {
                 return session.set_peer_endpoint(step_context, peer, sa_id);
               }});
  }
  if (status.is_peer_silent()) {
    const proto::TunnelRecord& tunnel = context.tunnel.record;
    liveness_.record_silence(context.current_time, is_checked_under_traffic(tunnel)
                                                       ? 1s
                                                       : get_dpd_delay_seconds(tunnel) * 1s);
  }
}

TimePoint TunnelSession::reconcile_records(const TunnelContext& context, bool is_sa_set_installed) {
  track_record(context);
  if (base_record_id_ != context.session.state_id()) return no_deadline;  // A step is running.
  if (committer_.is_mirror_outdated(context)) return committer_.reconcile_records(context);
  if (needs_recovery(context) &&
      !committer_.poll_recovery_permission(context, get_current_lineage(context))) {
    return no_deadline;
  }
  if (committer_.is_owner_outdated(context)) {
    if (committer_.is_proposal_outranked()) {
      committer_.drop_proposal();
      uncommitted_record_id_.reset();
    }
    request_commit(context);
  }
  const bool may_use_children = is_sa_set_installed && (context.tunnel.record.is_deleted() ||
                                                        committer_.is_record_confirmed(context));
  queue_lost_child_removal(context);
  queue_distrusted_sa_removal(context);
  queue_policy_change(context);
  queue_group_change(context);
  if (committer_.take_record_loss()) {
    queued_steps_.push_front({&ike::Session::verify_children});
    bgp_.handle_record_loss();
  }
  if (liveness_.start_check(context.current_time, context.services.liveness_pacer)) {
    queue_step(context, {&ike::Session::check_liveness});
  }
  queue_deletion(context);
  queue_reset(context);
  queue_probe(context);
  queue_timeout_if_due(context);

  while (true) {
    // Before each step, because the step may put the session ahead of the mirror again.
    release_datagrams(context, may_use_children);
    if (unapplied_effects_) {
      apply_effects(context, *std::exchange(unapplied_effects_, std::nullopt));
    } else if (!is_step_running_ && !queued_steps_.empty()) {
      run_step(context, std::move(queued_steps_.front()));
      queued_steps_.pop_front();
    } else {
      break;
    }
  }

  if (bgp_.find_proposal() != nullptr && !is_output_delayed()) request_commit(context);
  const bool is_proposal_delayed =
      uncommitted_record_id_ && context.current_time < next_proposal_time_;
  if (uncommitted_record_id_ && committer_.get_proposed_id() == 0 && !is_proposal_delayed) {
    propose_session(context);
  }
  const TimePoint commit_deadline = committer_.reconcile_records(context);
  schedule_handshake(context);
  const bool awaits_grant = (token_request_ && !token_request_->is_granted) ||
                            (timeout_permit_ && !timeout_permit_->is_granted);
  const TimePoint timeout_deadline = awaits_grant ? no_deadline : get_timeout_deadline(context);
  return std::min({is_proposal_delayed ? next_proposal_time_ : timeout_deadline, commit_deadline,
                   store_deadline_ > context.current_time ? *store_deadline_ : no_deadline,
                   liveness_.get_deadline(),
                   probe_ && !is_output_delayed() ? probe_->get_deadline() : no_deadline});
}

void TunnelSession::send_delete_requests(const TunnelContext& context) {
  track_record(context);
  run_step(context, {&ike::Session::abandon_all_sas});
  for (const ike::Datagram& datagram : unapplied_effects_->datagrams)
    send_datagram(context, datagram);
}

void TunnelSession::queue_step(const TunnelContext& context, Step step) {
  const std::size_t allowance = step.is_fragment ? ike::FragmentBuffer::max_fragment_count : 0;
  if (queued_steps_.size() + held_datagrams_.size() >= max_backlog_size + allowance) {
    context.services.telemetry.count_refused_message("session_backlog");
    return;
  }
  queued_steps_.push_back(std::move(step));
}

void TunnelSession::queue_lost_child_removal(const TunnelContext& context) {
  const std::vector<SaId> lost_ids = context.list_lost_sa_ids();
  // The end of a running step reconciles the tunnel again.
  if (lost_ids.empty() || is_step_running_) return;
  // It bypasses the backlog limit, because the held datagrams wait for it.
  queued_steps_.push_front({[lost_ids](auto& session, const auto& step_context) {
    return session.discard_children(step_context, lost_ids);
  }});
}

// It bypasses the backlog limit, so that the peer cannot delay it.
void TunnelSession::queue_distrusted_sa_removal(const TunnelContext& context) {
  const std::string& tenant = context.tunnel.record.tenant();
  if (is_step_running_ || !has_distrusted_certificate(context.state, tenant, context.session)) {
    return;
  }
  ike::Policy policy = create_ike_policy(context);
  policy.trust = create_trust_policy(context.state, tenant);
  queued_steps_.push_front(
      {.function = &ike::Session::delete_distrusted_sas, .policy = std::move(policy)});
}

void TunnelSession::queue_deletion(const TunnelContext& context) {
  const proto::TunnelRecord& tunnel = context.tunnel.record;
  if ((!tunnel.is_deleted() && !tunnel.is_disabled()) || is_step_running_) return;
  if (!session_) restore_session(context);
  if (session_->get_path()) queued_steps_.push_front({&ike::Session::delete_all_sas});
}

void TunnelSession::queue_reset(const TunnelContext& context) {
  const std::uint64_t count = context.tunnel.record.reset_count();
  if (!reset_count_) {
    reset_count_ = context.session.local_ike_spis().empty() ? count : context.session.reset_count();
  }
  if (reset_count_ >= count || is_step_running_) return;
  queued_steps_.push_front({[this, count](auto& session, const auto& step_context) {
    reset_count_ = count;
    return session.delete_all_sas(step_context);
  }});
}

void TunnelSession::queue_probe(const TunnelContext& context) {
  if (!probe_) return;
  if (uncommitted_record_id_ || !held_datagrams_.empty()) {
    return probe_->postpone_transmission(context.current_time);
  }
  if (is_step_running_ || !queued_steps_.empty()) return;  // That step may have the answer.
  switch (probe_->poll_action(context.current_time)) {
    case ClientProbe::Action::none:
      return;
    case ClientProbe::Action::transmit:
      return queued_steps_.push_back(
          {[sources = probe_->get_sign_in_sources()](auto& session, const auto& step_context) {
            return session.probe_peer(step_context, sources);
          }});
    case ClientProbe::Action::displace_client:
      probe_.reset();
      return queued_steps_.push_back({&ike::Session::displace_peer});
    case ClientProbe::Action::drop_client:
      probe_.reset();
      return queued_steps_.push_back({&ike::Session::drop_peer});
  }
}

// The step precedes every other one, and so every write with the new policy_revision_.
void TunnelSession::queue_policy_change(const TunnelContext& context) {
  if (policy_revision_ == 0) policy_revision_ = get_policy_revision(context);
  const Revision revision = context.services.networks.get_policy_revision(context);
  if (policy_revision_ >= revision || is_step_running_) return;
  policy_revision_ = revision;
  initiation_.reset_backoff();
  if (!session_ && context.session.local_ike_spis().empty()) return;
  queued_steps_.push_front({&ike::Session::apply_policy});
}

// The devices must connect to the address of the new group. They expect the deletion from the old.
void TunnelSession::queue_group_change(const TunnelContext& context) {
  const std::string& group = context.network.record.frontend_group();
  if (group.empty()) return;
  if (frontend_group_.empty()) {
    const proto::SessionRecord& stored = context.session;
    const bool is_stored = !stored.local_ike_spis().empty() && !stored.frontend_group().empty();
    frontend_group_ = sa_group_ = is_stored ? stored.frontend_group() : group;
  }
  if (group == frontend_group_ || is_step_running_) return;
  const std::string former_group = std::exchange(frontend_group_, group);
  if (!session_) restore_session(context);
  if (const std::optional<ike::Path> path = session_->get_path())
    former_group_ = {former_group, path->local.address};
  queued_steps_.push_back({[this, group](auto& session, const auto& step_context) {
    sa_group_ = group;
    return session.delete_all_sas(step_context);
  }});
}

void TunnelSession::schedule_handshake(const TunnelContext& context) {
  if (!find_initiation_address(context)) return initiation_.cancel_attempt();
  if (!session_) restore_session(context);
  if (!session_->needs_handshake()) return initiation_.cancel_attempt();
  initiation_.schedule_attempt(context.current_time, context.services.controller.random);
}

void TunnelSession::queue_handshake(const TunnelContext& context) {
  initiation_.start_attempt(context.current_time);
  if (!find_initiation_address(context) || context.services.controller.is_mirror_outdated()) return;
  const Expected<InitiationPaths> paths = get_initiation_paths(context);
  if (!paths) {
    if (context.tunnel.record.peer_address().empty()) return;
    return context.services.telemetry.get_event_log().record_event(
        context.tunnel.record, "unusable_peer_address", paths.error().message,
        /*is_authenticated=*/true);
  }
  const auto start_handshake = [paths = *paths](auto& session, const auto& step_context) {
    return session.needs_handshake() ? session.start_handshake(step_context, paths.ike, paths.nat_t)
                                     : ike::Effects{};
  };
  queued_steps_.push_back({.function = start_handshake, .may_need_key_exchange = true});
}

void TunnelSession::queue_timeout_if_due(const TunnelContext& context) {
  if (get_timeout_deadline(context) > context.current_time) {
    if (!timeout_permit_) token_request_.reset();
    return;
  }
  if (!poll_initiation_token(context)) return;
  if (!timeout_permit_) {
    timeout_permit_ = context.services.ike_timeout_pacer.request_permit(
        context.index, get_timeout_priority(context));
  }
  if (!timeout_permit_->is_granted) return;
  timeout_permit_.reset();
  token_request_.reset();
  if (initiation_.get_start_time() <= context.current_time) return queue_handshake(context);
  queued_steps_.push_back(
      {.function = &ike::Session::handle_timeout, .may_need_key_exchange = true});
}

bool TunnelSession::poll_initiation_token(const TunnelContext& context) {
  const proto::TunnelRecord& tunnel = context.tunnel.record;
  const std::optional<IpAddress> address = find_initiation_address(context);
  if (address && !session_) restore_session(context);
  if (!address ||
      (initiation_.get_start_time() > context.current_time && !session_->is_connecting())) {
    token_request_.reset();
    return true;
  }
  if (!token_request_ || token_request_->address != address) {
    token_request_ = context.services.initiation_limiter.request_token(
        *address, is_reconnection_address(context, *address), tunnel.tenant(),
        [&work_queue = context.services.work_queue, index = context.index] {
          work_queue.add_ready(index);
        });
  }
  return token_request_->is_granted;
}

bool TunnelSession::is_output_delayed() const {
  return is_step_running_ || uncommitted_record_id_ || !held_datagrams_.empty();
}

TimePoint TunnelSession::get_timeout_deadline(const TunnelContext& context) const {
  // While a commit or the node delays a request, the peer must not be declared dead for it.
  if (is_output_delayed()) return no_deadline;
  // Only the owner knows whether the record is current, and so whether its message IDs are unused.
  if (!context.tunnel.record.is_deleted() && !context.session.local_ike_spis().empty() &&
      !committer_.is_record_confirmed(context)) {
    return no_deadline;
  }
  // The request that replaces a lost child names a lineage, which is final only on activation.
  if (context.placement != nullptr && !context.placement->is_active() &&
      context.session.child_sa_count() == 0 && !context.session.local_ike_spis().empty()) {
    return no_deadline;
  }
  if (!session_) return get_stored_deadline(context);
  const WallTime wall_time = context.services.lifetime_clock.get_time();
  return std::min(
      initiation_.get_start_time(),
      session_->get_next_deadline(context.current_time, wall_time).value_or(no_deadline));
}

void TunnelSession::track_record(const TunnelContext& context) {
  committer_.track_placement(context);
  const std::uint64_t record_id = context.session.state_id();
  if (record_id == base_record_id_) return;
  const bool is_own_record = record_id != 0 && record_id == committer_.get_proposed_id();
  if (!is_own_record && is_step_running_) return;  // Its end reconciles the tunnel again.
  base_record_id_ = record_id;
  base_record_time_ = context.current_time;
  committer_.drop_proposal();
  if (is_own_record && uncommitted_record_id_ != record_id) return;
  uncommitted_record_id_.reset();
  uncommitted_handshake_revision_.reset();
  if (is_own_record) return uncommitted_message_steps_.clear();

  queued_steps_.splice(queued_steps_.begin(), uncommitted_message_steps_);
  session_.reset();
  unapplied_effects_.reset();
  held_datagrams_.clear();
  policy_revision_ = 0;
  reset_count_.reset();
  frontend_group_.clear();
}

void TunnelSession::restore_session(const TunnelContext& context) {
  iv_allocator_ = std::make_shared<ike::IvAllocator>(context.services.controller.random);
  auto session = decrypt_session(context.services.controller.master_key, context);
  if (!session) {
    report_discarded_session(context, session.error());
    session = ike::Session::replace_lost_state(
        context.state.sessions.get_condition(context.index).mod_revision);
    uncommitted_record_id_ = generate_record_id(context);
    context.services.work_queue.add_ready(context.index);
  }
  session_ = std::make_unique<ike::Session>(std::move(*session));
  lineage_ = context.session.lineage();
}

TenureId TunnelSession::get_current_lineage(const TunnelContext& context) const {
  const TenureId lineage = committer_.get_owner_lineage();
  return lineage != 0 ? lineage : context.get_child_origin().lineage;
}

bool TunnelSession::needs_recovery(const TunnelContext& context) const {
  return !context.session.local_ike_spis().empty() && !context.tunnel.record.is_deleted() &&
         get_current_lineage(context) != (session_ ? lineage_ : context.session.lineage());
}

void TunnelSession::track_lineage(const TunnelContext& context) {
  if (needs_recovery(context)) session_->mark_outdated();
  lineage_ = get_current_lineage(context);
}

void TunnelSession::request_commit(const TunnelContext& context) {
  track_record(context);
  if (!session_) restore_session(context);
  if (!uncommitted_record_id_) uncommitted_record_id_ = generate_record_id(context);
}

void TunnelSession::propose_session(const TunnelContext& context) {
  Expected<SessionUpdate> update = create_session_update(
      context, *session_,
      {.record_id = *uncommitted_record_id_,
       .bgp = bgp_.find_proposal(),
       .min_version = std::max(committer_.get_owner_version() + 1, min_serial_number_),
       .handshake_revision =
           uncommitted_handshake_revision_.value_or(get_handshake_revision(context)),
       .policy_revision = policy_revision_,
       .frontend_group = sa_group_,
       .lineage = lineage_,
       .reset_count = reset_count_.value_or(context.session.reset_count())});
  if (update) {
    next_proposal_time_ = context.services.large_write_limiter.charge_write(
        context.tunnel.record.tenant(), update->record.ByteSizeLong(), context.current_time);
    return committer_.propose_record(std::move(update->record), std::move(update->sa_set));
  }
  if (is_step_running_) return;  // Its end reconciles the tunnel again.
  report_discarded_session(context, update.error());
  held_datagrams_.clear();
  queued_steps_.push_front({&ike::Session::delete_all_sas});
  context.services.work_queue.add_ready(context.index);
}

void TunnelSession::run_step(const TunnelContext& context, Step step) {
  if (!session_) restore_session(context);
  track_lineage(context);
  if (step.is_message) {
    if (uncommitted_message_steps_.size() == max_backlog_size)
      uncommitted_message_steps_.pop_front();
    uncommitted_message_steps_.push_back(step);
  }
  is_response_optional_ = context.tunnel.record.peer_address().empty() && session_->is_connecting();
  if (step.sa_init_revision) {
    sa_init_revision_ = *step.sa_init_revision;
    step.policy->may_be_abandoned =
        uncommitted_handshake_revision_ || *step.sa_init_revision < get_handshake_revision(context);
  }
  ControllerContext& controller = context.services.controller;
  SaOrigin child_origin = context.get_child_origin();
  child_origin.serial_number = std::max(child_origin.serial_number, min_serial_number_);
  auto advance_session =
      [child_origin = step.child_origin.value_or(child_origin), function = std::move(step.function),
       policy = step.policy ? std::move(*step.policy) : create_ike_policy(context),
       current_time = context.current_time, wall_time = context.services.lifetime_clock.get_time(),
       system_time = controller.loop.get_wall_time(), &random = controller.random,
       iv_allocator = iv_allocator_](ike::Session& session) {
        return function(session, {policy, current_time, wall_time, random, *iv_allocator,
                                  system_time, child_origin});
      };
  if (!step.may_need_key_exchange) {
    unapplied_effects_ = advance_session(*session_);
    return;
  }

  // The pool works on a copy, so session_ can still be stored meanwhile.
  const auto result =
      std::make_shared<std::pair<ike::Session, ike::Effects>>(*session_, ike::Effects{});
  const auto finish_step = [this, result, &work_queue = context.services.work_queue,
                            tunnel_index = context.index] {
    std::tie(*session_, unapplied_effects_) = std::move(*result);
    is_step_running_ = false;
    work_queue.add_ready(tunnel_index);
  };
  is_step_running_ = true;
  // The scope also covers the work, which must not use the random source of a killed controller.
  controller.loop.post_background_task(
      scope_.bind_callback([result, advance_session = std::move(advance_session)] {
        result->second = advance_session(result->first);
      }),
      scope_.bind_callback(finish_step));
}

void TunnelSession::HeldDatagram::add_path(const ike::Path& path) {
  constexpr std::size_t max_path_count = 4;  // A retransmission reaches a path that was dropped.
  std::erase(paths, path);
  if (paths.size() == max_path_count) paths.erase(paths.begin());
  paths.push_back(path);
}

void TunnelSession::apply_effects(const TunnelContext& context, ike::Effects effects) {
  for (const ike::Event& event : effects.events) {
    if (event.kind != ike::EventKind::peer_unresponsive || !is_response_optional_) {
      context.services.telemetry.report_ike_event(context.tunnel.record, event);
    }
    if (event.kind == ike::EventKind::authentication_failed &&
        event.initiator == ike::Side::local && event.cause.empty()) {
      ++refusal_count_;
    }
    if (event.kind == ike::EventKind::ike_sa_established) {
      uncommitted_handshake_revision_ =
          std::max({context.state.get_revision(), sa_init_revision_,
                    uncommitted_handshake_revision_.value_or(get_handshake_revision(context))}) +
          1;
      initiation_.reset_backoff();
      const std::optional<ike::Path> path = session_->get_path();
      if (event.initiator == ike::Side::local && path) {
        context.services.initiation_limiter.refund_token(path->remote.address);
      }
    }
  }
  if (probe_ && effects.response_source) {
    std::exchange(probe_, nullptr)->report_answer(context, *effects.response_source);
  }
  if (effects.has_new_peer_request) liveness_.record_peer_request(context.current_time);
  if (effects.must_store) uncommitted_record_id_ = generate_record_id(context);
  if (!uncommitted_record_id_) uncommitted_message_steps_.clear();
  for (ike::Datagram& datagram : effects.datagrams) {
    const auto held = absl::c_find_if(held_datagrams_, [&](const HeldDatagram& other) {
      return other.datagram.payload == datagram.payload;
    });
    if (held != held_datagrams_.end()) {
      held->add_path(datagram.path);
    } else if (effects.must_store || effects.must_install) {
      const ike::Path path = datagram.path;
      held_datagrams_.push_back({std::move(datagram), effects.must_install, {path}});
    } else {
      // It repeats a datagram that has left, or answers a liveness check. Holding it behind a later
      // change would make the peer drop a working tunnel while its node is unavailable.
      send_datagram(context, datagram);
    }
  }
}

bool TunnelSession::poll_store_wait(const TunnelContext& context) {
  if (held_datagrams_.empty() ||
      !context.state.sessions.get_unstored_keys().contains(context.index)) {
    return false;
  }
  const ControllerContext& controller = context.services.controller;
  if (controller.is_store_reachable && !controller.store.get_diagnosis().is_full) {
    if (!store_deadline_) store_deadline_ = context.current_time + store_timeout;
    if (context.current_time < *store_deadline_) return true;
  }
  // Otherwise the side of a partition that has the store may recover from an earlier record.
  return !context.services.commit_waiters.poll_quorum(context.index, base_record_time_);
}

void TunnelSession::release_datagrams(const TunnelContext& context, bool is_sa_set_installed) {
  if (uncommitted_record_id_) return;
  if (poll_store_wait(context)) return;
  for (HeldDatagram& held : std::exchange(held_datagrams_, {})) {
    if (held.must_install && !is_sa_set_installed) {
      held_datagrams_.push_back(std::move(held));
      continue;
    }
    for (const ike::Path& path : held.paths) {
      held.datagram.path = path;
      send_datagram(context, held.datagram);
    }
  }
  if (held_datagrams_.empty()) store_deadline_.reset();
}

void TunnelSession::send_datagram(const TunnelContext& context,
                                  const ike::Datagram& datagram) const {
  const ControllerContext& controller = context.services.controller;
  if (is_response(datagram) && context.state.find_frontend(last_ingress_frontend_) != nullptr) {
    send_ike_datagram(controller.transport, last_ingress_frontend_, datagram);
    return;
  }
  const bool uses_former_group =
      former_group_ && former_group_->address == datagram.path.local.address;
  const std::vector<IncarnationId> frontends = context.state.list_group_frontends(
      uses_former_group ? former_group_->name : context.network.record.frontend_group());
  if (frontends.empty()) return;
  // Each retransmission takes the next front end, since one may hang or have lost its outside link.
  const std::size_t first_index =
      context.index + ike::parse_header(datagram.payload).value().message_id;
  const std::size_t index = (first_index + datagram.transmission_index) % frontends.size();
  send_ike_datagram(controller.transport, frontends[index], datagram);
}

}  // namespace ipsecgw
