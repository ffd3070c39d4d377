#pragma once

#include <map>
#include <set>

#include "control_plane/ike/eap_authenticator.h"
#include "control_plane/radius/packet.h"
#include "control_plane/radius/udp_datagram.h"
#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {

// The RADIUS servers of one network of a ShardCluster. They accept the password "correct" by
// EAP-MSCHAPv2. As a real server does, they continue a conversation only once from each State.
class FakeRadiusServer {
 public:
  struct Request {
    radius::UdpDatagram datagram;
    radius::Packet packet;
  };

  FakeRadiusServer(ShardCluster& cluster, Vni vni, std::string secret);

  void handle_packet(const proto::HostPacket& packet);
  // Sends bytes to every controller, in fragments.
  void send_datagram(const radius::UdpDatagram& datagram);
  [[nodiscard]] std::vector<radius::Packet> list_packets(radius::Code code) const;

  std::string secret;
  std::set<IpAddress> silent_addresses;
  Duration approval_delay{};  // Of an Access-Accept.
  radius::Packet reply_attributes;
  std::vector<Request> requests;  // With retransmissions, and the answers to send_datagram().

 private:
  [[nodiscard]] radius::Packet answer_access_request(const radius::Packet& request);

  ShardCluster& cluster_;
  Vni vni_;
  radius::UdpReassembler reassembler_;
  std::map<Bytes, ike::EapAuthenticator> conversations_;  // By State.
  // By source port and request. The time is that from which the response is ready.
  std::map<std::pair<std::uint16_t, Bytes>, std::pair<TimePoint, Bytes>> responses_;
  std::uint16_t fragment_id_ = 0;
  CallbackScope scope_;
};

}  // namespace ipsecgw
