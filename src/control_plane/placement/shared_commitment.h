// A commitment and a peak rate that all tunnels of a tenant share.
#pragma once

#include <set>

#include "control_plane/placement/reservation.h"
#include "proto/configuration.pb.h"
#include "shared/capacity/default_packet_rate.h"

namespace ipsecgw {

struct SharedCommitment {
  // Leaves tier and the groups unset.
  [[nodiscard]] static SharedCommitment from_record(const proto::TenantRecord& tenant);

  void add_network(const proto::NetworkRecord& network) {
    frontend_groups.insert(network.frontend_group());
    if (network.allows_transit()) transit_groups.insert(network.frontend_group());
  }

  [[nodiscard]] bool is_empty() const {
    return peak_bits_per_second == 0 && get_max_rate() == Rate{};
  }

  // Each returns the highest value between start_time and end_time.
  [[nodiscard]] TwoWayRate get_rate(WallTime start_time, WallTime end_time) const;
  [[nodiscard]] Rate get_max_rate(WallTime start_time = {},
                                  WallTime end_time = WallTime::max()) const {
    return Rate::create_in_tier(tier, get_rate(start_time, end_time));
  }
  // Returns zero if it is unlimited.
  [[nodiscard]] double get_peak_bits_per_second(WallTime time) const;

  TwoWayRate rate;
  double peak_bits_per_second = 0;
  TwoWayRate extra_rate;
  WallTime extra_start_time;
  WallTime extra_end_time;
  std::size_t tier = 0;                   // The highest of the tenant's tunnels.
  std::set<std::string> frontend_groups;  // Of its networks. Each must carry the whole rate.
  std::set<std::string> transit_groups;   // Of its networks that allow transit.
};

}  // namespace ipsecgw
