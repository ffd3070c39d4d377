#include "control_plane/ike/reauthentication.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"
#include "proto/certificates.pb.h"

namespace ipsecgw::ike {
namespace {

// RFC 4478, section 3, calls a notice below 300 s unreasonable.
Duration get_notice_period(std::optional<Duration> lifetime) {
  return std::min<Duration>(lifetime.value_or(Duration::max()) / 2, 5min);
}

// RFC 4301, section 4.4.2.1. Before this time, a request would only make the peer authenticate
// with the same certificate again and again.
std::optional<WallTime> get_certificate_end_time(const IkeSa& sa) {
  constexpr std::chrono::years max_unix_time(250);  // A WallTime holds 292 years.
  if (!sa.peer_certificates) return std::nullopt;
  const std::chrono::seconds expiry_time(sa.peer_certificates->expiry_unix_seconds());
  if (expiry_time <= 0s || expiry_time > max_unix_time) return std::nullopt;
  return WallTime(expiry_time + 1s);
}

// Returns whether time precedes the end of the phase, which it then replaces.
bool shorten_phase(Reauthentication& reauthentication, WallTime time) {
  if (reauthentication.time && *reauthentication.time <= time) return false;
  reauthentication.time = time;
  return true;
}

// An end that initiates has half of the period for its own handshake, so that both do not make one.
void schedule_notice(const Transition& transition, Reauthentication& reauthentication,
                     Duration period) {
  reauthentication.notice_time = transition.policy.initiates_handshakes
                                     ? transition.context.wall_time + period / 2
                                     : immediate_time;
}

// lifetime counts from now, because the time of the handshake is not stored.
void limit_authentication(Transition& transition, Reauthentication& reauthentication,
                          Duration lifetime) {
  if (reauthentication.lifetime && *reauthentication.lifetime <= lifetime) return;
  reauthentication.lifetime = lifetime;
  transition.effects.must_store = true;
  if (!reauthentication.is_requested()) {
    shorten_phase(reauthentication,
                  *transition.start_lifecycle(lifetime - get_notice_period(lifetime)).rekey_time);
  } else if (shorten_phase(reauthentication, transition.context.wall_time + lifetime)) {
    schedule_notice(transition, reauthentication, lifetime);
  }
}

// The period starts now, so a clock that jumps ahead only makes the request early.
void start_notice_period(Transition& transition, IkeSa& sa) {
  Reauthentication& reauthentication = sa.reauthentication;
  transition.effects.must_store = true;
  if (!reauthentication.lifetime &&
      get_certificate_end_time(sa).value_or(WallTime::max()) > transition.context.wall_time) {
    reauthentication.time = get_certificate_end_time(sa);
    return;
  }
  reauthentication.phase = ReauthenticationPhase::requested;
  reauthentication.time =
      transition.context.wall_time + get_notice_period(reauthentication.lifetime);
  schedule_notice(transition, reauthentication, get_notice_period(reauthentication.lifetime));
}

void expire_authentication(Transition& transition, IkeSa& sa) {
  if (sa.lifecycle.is_established() &&
      transition.state.find_newest_usable_ike_sa()->chain_id == sa.chain_id) {
    transition.report_event(
        EventKind::authentication_expired, Side::local,
        fmt::format(
            "{} did not authenticate again {}", sa.path.remote.to_string(),
            get_certificate_end_time(sa).value_or(WallTime::max()) < sa.reauthentication.time
                ? "after its certificate expired"
                : "within the tunnel's reauth_lifetime"));
  }
  transition.begin_deletion(sa, "its authentication expired");
}

// A later start_time means that the peer has refused the children that sa lacks.
bool has_created_children(const SessionState& state, const IkeSa& sa, WallTime wall_time) {
  const ChildRequests& requests = state.child_requests;
  return sa.get_pending_inbound_spi() == 0 &&
         std::ranges::any_of(state.children,
                             [&](const ChildSa& child) {
                               return child.chain_id == sa.chain_id &&
                                      child.lifecycle.is_established();
                             }) &&
         (!requests.start_time ||
          (requests.chain_id == sa.chain_id && *requests.start_time > wall_time &&
           requests.hold_end_time <= wall_time));
}

}  // namespace

bool can_replace_other_sas(const IkeSa& sa) {
  return sa.lifecycle.is_established() && !sa.reauthentication.is_requested() &&
         sa.keys.is_initiator();
}

// A replaced SA is included, because its pending rekey can still give it a successor.
void schedule_reauthentication(Transition& transition) {
  const Policy& policy = transition.policy;
  const Policy::FormerLifetime& former = policy.former_authentication_lifetime;
  for (IkeSa& sa : transition.state.ike_sas) {
    if (!sa.lifecycle.is_usable()) continue;
    Reauthentication& reauthentication = sa.reauthentication;
    if (reauthentication.lifetime_change_count != former.change_count) {
      reauthentication.lifetime_change_count = former.change_count;
      transition.effects.must_store = true;
      if (former.change_count != 0)
        limit_authentication(transition, reauthentication, former.lifetime);
    }
    if (policy.authentication_lifetime) {
      limit_authentication(transition, reauthentication, *policy.authentication_lifetime);
    }
    const std::optional<WallTime> end_time = get_certificate_end_time(sa);
    if (end_time && !reauthentication.is_requested() &&
        shorten_phase(reauthentication, *end_time)) {
      transition.effects.must_store = true;
    }
  }
}

void advance_reauthentication(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    const std::optional<WallTime> time = sa.get_reauthentication_deadline();
    if (!time || *time > transition.context.wall_time) continue;
    if (sa.reauthentication.is_requested()) {
      expire_authentication(transition, sa);
    } else {
      start_notice_period(transition, sa);
    }
  }
}

// The lifetime is not announced in IKE_AUTH, because strongSwan subtracts its rekey margin from it
// and reauthenticates in a loop if nothing remains.
void request_reauthentication(Transition& transition, IkeSa& sa) {
  sa.reauthentication.notice_time.reset();
  const WallTime wall_time = transition.context.wall_time;
  WireWriter writer;
  writer.write_integer<std::uint32_t>((sa.reauthentication.time.value_or(wall_time) - wall_time) /
                                      1s);
  transition.send_encrypted_request(
      sa, ExchangeType::informational,
      {.notifies = {{NotifyType::auth_lifetime, writer.take_output()}}}, LivenessTask{});
}

void delete_reauthenticated_sas(Transition& transition) {
  auto& sas = transition.state.ike_sas;
  const auto is_replacement = [&](const IkeSa& sa) {
    return can_replace_other_sas(sa) &&
           has_created_children(transition.state, sa, transition.context.wall_time);
  };
  for (IkeSa& sa : sas) {
    if (sa.lifecycle.is_established() && sa.reauthentication.is_requested() &&
        std::ranges::any_of(sas, is_replacement)) {
      transition.begin_deletion(sa, "a reauthentication replaced it");
    }
  }
}

}  // namespace ipsecgw::ike
