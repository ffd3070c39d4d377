// The actions on tunnels and peers.
#include "load/action_executor.h"

namespace ipsecgw::load {

using peer::SimulatedTunnel;

Expected<Targets> ActionExecutor::execute_action(const scenario::SetLoad& action) {
  ASSIGN_OR_RETURN(const TunnelIds ids,
                   selector_.select_tunnels(action.tunnels, [](auto& /*tunnel*/) { return true; }));
  context_.generator.apply_command(ids, [&](SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.set_load_factor(time, action.factor);
  });
  return Targets{.tunnel_ids = ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ShuffleLoad& action) {
  ASSIGN_OR_RETURN(const TunnelIds ids,
                   selector_.select_tunnels(action.tunnels, &SimulatedTunnel::is_acknowledged));
  TunnelIds shuffled_ids = ids;
  std::ranges::shuffle(shuffled_ids, peer::RandomEngine(selector_.sample_seed()));
  std::map<TunnelId, TunnelId> rate_sources;
  for (const TunnelId id : ids) rate_sources.emplace(id, shuffled_ids[rate_sources.size()]);
  context_.generator.apply_command(ids, [&](SimulatedTunnel& tunnel, TimePoint time) {
    const TunnelId source = rate_sources.at(tunnel.get_id());
    tunnel.set_packet_rates(time, context_.plan.tunnels[source].config.packets_per_second);
  });
  return Targets{.tunnel_ids = ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::OpenTunnels& action) {
  const auto is_closed = [](const SimulatedTunnel& tunnel) {
    return !tunnel.is_acknowledged() && !tunnel.is_connecting();
  };
  ASSIGN_OR_RETURN(const TunnelIds ids, selector_.select_tunnels(action.tunnels, is_closed));
  ASSIGN_OR_RETURN(const TunnelIds admitted_ids,
                   lifecycle_.open_tunnels(ids, action.handshakes_per_second));
  return Targets{.tunnel_ids = admitted_ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::CloseTunnels& action) {
  ASSIGN_OR_RETURN(Targets targets,
                   command_open_tunnels(action.tunnels, &SimulatedTunnel::close_tunnel));
  if (action.deletes_configuration) RETURN_IF_ERROR(lifecycle_.delete_tunnels(targets.tunnel_ids));
  return targets;
}

Expected<Targets> ActionExecutor::execute_action(const scenario::MoveTunnels& action) {
  ASSIGN_OR_RETURN(const TunnelIds ids,
                   selector_.select_tunnels(action.tunnels, &SimulatedTunnel::is_acknowledged));
  RETURN_IF_ERROR(run_in_parallel(context_.stop_token, ids.size(), [&](std::size_t index) {
    return move_tunnel(ids[index], action);
  }));
  return Targets{.tunnel_ids = ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::RekeyTunnels& action) {
  return command_open_tunnels(action.tunnels, action.sa_kind == scenario::SaKind::child
                                                  ? &SimulatedTunnel::rekey_child_sa
                                                  : &SimulatedTunnel::rekey_ike_sa);
}

Expected<Targets> ActionExecutor::execute_action(const scenario::RestartPeers& action) {
  ASSIGN_OR_RETURN(const TunnelIds ids,
                   selector_.select_tunnels(action.tunnels, &SimulatedTunnel::is_acknowledged));
  RETURN_IF_ERROR(lifecycle_.restart_peers(ids, action.handshakes_per_second));
  return Targets{.tunnel_ids = ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::RebindNats& action) {
  Expected<Targets> targets = command_open_tunnels(action.tunnels, &SimulatedTunnel::rebind_nat);
  extend_observation(Clock::now() + checker::min_fault_observation_time);
  return targets;
}

Expected<Targets> ActionExecutor::execute_action(const scenario::JumpSequenceNumbers& action) {
  return command_open_tunnels(action.tunnels, [&](SimulatedTunnel& tunnel, TimePoint /*time*/) {
    tunnel.skip_sequence_numbers(action.next_number);
  });
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ProbeTunnels& action) {
  return command_open_tunnels(action.tunnels, [&](SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.schedule_probes(time, time + action.duration);
  });
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ReplayPackets& action) {
  return command_open_tunnels(
      action.tunnels, [](SimulatedTunnel& tunnel, TimePoint /*time*/) { tunnel.replay_packets(); });
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ForgePackets& action) {
  return command_open_tunnels(action.tunnels, [&](SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.forge_packets(time, action.factor, action.spoofs_peer);
  });
}

Expected<Targets> ActionExecutor::command_open_tunnels(const scenario::TunnelSelector& selector,
                                                       const peer::TunnelCommand& command) {
  ASSIGN_OR_RETURN(const TunnelIds ids,
                   selector_.select_tunnels(selector, &SimulatedTunnel::is_acknowledged));
  RETURN_IF_ERROR(apply_paced_command(context_, ids, command));
  return Targets{.tunnel_ids = ids};
}

Expected<void> ActionExecutor::move_tunnel(TunnelId id, const scenario::MoveTunnels& action) {
  const std::span<const TunnelId> ids(&id, 1);
  ASSIGN_OR_RETURN(const std::string old_node, context_.api.get_tunnel_node(id));
  return observe_moves(ids, [&]() -> Expected<std::size_t> {
    if (action.starts_rekey)
      context_.generator.apply_command(ids, &SimulatedTunnel::rekey_child_sa);
    ASSIGN_OR_RETURN(const std::string new_node, context_.api.move_tunnel(id, action.target_node));
    return new_node == old_node ? 0 : 1;
  });
}

Expected<void> ActionExecutor::observe_moves(
    std::span<const TunnelId> ids, const std::function<Expected<std::size_t>()>& move_tunnels) {
  context_.generator.apply_command(
      ids, [](SimulatedTunnel& tunnel, TimePoint time) { tunnel.get_checker().begin_move(time); });
  const Expected<std::size_t> move_count = move_tunnels();
  context_.generator.apply_command(
      ids, [](SimulatedTunnel& tunnel, TimePoint time) { tunnel.get_checker().end_move(time); });
  extend_observation(Clock::now() + checker::move_margin);
  if (!move_count) return make_unexpected(move_count.error());
  context_.record.access_value([&](RunRecord& record) { record.move_count += *move_count; });
  return {};
}

void ActionExecutor::extend_observation(TimePoint end_time) {
  context_.record.access_value([end_time](RunRecord& record) {
    record.observation_end_time = std::max(record.observation_end_time, end_time);
  });
}

}  // namespace ipsecgw::load
