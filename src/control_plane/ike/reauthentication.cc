#include "control_plane/ike/reauthentication.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"
#include "proto/certificates.pb.h"

namespace ipsecgw::ike {
namespace {

// RFC 4478, section 3, calls a notice below 300 s unreasonable.
Duration get_notice_period(const Policy& policy) {
  return std::min<Duration>(policy.authentication_lifetime.value_or(Duration::max()) / 2, 5min);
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

std::optional<WallTime> choose_request_time(const Transition& transition, const IkeSa& sa) {
  const std::optional<Duration> lifetime = transition.policy.authentication_lifetime;
  const std::optional<WallTime> end_time = get_certificate_end_time(sa);
  if (!lifetime) return end_time;
  const std::optional<WallTime> time =
      transition.start_lifecycle(*lifetime - get_notice_period(transition.policy)).rekey_time;
  return end_time ? std::min(time, end_time) : time;
}

// A plan with a later start time is one that the peer has refused.
bool has_created_children(const SessionState& state, const IkeSa& sa) {
  return sa.get_pending_inbound_spi() == 0 &&
         std::ranges::any_of(state.children,
                             [&](const ChildSa& child) {
                               return child.chain_id == sa.chain_id &&
                                      child.lifecycle.is_established();
                             }) &&
         std::ranges::none_of(state.planned_children, [&](const PlannedChild& planned) {
           return planned.chain_id == sa.chain_id && planned.start_time == immediate_time;
         });
}

}  // namespace

void schedule_reauthentication(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (sa.lifecycle.is_established() && !sa.reauthentication.time) {
      sa.reauthentication.time = choose_request_time(transition, sa);
    }
  }
}

void reschedule_reauthentication(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    const std::optional<WallTime> time = choose_request_time(transition, sa);
    const Reauthentication& current = sa.reauthentication;
    const bool is_changed = time && current.time ? !current.is_requested() && time < current.time
                                                 : time != current.time;
    if (!sa.lifecycle.is_established() || !is_changed) continue;
    sa.reauthentication = {.time = time};
    transition.effects.must_store = true;
  }
}

// The lifetime is not announced in IKE_AUTH, because strongSwan subtracts its rekey margin from it
// and reauthenticates in a loop if nothing remains. The period starts now, so a clock that jumps
// ahead only makes the request early.
void request_reauthentication(Transition& transition, IkeSa& sa) {
  const Policy& policy = transition.policy;
  transition.effects.must_store = true;
  sa.reauthentication = {};
  if (!policy.authentication_lifetime &&
      get_certificate_end_time(sa).value_or(WallTime::max()) > transition.context.wall_time) {
    sa.reauthentication.time = get_certificate_end_time(sa);
    return;
  }
  const Duration period = get_notice_period(policy);
  sa.reauthentication = {ReauthenticationPhase::requested, transition.context.wall_time + period};
  if (policy.initiates_handshakes) return;
  WireWriter writer;
  writer.write_integer<std::uint32_t>(period / 1s);
  transition.send_encrypted_request(
      sa, ExchangeType::informational,
      {.notifies = {{NotifyType::auth_lifetime, writer.take_output()}}}, LivenessTask{});
}

void expire_authentication(Transition& transition, IkeSa& sa) {
  const std::optional<WallTime> expiry_time = sa.get_authentication_expiry_time();
  if (!expiry_time || *expiry_time > transition.context.wall_time) return;
  if (transition.state.find_newest_usable_ike_sa()->chain_id == sa.chain_id) {
    transition.report_event(
        EventKind::authentication_expired, Side::local,
        fmt::format("{} did not authenticate again {}", sa.path.remote.to_string(),
                    get_certificate_end_time(sa).value_or(WallTime::max()) < *expiry_time
                        ? "after its certificate expired"
                        : "within the tunnel's reauth_lifetime"));
  }
  transition.begin_deletion(sa, "its authentication expired");
}

void delete_reauthenticated_sas(Transition& transition) {
  auto& sas = transition.state.ike_sas;
  const auto is_replacement = [&](const IkeSa& sa) {
    return sa.lifecycle.is_established() && !sa.reauthentication.is_requested() &&
           sa.keys.is_initiator() && has_created_children(transition.state, sa);
  };
  for (IkeSa& sa : sas) {
    if (sa.get_authentication_expiry_time() && std::ranges::any_of(sas, is_replacement)) {
      transition.begin_deletion(sa, "a reauthentication replaced it");
    }
  }
}

}  // namespace ipsecgw::ike
