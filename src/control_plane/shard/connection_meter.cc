#include "control_plane/shard/connection_meter.h"

namespace ipsecgw {

ConnectionMeter::ConnectionMeter(const ClusterState& state) : state_(state) {
  const auto handle_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    update_tunnel(index);
  };
  subscriptions_ = {state.tunnels.add_listener(handle_change),
                    state.sessions.watch_entries(handle_change)};
}

Metric ConnectionMeter::make_metric(absl::FunctionRef<bool(ShardIndex)> is_counted) const {
  double site_count = 0;
  double laptop_count = 0;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    if (!is_counted(static_cast<ShardIndex>(index))) continue;
    site_count += counts_[index].site_count;
    laptop_count += counts_[index].laptop_count;
  }
  return {"ipsecgw_shard_connected_tunnels",
          "Tunnels and laptops in this controller's shards that have a child SA.",
          MetricType::gauge,
          {{{{"kind", "site"}}, site_count}, {{{"kind", "laptop"}}, laptop_count}}};
}

void ConnectionMeter::update_tunnel(TunnelIndex index) {
  if (const auto previous = counters_.extract(index)) --*previous.mapped();
  const proto::SessionRecord* session = state_.sessions.find_record(index);
  if (session == nullptr || session->is_liveness_unconfirmed() || session->child_sa_count() == 0) {
    return;
  }
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  if (tunnel == nullptr) return;
  Counts& counts = counts_[get_shard_index(index)];
  std::int32_t& counter = tunnel->has_remote_session() ? counts.laptop_count : counts.site_count;
  ++counter;
  counters_[index] = &counter;
}

}  // namespace ipsecgw
