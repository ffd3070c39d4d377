#include "load/tunnel_lifecycle.h"

#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

// One in this many handshakes is in progress. With a fixed number, a large run would measure the
// latency of a handshake and not the rate that the gateway sustains.
constexpr std::size_t handshake_concurrency_divisor = 50;
constexpr std::size_t min_handshake_concurrency = 256;
constexpr Duration handshake_poll_interval = 2ms;
// Without any handshake completing. It allows five retransmissions over a lossy WAN.
constexpr Duration handshake_timeout = 35s;
constexpr Duration pacing_interval = 4ms;
constexpr std::size_t tunnels_per_pacing_interval = 32;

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
    const Endpoint vtep = context_.generator.get_vtep_endpoint(index);
    ASSIGN_OR_RETURN(const MacAddress gateway_mac, context_.api.create_network(index, vtep));
    context_.generator.add_network(index, gateway_mac);
    return {};
  };
  return run_in_parallel(context_.stop_token, context_.plan.networks.size(), create_network);
}

Expected<TunnelIds> TunnelLifecycle::open_tunnels(const TunnelIds& ids) {
  const auto create_tunnel = [&](std::size_t index) -> Expected<void> {
    const TunnelId id = ids[index];
    if (credentials_.access_value([id](auto& entries) { return entries.contains(id); })) return {};
    const Expected<peer::Credentials> credentials = context_.api.create_tunnel(id);
    if (credentials) {
      credentials_.access_value([&](auto& entries) { entries[id] = *credentials; });
    } else if (credentials.error().code == ErrorCode::resource_exhausted) {
      context_.record.access_value([](RunRecord& record) { ++record.refused_tunnel_count; });
    } else {
      return make_unexpected(credentials.error());
    }
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(context_.stop_token, ids.size(), create_tunnel));

  const std::map<TunnelId, peer::Credentials> credentials = credentials_.copy_value();
  TunnelIds admitted_ids = ids;
  std::erase_if(admitted_ids, [&](TunnelId id) { return !credentials.contains(id); });
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(run_handshakes(admitted_ids, [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.open_tunnel(time, credentials.at(tunnel.get_id()));
  }));
  record_setups(admitted_ids, Clock::now() - start_time);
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

Expected<void> TunnelLifecycle::restart_peers(const TunnelIds& ids) {
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(run_handshakes(ids, &peer::SimulatedTunnel::restart_peer));
  record_setups(ids, Clock::now() - start_time);
  return {};
}

Expected<void> TunnelLifecycle::delete_tunnels(const TunnelIds& ids) {
  return run_in_parallel(context_.stop_token, ids.size(), [&](std::size_t index) {
    credentials_.access_value([&](auto& entries) { entries.erase(ids[index]); });
    return context_.api.delete_tunnel(ids[index]);
  });
}

Expected<void> TunnelLifecycle::delete_all_resources() {
  const scenario::Plan& plan = context_.plan;
  GatewayApi* const api = &context_.api;
  RETURN_IF_ERROR(run_in_parallel({}, plan.tunnels.size(), [&](std::size_t index) {
    const TunnelId id = plan.tunnels[index].config.id;
    // Before the deletion, or a peer that connects meanwhile would get AUTHENTICATION_FAILED.
    if (credentials_.access_value([id](auto& entries) { return entries.contains(id); })) {
      context_.generator.apply_command({&id, 1}, &peer::SimulatedTunnel::close_tunnel);
    }
    return api->delete_tunnel(id);
  }));
  RETURN_IF_ERROR(
      run_in_parallel({}, plan.networks.size(), std::bind_front(&GatewayApi::delete_network, api)));
  return run_in_parallel({}, plan.tenant_count, std::bind_front(&GatewayApi::delete_tenant, api));
}

Expected<void> TunnelLifecycle::run_handshakes(std::span<const TunnelId> ids,
                                               const peer::TunnelCommand& start_handshake) {
  const std::size_t concurrency =
      std::max(min_handshake_concurrency, ids.size() / handshake_concurrency_divisor);
  TunnelIds connecting_ids;
  TimePoint deadline = Clock::now() + handshake_timeout;
  while (!ids.empty() || !connecting_ids.empty()) {
    const auto new_ids = take_first(ids, concurrency - connecting_ids.size());
    context_.generator.apply_command(new_ids, start_handshake);
    connecting_ids.insert(connecting_ids.end(), new_ids.begin(), new_ids.end());
    RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + handshake_poll_interval));

    const std::size_t previous_count = connecting_ids.size();
    connecting_ids =
        context_.generator.filter_tunnels(connecting_ids, &peer::SimulatedTunnel::is_connecting);
    if (connecting_ids.size() < previous_count) {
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
    record.setup_count += ids.size();
    record.setup_time += elapsed_time;
  });
}

checker::Commitment TunnelLifecycle::sum_commitments() {
  return credentials_.access_value([this](const auto& entries) {
    checker::Commitment total;
    for (const auto& [id, credentials] : entries) {
      const checker::Commitment& commitment = context_.plan.tunnels[id].config.commitment;
      total.bits_per_second += commitment.bits_per_second;
      total.packets_per_second += commitment.packets_per_second;
    }
    return total;
  });
}

Expected<void> apply_paced_command(const RunContext& context, std::span<const TunnelId> ids,
                                   const peer::TunnelCommand& command) {
  for (TimePoint time = Clock::now(); !ids.empty(); time += pacing_interval) {
    RETURN_IF_ERROR(sleep_until(context.stop_token, time));
    context.generator.apply_command(take_first(ids, tunnels_per_pacing_interval), command);
  }
  return {};
}

}  // namespace ipsecgw::load
