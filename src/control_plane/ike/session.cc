#include "control_plane/ike/session.h"

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/child_requests.h"
#include "control_plane/ike/credentials.h"
#include "control_plane/ike/dispatch.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/invariants.h"
#include "control_plane/ike/outbound_selection.h"
#include "control_plane/ike/path_check.h"
#include "control_plane/ike/peer_probe.h"
#include "control_plane/ike/policy_enforcement.h"
#include "control_plane/ike/reauthentication.h"
#include "control_plane/ike/recovery.h"
#include "control_plane/ike/schedule.h"
#include "control_plane/ike/state_codec.h"

namespace ipsecgw::ike {
namespace {

Effects finish_step(Transition& transition, bool allows_key_exchange = false) {
  advance_reauthentication(transition);
  if (transition.effects.must_store) enforce_policy(transition);
  restore_invariants(transition);
  // A confirmation changes the ranks, and so which children cross.
  if (transition.effects.must_store) schedule_child_request(transition);
  start_due_requests(transition, allows_key_exchange);
  if (transition.effects.must_store && transition.policy.requests_missing_children)
    rekey_children_of_unknown_order(transition);
  return std::move(transition.effects);
}

// The peer's policies have the negotiated selectors. messages is the encoded form of narrowed.
void set_specificities(const SelectorList& negotiated, const SelectorList& narrowed,
                       google::protobuf::RepeatedPtrField<proto::TrafficSelector>& messages) {
  auto message = messages.begin();
  for (const TrafficSelector& selector : narrowed) {
    for (const TrafficSelector& outer : negotiated) {
      if (outer.contains(selector))
        message->set_specificity(std::max(message->specificity(), get_specificity(outer)));
    }
    ++message;
  }
}

bool is_connecting_sa(const IkeSa& sa) { return sa.lifecycle.phase == SaPhase::connecting; }

void delete_usable_sas(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (is_connecting_sa(sa)) {
      sa.lifecycle.phase = SaPhase::closed;
      transition.effects.must_store = true;
    } else if (sa.lifecycle.is_usable()) {
      transition.begin_deletion(sa, "deleted on command");
    }
  }
}

}  // namespace

Session Session::replace_lost_state(Revision store_revision) {
  Session session;
  session.state_.handshake_history.min_store_revision = store_revision;
  return session;
}

void Session::mark_outdated() { start_recovery(state_); }

Effects Session::verify_children(const StepContext& context) {
  Transition transition(state_, context);
  start_recovery(state_);
  for (ChildSa& child : state_.children) child.lifecycle.rekey_time = immediate_time;
  transition.effects.must_store = !state_.ike_sas.empty();
  return finish_step(transition);
}

Effects Session::start_handshake(const StepContext& context, const Path& ike_path,
                                 const Path& nat_t_path) {
  Transition transition(state_, context);
  start_sa_init(transition, ike_path, nat_t_path);
  return finish_step(transition);
}

Effects Session::accept_handshake(const StepContext& context, const HalfOpenSa& half_open_sa,
                                  const Datagram& auth_request) {
  if (state_.find_ike_sa(half_open_sa.get_local_spi()) != nullptr) {
    return handle_datagram(context, auth_request);
  }
  Transition transition(state_, context);
  answer_auth(transition, half_open_sa, auth_request);
  return finish_step(transition);
}

Effects Session::accept_sign_in(const StepContext& context, const HalfOpenSa& half_open_sa,
                                ByteSpan first_request, const Datagram& last_request,
                                const AuthVerdict& verdict) {
  if (state_.find_ike_sa(half_open_sa.get_local_spi()) != nullptr) {
    return handle_datagram(context, last_request);
  }
  Transition transition(state_, context);
  answer_sign_in(transition, half_open_sa, first_request, last_request, verdict);
  return finish_step(transition);
}

Effects Session::handle_datagram(const StepContext& context, const Datagram& datagram) {
  Transition transition(state_, context);
  dispatch_datagram(transition, datagram);
  return finish_step(transition);
}

Effects Session::handle_timeout(const StepContext& context) {
  Transition transition(state_, context);
  expire_timers(transition);
  return finish_step(transition, /*allows_key_exchange=*/true);
}

Effects Session::rekey_child(const StepContext& context, SaId child_id) {
  Transition transition(state_, context);
  if (ChildSa* child = state_.find_child(child_id)) child->lifecycle.rekey_time = immediate_time;
  return finish_step(transition);
}

Effects Session::rekey_ike_sa(const StepContext& context) {
  Transition transition(state_, context);
  for (IkeSa& sa : state_.ike_sas) sa.lifecycle.rekey_time = immediate_time;
  return finish_step(transition);
}

Effects Session::apply_usage_limits(const StepContext& context, std::span<const SaId> expiring_ids,
                                    std::span<const SaId> expired_ids) {
  Transition transition(state_, context);
  for (const SaId child_id : expiring_ids) {
    ChildSa* child = state_.find_child(child_id);
    if (child != nullptr && !std::exchange(child->has_reached_soft_limit, true)) {
      child->lifecycle.rekey_time = immediate_time;
    }
  }
  for (const SaId child_id : expired_ids) {
    ChildSa* child = state_.find_child(child_id);
    if (child != nullptr &&
        std::exchange(child->lifecycle.expiry_time, immediate_time) != immediate_time) {
      child->lifecycle.rekey_time = immediate_time;
    }
  }
  return finish_step(transition);
}

Effects Session::discard_children(const StepContext& context, std::span<const SaId> child_ids) {
  Transition transition(state_, context);
  for (const SaId child_id : child_ids) {
    ChildSa* child = state_.find_child(child_id);
    if (child == nullptr || child->is_discarded()) continue;
    child->keys = ChildKeys();
    child->lifecycle.rekey_time = immediate_time;
    transition.effects.must_store = true;
  }
  return finish_step(transition);
}

Effects Session::confirm_child(const StepContext& context, SaId child_id) {
  Transition transition(state_, context);
  if (ChildSa* child = state_.find_child(child_id)) transition.confirm_child(*child);
  return finish_step(transition);
}

Effects Session::set_peer_endpoint(const StepContext& context, const Endpoint& endpoint,
                                   SaId child_id) {
  Transition transition(state_, context);
  const std::optional<Path> old_path = get_path(child_id);
  for (IkeSa& sa : state_.ike_sas) {
    if (sa.path == old_path) follow_esp_source(transition, sa, endpoint);
  }
  return finish_step(transition);
}

Effects Session::check_liveness(const StepContext& context) {
  Transition transition(state_, context);
  for (IkeSa& sa : state_.ike_sas) sa.liveness_check_time = immediate_time;
  return finish_step(transition);
}

Effects Session::probe_peer(const StepContext& context, std::span<const Endpoint> other_endpoints) {
  Transition transition(state_, context);
  transmit_probe(transition, other_endpoints);
  return finish_step(transition);
}

Effects Session::drop_peer(const StepContext& context) {
  Transition transition(state_, context);
  end_unresponsive_sas(transition, SaPhase::closed);
  return finish_step(transition);
}

Effects Session::displace_peer(const StepContext& context) {
  Transition transition(state_, context);
  end_unresponsive_sas(transition, SaPhase::deleting);
  return finish_step(transition);
}

Effects Session::apply_policy(const StepContext& context) {
  Transition transition(state_, context);
  apply_policy_change(transition);
  return finish_step(transition);
}

Effects Session::delete_all_sas(const StepContext& context) {
  Transition transition(state_, context);
  forget_request_losses(transition);
  delete_usable_sas(transition);
  return finish_step(transition);
}

Effects Session::abandon_all_sas(const StepContext& context) {
  Transition transition(state_, context);
  delete_usable_sas(transition);
  for (IkeSa& sa : state_.ike_sas) {
    if (sa.lifecycle.phase != SaPhase::deleting || !sa.request) continue;
    sa.request->transmission_count = 0;
    transition.transmit_request(sa);
    if (sa.find_task<DeleteIkeTask>() == nullptr) sa.request.reset();
  }
  return finish_step(transition);
}

Effects Session::delete_distrusted_sas(const StepContext& context) {
  Transition transition(state_, context);
  const TrustPolicy& trust = *context.policy.trust;
  for (IkeSa& sa : state_.ike_sas) {
    if (!sa.peer_certificates || !sa.lifecycle.is_usable()) continue;
    const auto reason =
        find_distrust_reason(*sa.peer_certificates, trust.ca_bundle, trust.revoked_ids);
    if (reason) transition.begin_deletion(sa, std::string(*reason));
  }
  return finish_step(transition);
}

std::vector<const proto::CertificatePath*> Session::list_peer_certificates() const {
  std::vector<const proto::CertificatePath*> paths;
  for (const IkeSa& sa : state_.ike_sas) {
    if (sa.peer_certificates && sa.lifecycle.is_usable()) {
      paths.push_back(sa.peer_certificates.get());
    }
  }
  return paths;
}

std::vector<proto::ChildSaParameters> Session::get_children(const Policy* policy) const {
  std::vector<proto::ChildSaParameters> children;
  children.reserve(state_.children.size());
  const ChildSelectors allowed =
      policy != nullptr ? get_policy_selectors(*policy) : ChildSelectors();
  for (const ChildSa& child : state_.children) {
    if (child.is_discarded()) continue;
    proto::ChildSaParameters& parameters = children.emplace_back();
    const ChildSelectors narrowed =
        policy != nullptr ? child.selectors.narrow_to(allowed) : child.selectors;
    encode_child_parameters(child, narrowed, parameters);
    parameters.set_is_outbound_enabled(is_outbound_enabled(state_, child));
    parameters.set_outbound_rank(get_outbound_rank(state_, child));
    set_specificities(child.selectors.local, narrowed.local, *parameters.mutable_local_selectors());
    set_specificities(child.selectors.remote, narrowed.remote,
                      *parameters.mutable_remote_selectors());
  }
  return children;
}

MissingSelectors Session::find_missing_selectors(const Policy& policy) const {
  const bool has_answering_sa = !is_liveness_unconfirmed();
  std::vector<ChildSelectors> working_selectors;
  for (const ChildSa& child : state_.children) {
    const IkeSa* sa = find_path_owner(state_, child.id);
    if (get_outbound_rank(state_, child) != 0 &&
        !(has_answering_sa && sa != nullptr && sa->is_liveness_unconfirmed)) {
      working_selectors.push_back(keep_unrestricted_selectors(child.selectors));
    }
  }
  std::vector<const ChildSelectors*> covered;
  covered.reserve(working_selectors.size());
  for (const ChildSelectors& selectors : working_selectors) covered.push_back(&selectors);
  const ChildSelectors required = get_policy_selectors(policy);
  MissingSelectors missing = ike::find_missing_selectors(required, covered);
  std::ranges::move(find_crossed_selectors(state_, required),
                    std::back_inserter(missing.remainders));
  return missing;
}

std::vector<Spi> Session::get_pending_inbound_spis() const {
  std::vector<Spi> spis;
  for (const IkeSa& sa : state_.ike_sas) {
    if (const Spi spi = sa.get_pending_inbound_spi(); spi != 0) spis.push_back(spi);
  }
  return spis;
}

std::vector<IkeSpi> Session::get_local_ike_spis() const {
  std::vector<IkeSpi> spis;
  for (const IkeSa& sa : state_.ike_sas) spis.push_back(sa.keys.get_local_spi());
  return spis;
}

std::vector<IkeSpi> Session::get_proposed_ike_spis() const {
  std::vector<IkeSpi> spis;
  for (const IkeSa& sa : state_.ike_sas) {
    if (const auto* task = sa.find_task<RekeyIkeTask>()) spis.push_back(task->new_local_spi);
  }
  return spis;
}

std::optional<Path> Session::get_path(SaId child_id) const {
  const IkeSa* sa = find_path_owner(state_, child_id);
  return sa != nullptr ? std::optional(sa->path) : std::nullopt;
}

bool Session::uses_encapsulation(SaId child_id) const {
  const IkeSa* sa = find_path_owner(state_, child_id);
  return sa != nullptr && sa->uses_encapsulation;
}

const IkeSaKeys* Session::find_active_keys() const {
  const IkeSa* sa = state_.find_active_ike_sa();
  return sa != nullptr ? &sa->keys : nullptr;
}

bool Session::is_established() const {
  return std::ranges::any_of(
      state_.children, [&](const ChildSa& child) { return is_outbound_enabled(state_, child); });
}

bool Session::is_connecting() const {
  return std::ranges::any_of(state_.ike_sas, is_connecting_sa);
}

bool Session::needs_handshake() const {
  return std::ranges::none_of(state_.ike_sas, [](const IkeSa& sa) {
    return sa.lifecycle.phase <= SaPhase::established && !sa.reauthentication.is_requested() &&
           sa.recovery_phase != RecoveryPhase::unanswered;
  });
}

bool Session::needs_reconnection() const {
  return state_.find_newest_usable_ike_sa() != nullptr && !has_shared_ike_sa(state_);
}

bool Session::is_liveness_unconfirmed() const {
  bool has_established_sa = false;
  for (const IkeSa& sa : state_.ike_sas) {
    if (!sa.lifecycle.is_established()) continue;
    if (!sa.is_liveness_unconfirmed) return false;
    has_established_sa = true;
  }
  return has_established_sa;
}

bool Session::is_empty() const {
  return std::ranges::all_of(
      state_.ike_sas, [](const IkeSa& sa) { return sa.lifecycle.phase == SaPhase::lingering; });
}

std::optional<TimePoint> Session::get_next_deadline(TimePoint current_time,
                                                    WallTime wall_time) const {
  return find_next_deadline(state_, current_time, wall_time);
}

}  // namespace ipsecgw::ike
