#include "control_plane/scheduler/session_reaper.h"

namespace ipsecgw {

SessionReaper::SessionReaper(EventLoop& loop, const ClusterState& state,
                             SessionCloser close_session)
    : loop_(loop), state_(state), close_session_(std::move(close_session)), timer_(loop) {
  const auto handle_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    update_deadline(index);
  };
  subscriptions_ = {state.tunnels.add_listener(handle_change),
                    state.sessions.add_listener(handle_change)};
}

void SessionReaper::update_deadline(TunnelIndex index) {
  deadlines_.erase(index);
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  if (tunnel == nullptr || !tunnel->has_remote_session() || tunnel->is_deleted()) return;
  const proto::SessionRecord* session = state_.sessions.find_record(index);
  // Each is absent only if its record is damaged.
  const bool is_authorized =
      state_.endpoints.find_entry(tunnel->vni()) != nullptr &&
      state_.users.find_entry({tunnel->tenant(), tunnel->remote_session().user()}) != nullptr;
  if (session != nullptr && session->has_peer() && is_authorized) return;
  deadlines_[index] =
      loop_.get_time() + (session == nullptr ? handshake_timeout : disconnection_delay);
  if (!timer_.is_pending()) {
    timer_.start_periodic(disconnection_delay, [this] { close_expired_sessions(); });
  }
}

void SessionReaper::close_expired_sessions() {
  if (deadlines_.empty()) return timer_.cancel();
  for (const auto& [index, deadline] : deadlines_) {
    if (deadline > loop_.get_time()) continue;
    const proto::TunnelRecord& tunnel = *state_.tunnels.find_record(index);
    close_session_({tunnel.tenant(), tunnel.name()});
  }
}

}  // namespace ipsecgw
