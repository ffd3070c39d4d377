#pragma once

#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {

// While another machine holds the virtual addresses, the edge receives nothing. Probes then use
// these sockets, which have the edge's ports and this machine's own addresses on the outside links.
class StandbySockets {
 public:
  StandbySockets(const IncarnationId& frontend, const PerEdgeSide<Endpoint>& virtual_endpoints)
      : virtual_endpoints_(virtual_endpoints), input_log_(frontend) {}

  // Sets holds_virtual_addresses. If that is false, it also replaces what the edge has observed.
  void update_observation(FrontendPolicy::Observation& observation);
  void send_probe(const EdgeProbe& probe);

 private:
  PerEdgeSide<Endpoint> virtual_endpoints_;
  EdgeInputLog input_log_;
  DropCounters drops_;
  PerEdgeSide<std::unique_ptr<UdpSocket>> sockets_;
  PerEdgeSide<bool> has_received_probe_{};
  std::uint64_t full_batch_count_ = 0;
};

}  // namespace ipsecgw
