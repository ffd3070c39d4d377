#include "control_plane/controller/bgp_meter.h"

#include "control_plane/store/learned_routes.h"

namespace ipsecgw {

BgpMeter::BgpMeter(const ClusterState& state) : state_(state) {
  const auto handle_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    update_tunnel(index);
  };
  subscriptions_ = {state.tunnels.watch_entries(handle_change),
                    state.sessions.add_listener(handle_change)};
}

std::vector<Metric> BgpMeter::collect_metrics() const {
  Metric sessions{"ipsecgw_controller_bgp_sessions", "The cluster's tunnels with BGP.",
                  MetricType::gauge};
  for (const proto::BgpState state :
       {proto::BGP_STATE_IDLE, proto::BGP_STATE_CONNECT, proto::BGP_STATE_OPEN_CONFIRM,
        proto::BGP_STATE_ESTABLISHED}) {
    const auto count = session_counts_.find(state);
    sessions.samples.push_back(
        {{{"state", get_bgp_state_name(state)}},
         count != session_counts_.end() ? static_cast<double>(count->second) : 0});
  }
  return {std::move(sessions),
          make_gauge("ipsecgw_controller_bgp_learned_prefixes",
                     "Routes that the cluster's BGP sessions have accepted.", learned_count_),
          make_gauge("ipsecgw_controller_bgp_advertised_prefixes",
                     "Routes that the cluster's BGP sessions advertise.", advertised_count_),
          make_gauge("ipsecgw_controller_bgp_sessions_over_quota",
                     "BGP sessions that ignore routes beyond their bgp_max_prefixes.",
                     over_quota_count_)};
}

void BgpMeter::update_tunnel(TunnelIndex index) {
  if (const auto previous = sessions_.extract(index)) add_session(previous.mapped(), -1);
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  if (tunnel == nullptr || !has_bgp(*tunnel) || tunnel->is_deleted()) return;
  const proto::BgpRecord& bgp = get_bgp_record(*tunnel, state_.sessions.find_record(index));
  sessions_[index] = {bgp.state(), bgp.learned_prefix_count(), bgp.advertised_prefix_count(),
                      bgp.is_over_quota()};
  add_session(sessions_[index], 1);
}

void BgpMeter::add_session(const Session& session, std::int64_t sign) {
  session_counts_[session.state] += sign;
  learned_count_ += sign * session.learned_count;
  advertised_count_ += sign * session.advertised_count;
  if (session.is_over_quota) over_quota_count_ += sign;
}

}  // namespace ipsecgw
