// Decides whether a front end whose machine shares the group's addresses can still send. Its probes
// of the outside links cannot show that, because they are delivered locally.
#pragma once

#include "data_plane/packet_io/direct/next_hop_table.h"
#include "data_plane/steering/edge_probes.h"

namespace ipsecgw {

// It reads the kernel's neighbor entries, which BFD keeps current, and needs no privilege.
class RouterMonitor {
 public:
  using Routers = PerEdgeSide<std::vector<IpAddress>>;

  RouterMonitor(Routers routers, NextHopTable next_hops)
      : routers_(std::move(routers)), next_hops_(std::move(next_hops)) {}

  // Returns whether each side that has routers reaches one on its link. Call it periodically.
  [[nodiscard]] bool check_routers(TimePoint current_time);

 private:
  [[nodiscard]] bool is_reachable(const IpAddress& router);

  Routers routers_;
  NextHopTable next_hops_;
  PerEdgeSide<bool> was_reachable_{};
};

}  // namespace ipsecgw
