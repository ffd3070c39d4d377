#pragma once

#include <map>

#include "data_plane/steering/steering_table.h"
#include "proto/diagnosis.pb.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// Finds the MAC addresses behind a VTEP without an address in the tenant's network. It sends ARP
// probes for addresses of a route, and pings all IPv6 nodes, each of which then solicits the ping's
// source. Any front end of the group may receive a reply, so recognizing one needs no state.
//
// Padded copies of the probes find the largest packet that reaches the VTEP. Each has its size in
// the address that the reply repeats.
class VtepProber {
 public:
  explicit VtepProber(std::size_t underlay_mtu) : underlay_mtu_(underlay_mtu) {}

  void send_probes(const SteeringTable& table, const proto::PathCheckRequest& request,
                   DatagramOutput& vxlan_output) const;
  // datagram has VXLAN headers, and is from a VTEP of its network. Returns whether it is a reply.
  bool record_reply(const ReceivedDatagram& datagram);
  void add_replies(Vni vni, proto::PathCheckResponse& response) const;
  void remove_network(Vni vni) { replies_.erase(vni); }
  void expire_replies(TimePoint current_time);

 private:
  struct Reply {
    IpAddress vtep;
    MacAddress source_mac;
    std::uint16_t probe_size = 0;  // Zero unless it was padded.
    TimePoint time;
  };

  std::size_t underlay_mtu_;
  std::map<Vni, std::vector<Reply>> replies_;
  TimePoint expiry_time_;
  TimePoint current_time_;
};

}  // namespace ipsecgw
