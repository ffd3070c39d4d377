#include "data_plane/packet_io/direct/egress_monitor.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// The table reports changes at once. Periodic lookups only keep its watches of the next hops alive.
constexpr Duration lookup_interval = 2s;
// The first resolution of a next hop needs no warning.
constexpr Duration warning_delay = 200ms;

}  // namespace

std::vector<IpAddress> list_egress_destinations(const std::vector<IpAddress>& checked_addresses) {
  if (!checked_addresses.empty()) return checked_addresses;
  // The dummy addresses of RFC 7600 and RFC 9780.
  return {IpAddress::parse("192.0.0.8").value(), IpAddress::parse("100:0:0:1::1").value()};
}

Expected<std::unique_ptr<EgressMonitor>> EgressMonitor::start(
    EventLoop& loop, std::vector<IpAddress> checked_addresses, ChangeHandler handle_change) {
  std::unique_ptr<EgressMonitor> monitor(
      new EgressMonitor(loop, std::move(checked_addresses), std::move(handle_change)));
  const Task check_routes =
      monitor->scope_.bind_callback(std::bind_front(&EgressMonitor::check_routes, monitor.get()));
  ASSIGN_OR_RETURN(NextHopTable next_hops,
                   NextHopTable::open([&loop, check_routes] { loop.post_task(check_routes); }));
  monitor->next_hops_.emplace(std::move(next_hops));
  monitor->update_alternatives();
  monitor->timer_.start_periodic(lookup_interval, [self = monitor.get()] {
    self->update_alternatives();
    self->check_routes();
  });
  loop.post_task(check_routes);
  return monitor;
}

EgressMonitor::EgressMonitor(EventLoop& loop, std::vector<IpAddress> checked_addresses,
                             ChangeHandler handle_change)
    : checked_addresses_(std::move(checked_addresses)),
      handle_change_(std::move(handle_change)),
      timer_(loop),
      warning_timer_(loop) {}

// A router that no multipath route names keeps its entry, because a routing daemon removes a failed
// one. An alternative counts only while it is the gateway of a route.
void EgressMonitor::update_alternatives() {
  if (checked_addresses_.empty()) return;
  const RouteGateways gateways = read_route_gateways();
  if (gateways.addresses.empty()) return;
  for (const IpAddress& router : checked_addresses_) {
    std::set<IpAddress>& others = known_alternatives_[router];
    if (gateways.alternatives.contains(router)) others = gateways.alternatives.at(router);
    const bool is_only_default_router =
        std::ranges::any_of(gateways.default_gateways,
                            [&](const auto& entry) { return entry.second == std::set{router}; });
    std::erase_if(alternatives_[router] = others, [&](const IpAddress& other) {
      return is_only_default_router || !gateways.addresses.contains(other);
    });
  }
}

void EgressMonitor::check_routes() {
  next_hops_->apply_updates(Clock::now());
  const std::string problem = find_problem();
  if (std::exchange(problem_, problem) == problem) return;
  warning_timer_.start_once(warning_delay, [problem] {
    if (!problem.empty()) log_warning("cannot send to peers and VTEPs: {error}", problem);
  });
  handle_change_(problem);
}

std::string EgressMonitor::find_problem() {
  const auto has_working_route = [this](const IpAddress& address) {
    const IpAddress unspecified = address.fill_host_bits(0, false);
    const CachedNeighbor* next_hop = next_hops_->find_route(unspecified, address).next_hop;
    return next_hop != nullptr && next_hop->link.has_value();
  };
  if (checked_addresses_.empty() &&
      std::ranges::count_if(list_egress_destinations({}), has_working_route) == 0) {
    return "no default route has a reachable next hop, and egress_check_addresses is empty";
  }
  // Each lookup also keeps that next hop resolved, so none is skipped.
  const auto failed = std::ranges::find_if(checked_addresses_, [&](const IpAddress& address) {
    const auto working_count = std::ranges::count_if(alternatives_[address], has_working_route);
    return !has_working_route(address) && working_count == 0;
  });
  if (failed == checked_addresses_.end()) return "";
  return fmt::format("{} of egress_check_addresses has no reachable next hop", failed->to_string());
}

}  // namespace ipsecgw
