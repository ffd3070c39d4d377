#include "control_plane/shard/tunnel_bgp.h"

#include "control_plane/bgp/session.h"
#include "control_plane/shard/node_commands.h"
#include "control_plane/store/bgp_settings.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {
namespace {

// Runs step, and then its effects.
void run_bgp_step(const TunnelContext& context,
                  absl::FunctionRef<void(const bgp::StepContext&)> step) {
  ShardServices& services = context.services;
  const bgp::Policy policy = services.bgp_policies.create_policy(context);
  const bool is_active = context.placement != nullptr && context.placement->is_active();
  bgp::Effects effects;
  step({context.session.bgp(), policy, is_active ? context.placement->lineage() : 0,
        context.current_time, services.lifetime_clock.get_time(), services.controller.random,
        effects});
  for (const Bytes& packet : effects.packets) send_host_packet(context, packet);
  for (const bgp::Event& event : effects.events) {
    services.telemetry.get_event_log().record_event(context.tunnel.record, event.kind,
                                                    event.message, /*is_authenticated=*/true);
  }
}

}  // namespace

struct TunnelBgp::State {
  // Returns when the session may propose, and makes it do so if that is now.
  TimePoint pace_proposal(const TunnelContext& context, const bgp::StepContext& step) {
    const TimePoint due_time =
        std::max(session.get_proposal_time(step), limiter.get_available_time());
    if (due_time > context.current_time) return due_time;
    if (!reserved_time) {
      reserved_time = context.services.bgp_policies.reserve_commit_time(
          context.tunnel.record.tenant(), step.record.ByteSizeLong());
    }
    if (*reserved_time > context.current_time) return *reserved_time;
    limiter.charge_tokens(context.current_time);
    if (session.propose_record(step)) reserved_time.reset();
    return std::max(session.get_proposal_time(step), limiter.get_available_time());
  }

  bgp::Session session;
  RateLimiter limiter{commit_interval, commit_burst};
  std::optional<TimePoint> reserved_time;
};

TunnelBgp::TunnelBgp() = default;
TunnelBgp::~TunnelBgp() = default;

bool TunnelBgp::create_state(const TunnelContext& context) {
  if (!state_ && (has_bgp(context.tunnel.record) || context.session.has_bgp())) {
    state_ = std::make_unique<State>();
  }
  return state_ != nullptr;
}

void TunnelBgp::handle_packet(const TunnelContext& context, const proto::HostPacket& packet) {
  if (!create_state(context)) return;
  run_bgp_step(context, [&](const bgp::StepContext& step) {
    state_->session.handle_packet(step, as_byte_span(packet.ip_packet()),
                                  WallTime(packet.controller_unix_milliseconds() * 1ms));
  });
}

TimePoint TunnelBgp::reconcile_records(const TunnelContext& context) {
  TimePoint deadline = no_deadline;
  if (!create_state(context)) return deadline;
  run_bgp_step(context, [&](const bgp::StepContext& step) {
    std::ignore = state_->session.send_segments(step);
    deadline = state_->pace_proposal(context, step);
    deadline = std::min(deadline, state_->session.send_segments(step));
  });
  return deadline;
}

const proto::BgpRecord* TunnelBgp::find_proposal() const {
  return state_ ? state_->session.find_proposal() : nullptr;
}

void TunnelBgp::handle_record_loss() {
  if (state_) state_->session.distrust_record();
}

}  // namespace ipsecgw
