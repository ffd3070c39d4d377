// The actions on BGP routes.
#include "load/action_executor.h"

namespace ipsecgw::load {
namespace {

// A request visits its network's routes, so many at once would delay what they wait for.
constexpr std::size_t route_request_thread_count = 4;

bool has_bgp_session(const peer::SimulatedTunnel& tunnel) {
  return tunnel.is_acknowledged() && tunnel.get_bgp_router() != nullptr;
}

bool is_unconverged(const peer::SimulatedTunnel& tunnel) {
  const peer::BgpDevice& device = tunnel.get_bgp_router()->get_device();
  return !device.is_converged() ||
         !device.get_received_routes().contains(tunnel.get_config().network.prefix);
}

// Succeeds if the gateway uses exactly the routes that the device announces.
Expected<void> compare_routes(const RunContext& context, TunnelId id) {
  ASSIGN_OR_RETURN(const std::set<IpPrefix> learned, context.api.list_learned_prefixes(id));
  const auto has_same_routes = [&](const peer::SimulatedTunnel& tunnel) {
    return std::ranges::equal(learned, tunnel.get_bgp_router()->get_device().get_announced_routes(),
                              {}, {}, &peer::BgpDevice::RouteMap::value_type::first);
  };
  if (!context.generator.filter_tunnels({&id, 1}, has_same_routes).empty()) return {};
  return make_error(ErrorCode::unavailable,
                    "the {} routes that the gateway uses for tunnel-{} are not its device's",
                    learned.size(), id);
}

}  // namespace

Expected<Targets> ActionExecutor::execute_action(const scenario::ReplaceRoutes& action) {
  ASSIGN_OR_RETURN(const TunnelIds ids, selector_.select_tunnels(action.tunnels, has_bgp_session));
  RETURN_IF_ERROR(apply_paced_command(context_, ids, &peer::SimulatedTunnel::replace_route));
  return Targets{.tunnel_ids = ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectRoutes& /*action*/) {
  const TunnelIds ids = context_.generator.filter_tunnels(context_.all_tunnel_ids, has_bgp_session);
  TunnelIds unconverged_ids = ids;
  RETURN_IF_ERROR(wait_for_success([&]() -> Expected<void> {
    unconverged_ids = context_.generator.filter_tunnels(unconverged_ids, is_unconverged);
    if (unconverged_ids.empty()) return {};
    return make_error(ErrorCode::unavailable,
                      "{} BGP sessions, including that of tunnel-{}, have not exchanged all routes",
                      unconverged_ids.size(), unconverged_ids.front());
  }));
  const auto compare_share = [&](std::size_t first_index) -> Expected<void> {
    for (std::size_t index = first_index; index < ids.size(); index += route_request_thread_count) {
      RETURN_IF_ERROR(wait_for_success([&] { return compare_routes(context_, ids[index]); }));
    }
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(context_.stop_token, route_request_thread_count, compare_share));
  context_.record.access_value([&](RunRecord& record) {
    record.bgp_session_count = ids.size();
    record.bgp_prefix_count = 0;
    for (const TunnelId id : ids) {
      record.bgp_prefix_count += context_.plan.tunnels[id].config.bgp_prefix_count;
    }
  });
  return Targets{.tunnel_ids = ids};
}

}  // namespace ipsecgw::load
