#include "load/action_executor.h"
#include "load/vtep_flood.h"

namespace ipsecgw::load {

Expected<Targets> ActionExecutor::execute_action(const scenario::FloodTunnel& action) {
  ASSIGN_OR_RETURN(
      const TunnelIds ids,
      selector_.select_tunnels(action.tunnels, &peer::SimulatedTunnel::is_acknowledged));
  ASSIGN_OR_RETURN(const auto processes, context_.cluster.list_processes());
  const auto frontend_count =
      std::ranges::count(processes, ProcessRole::frontend, &LocalProcess::role);
  ASSIGN_OR_RETURN(double read_rate, measure_read_rate(action.packet_size));
  read_rate *= static_cast<double>(frontend_count);

  peer::TunnelConfig config;
  Endpoint gateway;
  context_.generator.apply_command(ids, [&](peer::SimulatedTunnel& tunnel, TimePoint /*time*/) {
    tunnel.expect_flood();
    config = tunnel.get_config();
    gateway = tunnel.get_gateway().vxlan;
  });
  ASSIGN_OR_RETURN(
      const std::uint64_t sent_count,
      send_flood(action, config, gateway, action.factor * read_rate, context_.stop_token));

  const double seconds = to_seconds(action.duration);
  const auto committed_rate =
      static_cast<double>(std::min(config.commitment.packets_per_second,
                                   config.commitment.bits_per_second / 8 / action.packet_size));
  context_.record.access_value([&](RunRecord& record) {
    record.floods.seconds += seconds;
    record.floods.sent_count += sent_count;
    record.floods.readable_count += read_rate * seconds;
    record.floods.committed_count += committed_rate * seconds;
  });
  return Targets{.tunnel_ids = ids};
}

}  // namespace ipsecgw::load
