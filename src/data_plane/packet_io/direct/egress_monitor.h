// Decides whether a node on the direct path can send to peers and VTEPs.
#pragma once

#include "data_plane/packet_io/direct/next_hop_table.h"
#include "data_plane/packet_io/routing/route_gateways.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Returns checked_addresses or, if there is none, addresses that only the default routes match.
[[nodiscard]] std::vector<IpAddress> list_egress_destinations(
    const std::vector<IpAddress>& checked_addresses);

// A route works if its interface has a carrier and its next hop is resolved. The destinations of
// traffic do not count, because tenants choose them. Used on one event loop.
class EgressMonitor {
 public:
  // problem is empty while the node can send.
  using ChangeHandler = std::function<void(const std::string& problem)>;

  // Requires a working route to each of checked_addresses or, if there is none, a working default
  // route of either family. A router among them need not work while another of its multipath
  // routes' routers does, unless it is the default route's only one. It sends nothing to them. The
  // loop calls handle_change with the first result and with each different one.
  [[nodiscard]] static Expected<std::unique_ptr<EgressMonitor>> start(
      EventLoop& loop, std::vector<IpAddress> checked_addresses, ChangeHandler handle_change);

 private:
  EgressMonitor(EventLoop& loop, std::vector<IpAddress> checked_addresses,
                ChangeHandler handle_change);

  void update_alternatives();
  void check_routes();
  [[nodiscard]] std::string find_problem();

  const std::vector<IpAddress> checked_addresses_;
  const ChangeHandler handle_change_;
  GatewayAlternatives known_alternatives_;  // Of checked_addresses_.
  GatewayAlternatives alternatives_;        // Those of them that count at present.
  std::optional<std::string> problem_;
  Timer timer_;
  Timer warning_timer_;
  CallbackScope scope_;
  std::optional<NextHopTable> next_hops_;
};

}  // namespace ipsecgw
