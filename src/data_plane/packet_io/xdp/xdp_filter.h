// The XDP program that selects the frames for the AF_XDP sockets of one network interface.
#pragma once

#include "data_plane/packet_io/xdp/network_interface.h"
#include "data_plane/packet_io/xdp/xdp_socket.h"
#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

struct XdpRule {
  Endpoint destination;  // 0.0.0.0 and :: match every address of their family, and 0 every port.
  std::uint8_t protocol = ip_protocol_udp;
};

enum class XdpMode : std::uint8_t {
  native,   // In the driver, which zero-copy needs.
  generic,  // In the network stack, after GRO.
};

// Processes that use the same interface share one program, each with queues of its own. The kernel
// detaches the program when the last of them ends, even by a crash.
class XdpFilter {
 public:
  // Needs CAP_NET_ADMIN, and CAP_SYS_ADMIN, without which no BPF object can be opened by its ID.
  [[nodiscard]] static Expected<XdpFilter> attach(const NetworkInterface& interface, XdpMode mode);

  // Until socket is closed, it receives the frames of its queue that match one of rules, of which
  // there are at most xdp_max_rule_count. Fragments, packets with IP options or extension headers,
  // and frames for another MAC address or above XdpSocket::max_frame_size always go to the kernel.
  [[nodiscard]] Expected<void> add_socket(const XdpSocket& socket, std::span<const XdpRule> rules);

 private:
  XdpFilter(const MacAddress& mac_address, FileDescriptor link, FileDescriptor rule_map,
            FileDescriptor socket_map)
      : mac_address_(mac_address),
        link_(std::move(link)),
        rule_map_(std::move(rule_map)),
        socket_map_(std::move(socket_map)) {}

  MacAddress mac_address_;
  FileDescriptor link_;
  FileDescriptor rule_map_;
  FileDescriptor socket_map_;
};

}  // namespace ipsecgw
