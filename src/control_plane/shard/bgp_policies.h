// What the BGP sessions of one controller share: the policies of networks and the tenants' rates.
#pragma once

#include <memory>

#include "control_plane/shard/tunnel_records.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

namespace bgp {
struct Policy;
}  // namespace bgp

class BgpPolicies {
 public:
  // A change of the offices' routes costs one commit for each session of a network with transit.
  // So such changes are collected for the longer of these two.
  static constexpr Duration min_transit_interval = 500ms;
  static constexpr Duration transit_interval_per_tunnel = 10ms;

  // A tenant's sessions commit 1,000 small records a second, after a burst of as many.
  static constexpr Duration tenant_commit_interval = 1ms;
  static constexpr std::int64_t tenant_commit_burst = 1000;
  static constexpr std::size_t small_record_size = 2048;

  // Called for a tunnel whose advertised routes may have changed with another tunnel's routes.
  using ChangeHandler = std::function<void(TunnelIndex)>;

  BgpPolicies(const ClusterState& state, EventLoop& loop, ChangeHandler handle_change);
  ~BgpPolicies();

  // The result is valid as long as records.
  [[nodiscard]] bgp::Policy create_policy(const TunnelRecords& records);

  // Returns when the session may commit. A tenant's sessions take turns.
  [[nodiscard]] TimePoint reserve_commit_time(const std::string& tenant, std::size_t record_size);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ipsecgw
