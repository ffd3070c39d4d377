#pragma once

#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/packet_io/routing/route_netlink.h"
#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {

// While another machine holds the virtual addresses, the edge receives nothing. Probes then use
// these sockets, which have the edge's ports and this machine's own addresses on the outside links.
class StandbySockets {
 public:
  StandbySockets(const IncarnationId& frontend, const PerEdgeSide<Endpoint>& virtual_endpoints,
                 RouteNetlink netlink)
      : virtual_endpoints_(virtual_endpoints), netlink_(std::move(netlink)), input_log_(frontend) {}

  // Sets holds_virtual_addresses. If that is false, it also sets has_lost_link and replaces what
  // the edge has observed.
  void update_observation(FrontendPolicy::Observation& observation);
  void send_probe(const EdgeProbe& probe);

 private:
  // Returns this machine's address on the link of a side, or nullopt without a route. Sets
  // has_lost_link if the route to the side's virtual address has left that link.
  [[nodiscard]] std::optional<IpAddress> find_link_address(std::size_t side_index,
                                                           bool& has_lost_link);

  PerEdgeSide<Endpoint> virtual_endpoints_;
  RouteNetlink netlink_;
  // The source address of each side's latest route that had no gateway.
  PerEdgeSide<std::optional<IpAddress>> on_link_sources_;
  PerEdgeSide<int> on_link_interface_indexes_{};  // Of the same routes.
  EdgeInputLog input_log_;
  DropCounters drops_;
  PerEdgeSide<std::unique_ptr<UdpSocket>> sockets_;
  PerEdgeSide<bool> has_received_probe_{};
  std::uint64_t full_batch_count_ = 0;
};

}  // namespace ipsecgw
