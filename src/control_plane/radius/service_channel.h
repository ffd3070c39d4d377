// A controller's UDP datagrams to and from tenants' RADIUS servers, through the front ends.
#pragma once

#include <map>

#include "control_plane/radius/udp_datagram.h"
#include "control_plane/store/controller_context.h"
#include "proto/host_packet.pb.h"

namespace ipsecgw::radius {

// Every controller receives each datagram for a service_address.
class ServiceChannel {
 public:
  struct Input {
    const proto::RemoteEndpointRecord& endpoint;  // Valid until the mirror's next update.
    UdpDatagram datagram;
  };

  explicit ServiceChannel(ControllerContext& context);

  // Returns the endpoint of vni if it has radius_servers. Otherwise returns its last version that
  // had them, for as long as the network keeps that service_address, or null.
  [[nodiscard]] const proto::RemoteEndpointRecord* find_accounting_endpoint(Vni vni) const;

  // Consecutive values of frontend_selector select different front ends.
  void send_datagram(const proto::RemoteEndpointRecord& endpoint, std::uint16_t source_port,
                     const Endpoint& destination, Bytes payload, std::uint64_t frontend_selector);
  // Returns nullopt unless packet completes a datagram from one of an endpoint's servers.
  [[nodiscard]] std::optional<Input> read_packet(const proto::HostPacket& packet);

 private:
  ControllerContext& context_;
  UdpReassembler reassembler_;
  Timer expiry_timer_{context_.loop};
  std::map<Vni, proto::RemoteEndpointRecord> last_endpoints_;  // Each has radius_servers.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw::radius
