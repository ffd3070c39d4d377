// The XDP program that selects the frames for the AF_XDP sockets of one network interface.
#pragma once

#include <map>

#include "data_plane/packet_io/ingress_rules.h"
#include "data_plane/packet_io/xdp/network_interface.h"
#include "data_plane/packet_io/xdp/xdp_socket.h"
#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

struct XdpRule {
  Endpoint destination;  // 0.0.0.0 and :: match every address of their family, and 0 every port.
  std::uint8_t protocol = ip_protocol_udp;
  IngressSide side = ingress_side_peer;
};

enum class XdpMode : std::uint8_t {
  native,   // In the driver, which zero-copy needs.
  generic,  // In the network stack, after GRO.
};

// Processes that use the same interface share one program, each with queues of its own. The latest
// to attach installs its version of it. The kernel detaches the program when the last of them ends,
// even by a crash.
class XdpFilter {
 public:
  // Needs CAP_NET_ADMIN, and CAP_SYS_ADMIN, without which no BPF object can be opened by its ID.
  [[nodiscard]] static Expected<XdpFilter> attach(const NetworkInterface& interface, XdpMode mode);

  // Until socket is closed, it receives the frames of its queue that match one of rules, of which
  // there are at most xdp_max_rule_count. Fragments, packets with IP options or extension headers,
  // and frames for another MAC address or above XdpSocket::max_frame_size always go to the kernel.
  [[nodiscard]] Expected<void> add_socket(const XdpSocket& socket, std::span<const XdpRule> rules);

  // Replaces the rules that apply before the ring of socket, which must have been added.
  [[nodiscard]] Expected<void> set_ingress_rules(const XdpSocket& socket,
                                                 const IngressRules& rules);

 private:
  XdpFilter(NetworkInterface interface, FileDescriptor link,
            std::map<std::string, FileDescriptor> maps)
      : interface_(std::move(interface)), link_(std::move(link)), maps_(std::move(maps)) {}

  Expected<void> update_map(const std::string& name, const XdpSocket& socket, const void* value);

  NetworkInterface interface_;
  FileDescriptor link_;
  std::map<std::string, FileDescriptor> maps_;  // By name.
};

}  // namespace ipsecgw
