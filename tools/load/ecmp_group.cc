#include "load/ecmp_group.h"

#include <absl/hash/hash.h>

#include "load/concurrency.h"
#include "load/process_metrics.h"

namespace ipsecgw::load {
namespace {

// As with BFD, a next hop is withdrawn when this many intervals pass without a successful check.
constexpr Duration check_interval = 200ms;
constexpr int detection_multiplier = 3;

}  // namespace

EcmpGroup::NextHop::NextHop(const Endpoint& health_endpoint)
    : address(health_endpoint.address),
      check_thread([this, health_endpoint](const std::stop_token& stop_token) {
        do {
          // A check ends only with its timeout if the machine fails just after its response.
          const TimePoint start_time = Clock::now();
          if (is_frontend_healthy(health_endpoint)) {
            health_expiry_time = start_time + detection_multiplier * check_interval;
          }
        } while (sleep_until(stop_token, Clock::now() + check_interval));
      }) {}

EcmpGroup::EcmpGroup(std::span<const Endpoint> health_endpoints) {
  for (const Endpoint& endpoint : health_endpoints) next_hops_.emplace_back(endpoint);
}

std::optional<IpAddress> EcmpGroup::select_next_hop(std::uint64_t flow_key,
                                                    TimePoint current_time) const {
  const auto best = std::ranges::max_element(next_hops_, {}, [&](const NextHop& next_hop) {
    return std::pair(current_time < next_hop.health_expiry_time.load(),
                     absl::HashOf(flow_key, next_hop.address));
  });
  return best == next_hops_.end() ? std::nullopt : std::optional(best->address);
}

bool EcmpGroup::has_next_hop(const IpAddress& address) const {
  return std::ranges::count(next_hops_, address, &NextHop::address) > 0;
}

}  // namespace ipsecgw::load
