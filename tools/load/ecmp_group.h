#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <span>
#include <thread>

#include "shared/common/address.h"
#include "shared/common/time.h"

namespace ipsecgw::load {

// An upstream router's equal-cost next hops to one front-end group, and its health check of each.
// Thread-safe.
class EcmpGroup {
 public:
  // Each is the metrics endpoint of a front end, whose edge listens on the same address.
  explicit EcmpGroup(std::span<const Endpoint> health_endpoints);

  // Returns the address that receives the flow, which changes only when the health of a next hop
  // does. If none is healthy, all are used. Returns nullopt if the group is empty.
  [[nodiscard]] std::optional<IpAddress> select_next_hop(std::uint64_t flow_key,
                                                         TimePoint current_time) const;
  [[nodiscard]] bool has_next_hop(const IpAddress& address) const;

 private:
  struct NextHop {
    explicit NextHop(const Endpoint& health_endpoint);

    const IpAddress address;
    std::atomic<TimePoint> health_expiry_time{TimePoint::min()};
    std::jthread check_thread;
  };

  std::list<NextHop> next_hops_;
};

}  // namespace ipsecgw::load
