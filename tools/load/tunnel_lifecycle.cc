#include "load/tunnel_lifecycle.h"

#include "load/progress.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

// One in this many handshakes is in progress. With a fixed number, a large run would measure the
// latency of a handshake and not the rate that the gateway sustains.
constexpr std::size_t handshake_concurrency_divisor = 50;
constexpr std::size_t min_handshake_concurrency = 256;
constexpr Duration min_handshake_poll_interval = 2ms;
constexpr Duration poll_delay_per_handshake = 4us;
// Without any handshake completing. It allows five retransmissions over a lossy WAN.
constexpr Duration handshake_timeout = 35s;
constexpr Duration handshake_print_interval = 10s;
constexpr Duration pacing_interval = 4ms;
constexpr std::size_t min_tunnels_per_pacing_interval = 32;
constexpr Duration max_pacing_duration = 16s;

// Removes at most max_count elements from the start of ids, and returns them.
std::span<const TunnelId> take_first(std::span<const TunnelId>& ids, std::size_t max_count) {
  const std::span<const TunnelId> taken = ids.first(std::min(max_count, ids.size()));
  ids = ids.subspan(taken.size());
  return taken;
}

}  // namespace

Expected<void> TunnelLifecycle::create_tenants_and_networks() {
  RETURN_IF_ERROR(run_in_parallel(context_.stop_token, context_.plan.tenant_count,
                                  std::bind_front(&GatewayApi::create_tenant, &context_.api)));
  const auto create_network = [this](std::size_t index) -> Expected<void> {
    const std::vector<Endpoint> vteps = context_.generator.list_vtep_endpoints(index);
    ASSIGN_OR_RETURN(const MacAddress gateway_mac, context_.api.create_network(index, vteps));
    context_.generator.add_network(index, gateway_mac);
    return {};
  };
  return run_in_parallel(context_.stop_token, context_.plan.networks.size(), create_network);
}

Expected<TunnelIds> TunnelLifecycle::open_tunnels(
    const TunnelIds& ids, std::optional<std::uint32_t> handshakes_per_second) {
  const auto create_tunnel = [&](std::size_t index) -> Expected<void> {
    const TunnelId id = ids[index];
    if (is_configured(id)) return {};
    const Expected<peer::Credentials> credentials = context_.api.create_tunnel(id);
    if (credentials) {
      const checker::Commitment& commitment = context_.plan.tunnels[id].config.commitment;
      configured_.access_value([&](ConfiguredTunnels& configured) {
        if (!configured.credentials.insert_or_assign(id, *credentials).second) return;
        configured.total_commitment.bits_per_second += commitment.bits_per_second;
        configured.total_commitment.packets_per_second += commitment.packets_per_second;
      });
    } else if (credentials.error().code == ErrorCode::resource_exhausted) {
      context_.record.access_value([](RunRecord& record) { ++record.refused_tunnel_count; });
    } else {
      return make_unexpected(credentials.error());
    }
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(context_.stop_token, ids.size(), create_tunnel));

  const std::map<TunnelId, peer::Credentials> credentials = configured_.copy_value().credentials;
  TunnelIds admitted_ids = ids;
  std::erase_if(admitted_ids, [&](TunnelId id) { return !credentials.contains(id); });
  const TimePoint start_time = Clock::now();
  const auto open_tunnel = [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.open_tunnel(time, credentials.at(tunnel.get_id()));
  };
  RETURN_IF_ERROR(run_handshakes(admitted_ids, open_tunnel, handshakes_per_second));
  const Duration elapsed_time = Clock::now() - start_time;
  record_setups(admitted_ids, elapsed_time);
  if (handshakes_per_second) record_sign_ins(admitted_ids, start_time, *handshakes_per_second);
  return admitted_ids;
}

Expected<void> TunnelLifecycle::move_to_initial_nodes(const TunnelIds& ids) {
  return run_in_parallel(context_.stop_token, ids.size(), [&](std::size_t index) -> Expected<void> {
    const std::size_t group_index = context_.plan.tunnels[ids[index]].group_index;
    const std::optional<std::string>& node = context_.scenario.groups[group_index].initial_node;
    if (node) RETURN_IF_ERROR(context_.api.move_tunnel(ids[index], node));
    return {};
  });
}

Expected<void> TunnelLifecycle::restart_peers(const TunnelIds& ids,
                                              std::optional<std::uint32_t> handshakes_per_second) {
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(run_handshakes(ids, &peer::SimulatedTunnel::restart_peer, handshakes_per_second));
  const Duration elapsed_time = Clock::now() - start_time;
  record_setups(ids, elapsed_time);
  context_.record.access_value([&](RunRecord& record) {
    record.reconnections.count += ids.size();
    record.reconnections.time += elapsed_time;
  });
  return {};
}

Expected<void> TunnelLifecycle::delete_tunnels(const TunnelIds& ids) {
  return run_in_parallel(context_.stop_token, ids.size(), [&](std::size_t index) {
    const checker::Commitment& commitment = context_.plan.tunnels[ids[index]].config.commitment;
    configured_.access_value([&](ConfiguredTunnels& configured) {
      if (configured.credentials.erase(ids[index]) == 0) return;
      configured.total_commitment.bits_per_second -= commitment.bits_per_second;
      configured.total_commitment.packets_per_second -= commitment.packets_per_second;
    });
    return context_.api.delete_tunnel(ids[index]);
  });
}

Expected<void> TunnelLifecycle::delete_all_resources() {
  const scenario::Plan& plan = context_.plan;
  GatewayApi* const api = &context_.api;
  RETURN_IF_ERROR(run_in_parallel({}, plan.tunnels.size(), [&](std::size_t index) {
    const TunnelId id = plan.tunnels[index].config.id;
    // Before the deletion, or a peer that connects meanwhile would get AUTHENTICATION_FAILED.
    if (is_configured(id)) {
      context_.generator.apply_command({&id, 1}, &peer::SimulatedTunnel::close_tunnel);
    }
    return api->delete_tunnel(id);
  }));
  RETURN_IF_ERROR(
      run_in_parallel({}, plan.networks.size(), std::bind_front(&GatewayApi::delete_network, api)));
  return run_in_parallel({}, plan.tenant_count, std::bind_front(&GatewayApi::delete_tenant, api));
}

Expected<void> TunnelLifecycle::run_handshakes(std::span<const TunnelId> ids,
                                               const peer::TunnelCommand& start_handshake,
                                               std::optional<std::uint32_t> handshakes_per_second) {
  const std::size_t total_count = ids.size();
  const std::size_t concurrency =
      std::max(min_handshake_concurrency, total_count / handshake_concurrency_divisor);
  TunnelIds connecting_ids;
  const TimePoint start_time = Clock::now();
  const auto count_due_handshakes = [&]() -> std::size_t {
    if (!handshakes_per_second) return concurrency - connecting_ids.size();
    return (Clock::now() - start_time) * *handshakes_per_second / 1s + 1 -
           (total_count - ids.size());
  };
  TimePoint deadline = start_time + handshake_timeout;
  TimePoint print_time = start_time + handshake_print_interval;
  while (!ids.empty() || !connecting_ids.empty()) {
    const auto new_ids = take_first(ids, count_due_handshakes());
    context_.generator.apply_command(new_ids, start_handshake);
    connecting_ids.insert(connecting_ids.end(), new_ids.begin(), new_ids.end());
    const Duration poll_interval = std::max(min_handshake_poll_interval,
                                            std::ssize(connecting_ids) * poll_delay_per_handshake);
    RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + poll_interval));

    const std::size_t previous_count = connecting_ids.size();
    connecting_ids =
        context_.generator.filter_tunnels(connecting_ids, &peer::SimulatedTunnel::is_connecting);
    if (Clock::now() >= print_time) {
      print_progress("{} of {} handshakes have ended after {:.0f} s",
                     total_count - ids.size() - connecting_ids.size(), total_count,
                     to_seconds(Clock::now() - start_time));
      print_time += handshake_print_interval;
    }
    if (connecting_ids.size() < previous_count || connecting_ids.empty()) {
      deadline = Clock::now() + handshake_timeout;
    } else if (Clock::now() > deadline) {
      return make_error(ErrorCode::unavailable,
                        "{} handshakes, including that of tunnel-{}, did not complete in {}",
                        connecting_ids.size(), connecting_ids.front(),
                        format_duration(handshake_timeout));
    }
  }
  return {};
}

void TunnelLifecycle::record_setups(const TunnelIds& ids, Duration elapsed_time) {
  const scenario::Plan& plan = context_.plan;
  context_.record.access_value([&](RunRecord& record) {
    for (const TunnelId id : ids) {
      acknowledged_tunnels_.insert(id);
      acknowledged_tenants_.insert(plan.networks[plan.tunnels[id].network_index].tenant_index);
    }
    record.tunnel_count = acknowledged_tunnels_.size();
    record.tenant_count = acknowledged_tenants_.size();
    record.setups.count += ids.size();
    record.setups.time += elapsed_time;
  });
}

// A delay counts from the planned start, so it includes any time for which the generator was late.
void TunnelLifecycle::record_sign_ins(const TunnelIds& ids, TimePoint start_time,
                                      std::uint32_t handshakes_per_second) {
  std::vector<TimePoint> end_times(context_.plan.tunnels.size());
  context_.generator.apply_command(ids, [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
    end_times[tunnel.get_id()] = std::min(time, tunnel.get_handshake_end_time());
  });
  context_.record.access_value([&](RunRecord& record) {
    TimePoint last_end_time = start_time;
    for (std::int64_t index = 0; index < std::ssize(ids); ++index) {
      const TimePoint end_time = end_times[ids[index]];
      const Duration delay = end_time - start_time - index * Duration(1s) / handshakes_per_second;
      record.sign_in_delays.add_long_sample(delay);
      last_end_time = std::max(last_end_time, end_time);
    }
    record.sign_ins.count += ids.size();
    record.sign_ins.time += last_end_time - start_time;
  });
}

bool TunnelLifecycle::is_configured(TunnelId id) {
  return configured_.access_value(
      [id](const ConfiguredTunnels& configured) { return configured.credentials.contains(id); });
}

checker::Commitment TunnelLifecycle::sum_commitments() {
  return configured_.access_value(
      [](const ConfiguredTunnels& configured) { return configured.total_commitment; });
}

Expected<void> apply_paced_command(const RunContext& context, std::span<const TunnelId> ids,
                                   const peer::TunnelCommand& command) {
  const std::size_t tunnels_per_pacing_interval =
      std::max(min_tunnels_per_pacing_interval,
               context.plan.tunnels.size() /
                   static_cast<std::size_t>(max_pacing_duration / pacing_interval));
  for (TimePoint time = Clock::now(); !ids.empty(); time += pacing_interval) {
    RETURN_IF_ERROR(sleep_until(context.stop_token, time));
    context.generator.apply_command(take_first(ids, tunnels_per_pacing_interval), command);
  }
  return {};
}

}  // namespace ipsecgw::load
