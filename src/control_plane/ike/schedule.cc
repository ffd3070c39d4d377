#include "control_plane/ike/schedule.h"

#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/outbound_selection.h"
#include "control_plane/ike/path_check.h"
#include "control_plane/ike/reauthentication.h"
#include "control_plane/ike/recovery.h"

namespace ipsecgw::ike {
namespace {

// These time out after 3 s by default, which is also the longest outage that a failover may cause.
constexpr unsigned liveness_transmission_count = 2;
// These time out after 15 s by default. A peer that has lost its half-open IKE SA stays silent, and
// only another handshake reaches it.
constexpr unsigned max_auth_transmission_count = 4;

// In order of priority among jobs with the same start time.
enum class JobKind {
  delete_ike_sa,
  check_path,
  delete_children,
  request_reauthentication,
  check_liveness,
  rekey_child,  // This and the following kinds need a key exchange.
  create_child,
  rekey_ike_sa,
};

// A request that an IKE SA is to send. Jobs are derived from the state, so there is no queue that
// a rekey, a deletion or a restore could make stale.
struct Job {
  WallTime start_time;
  JobKind kind;
  SaId child_id = 0;  // For rekey_child.
};

// A peer that does not delete the child that it has rekeyed may have discarded the successor, as
// Libreswan 4.10 can in a collision. A rekey of the successor finds that out.
bool is_peer_rekey_unfinished(const SessionState& state, const IkeSa& sa, const ChildSa& child) {
  return child.id == sa.last_response_child_id && child.lifecycle.failed_rekey_count == 0 &&
         std::ranges::any_of(state.children, [&](const ChildSa& other) {
           return other.successor_id == child.id && other.lifecycle.phase == SaPhase::replaced;
         });
}

// The peer may be about to complete its SA, and a request could then reach it too late to count as
// a collision.
bool awaits_incomplete_sa(const IkeSa& sa, JobKind kind) {
  return kind == JobKind::delete_children ? sa.find_incomplete_terms<AcceptedIkeRekey>() != nullptr
                                          : sa.incomplete_sa && kind >= JobKind::rekey_child;
}

std::optional<Job> find_next_job(const SessionState& state, const IkeSa& sa) {
  if (sa.request) return std::nullopt;
  if (sa.lifecycle.phase == SaPhase::deleting) return Job{immediate_time, JobKind::delete_ike_sa};
  // Until a collision is resolved, the peer's successor may turn out to be the redundant one.
  if (!sa.lifecycle.is_established() || state.has_pending_ike_rekey(sa.chain_id)) {
    return std::nullopt;
  }
  if (sa.awaits_recovery_answer()) {
    return Job{immediate_time, sa.unverified_path ? JobKind::check_path : JobKind::check_liveness};
  }
  std::optional<Job> next;
  const auto consider_job = [&](const Job& job) {
    if (awaits_incomplete_sa(sa, job.kind)) return;
    if (!next || std::tie(job.start_time, job.kind) < std::tie(next->start_time, next->kind)) {
      next = job;
    }
  };
  if (sa.unverified_path) {
    consider_job({immediate_time, sa.path_check_phase == PathCheckPhase::rekey
                                      ? JobKind::rekey_ike_sa
                                      : JobKind::check_path});
    return next;
  }
  if (sa.liveness_check_time) consider_job({*sa.liveness_check_time, JobKind::check_liveness});
  if (sa.reauthentication.notice_time) {
    consider_job({*sa.reauthentication.notice_time, JobKind::request_reauthentication});
  }
  if (sa.lifecycle.rekey_time) consider_job({*sa.lifecycle.rekey_time, JobKind::rekey_ike_sa});
  for (const ChildSa& child : state.children) {
    if (child.chain_id != sa.chain_id) continue;
    if (child.lifecycle.phase == SaPhase::deleting) {
      consider_job({immediate_time, JobKind::delete_children});
    } else if (child.lifecycle.is_established() && !has_competing_request(state, child)) {
      if (child.lifecycle.rekey_time)
        consider_job({*child.lifecycle.rekey_time, JobKind::rekey_child, child.id});
      if (is_peer_rekey_unfinished(state, sa, child))
        consider_job({child.get_response_deadline(), JobKind::rekey_child, child.id});
    }
  }
  const ChildRequests& requests = state.child_requests;
  if (requests.start_time && requests.chain_id == sa.chain_id)
    consider_job({*requests.start_time, JobKind::create_child});
  return next;
}

void start_job(Transition& transition, IkeSa& sa, const Job& job) {
  switch (job.kind) {
    case JobKind::delete_ike_sa:
      return start_ike_deletion(transition, sa);
    case JobKind::check_path:
      return start_path_check(transition, sa);
    case JobKind::delete_children:
      return start_child_deletion(transition, sa);
    case JobKind::request_reauthentication:
      return request_reauthentication(transition, sa);
    case JobKind::check_liveness:
      return start_liveness_check(transition, sa);
    case JobKind::rekey_child:
      return start_child_rekey(transition, sa, *transition.state.find_child(job.child_id));
    case JobKind::create_child:
      return start_child_creation(transition, sa);
    case JobKind::rekey_ike_sa:
      return start_ike_rekey(transition, sa);
  }
}

std::optional<WallTime> get_phase_end_time(const Lifecycle& lifecycle) {
  if (lifecycle.phase != SaPhase::replaced && lifecycle.phase != SaPhase::lingering) {
    return std::nullopt;
  }
  return lifecycle.phase_end_time;
}

void expire_phase(Transition& transition, Lifecycle& lifecycle) {
  const auto end_time = get_phase_end_time(lifecycle);
  if (!end_time || *end_time > transition.context.wall_time) return;
  lifecycle.phase = lifecycle.phase == SaPhase::replaced ? SaPhase::deleting : SaPhase::closed;
  transition.effects.must_store = true;
}

// An IKE SA that gets no packets is not checked, so it must answer before it takes those of sa.
void mark_unconfirmed(Transition& transition, IkeSa& sa) {
  SessionState& state = transition.state;
  const auto has_outbound_child = [&](const IkeSa& owner) {
    return std::ranges::any_of(state.children, [&](const ChildSa& child) {
      return child.chain_id == owner.chain_id && is_outbound_enabled(state, child);
    });
  };
  if (has_outbound_child(sa)) {
    for (IkeSa& other : state.ike_sas) {
      if (!other.lifecycle.is_established() || has_outbound_child(other)) continue;
      other.is_liveness_unconfirmed = true;
      other.liveness_check_time = immediate_time;
    }
  }
  sa.is_liveness_unconfirmed = true;
  transition.effects.must_store = true;
}

// Transmissions are counted instead of time, so a process that was paused drops no SA.
void expire_request(Transition& transition, IkeSa& sa) {
  if (!sa.request || sa.request->timeout_time > transition.context.current_time) return;
  if (replace_unanswered_sa_init(transition, sa)) return;
  const Policy& policy = transition.policy;
  if ((policy.confirms_liveness || transition.state.count_established_ike_sas() > 1) &&
      sa.lifecycle.is_established() &&
      sa.request->transmission_count >= liveness_transmission_count &&
      !sa.is_liveness_unconfirmed) {
    mark_unconfirmed(transition, sa);
  }
  review_recovery(transition, sa);
  const bool is_repeatable_handshake =
      policy.initiates_handshakes &&
      (sa.find_task<AuthTask>() != nullptr || sa.find_task<IntermediateTask>() != nullptr);
  if (sa.request->transmission_count < policy.max_transmission_count &&
      !(is_repeatable_handshake && sa.request->transmission_count >= max_auth_transmission_count)) {
    transition.transmit_request(sa);
    return;
  }
  // The second of two new requests shows that the peer received the response to the first.
  record_fatal_request(transition, sa, sa.request->task,
                       /*is_peer_alive=*/sa.request->peer_request_count >= 2);
  if (sa.lifecycle.phase <= SaPhase::established) {
    transition.report_event(
        EventKind::peer_unresponsive, Side::local,
        fmt::format("{} did not answer {} transmissions of a request", sa.path.remote.to_string(),
                    sa.request->transmission_count));
  }
  transition.begin_deletion(sa, "the peer is unresponsive");
  sa.lifecycle.phase = SaPhase::closed;
}

}  // namespace

void expire_timers(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    expire_request(transition, sa);
    expire_phase(transition, sa.lifecycle);
    if (sa.incomplete_sa && sa.incomplete_sa->expiry_time <= transition.context.wall_time) {
      sa.incomplete_sa.reset();
      transition.effects.must_store = true;
    }
    sa.request_fragments.discard_expired_fragments(transition.context.current_time);
    sa.response_fragments.discard_expired_fragments(transition.context.current_time);
  }
  for (ChildSa& child : transition.state.children) expire_phase(transition, child.lifecycle);
}

void start_due_requests(Transition& transition, bool allows_key_exchange) {
  for (IkeSa& sa : transition.state.ike_sas) {
    const auto job = find_next_job(transition.state, sa);
    if (job && job->start_time <= transition.context.wall_time &&
        (allows_key_exchange || job->kind < JobKind::rekey_child)) {
      start_job(transition, sa, *job);
    }
  }
}

std::optional<TimePoint> find_next_deadline(const SessionState& state, TimePoint current_time,
                                            WallTime wall_time) {
  if (state.has_clock_jumped_back(wall_time)) return current_time;  // A step moves the timers.
  TimePoint deadline = TimePoint::max();
  const auto consider_wall_time = [&](std::optional<WallTime> time) {
    if (time) deadline = std::min(deadline, current_time + (*time - wall_time));
  };
  for (const IkeSa& sa : state.ike_sas) {
    if (sa.request) deadline = std::min(deadline, sa.request->timeout_time);
    deadline = std::min({deadline, sa.request_fragments.get_expiry_time(),
                         sa.response_fragments.get_expiry_time()});
    if (const auto job = find_next_job(state, sa)) consider_wall_time(job->start_time);
    consider_wall_time(get_phase_end_time(sa.lifecycle));
    consider_wall_time(sa.get_reauthentication_deadline());
    if (sa.incomplete_sa) consider_wall_time(sa.incomplete_sa->expiry_time);
  }
  for (const ChildSa& child : state.children) {
    consider_wall_time(get_phase_end_time(child.lifecycle));
    if (child.awaits_confirmation && child.lifecycle.is_established() &&
        child.lifecycle.phase_end_time > state.last_step_time) {
      consider_wall_time(child.lifecycle.phase_end_time);
    }
  }
  if (deadline == TimePoint::max()) return std::nullopt;
  return std::max(deadline, current_time);
}

}  // namespace ipsecgw::ike
