#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/frontend/edge_frame.h"
#include "data_plane/frontend/send_path_selector.h"
#include "data_plane/packet_io/xdp/next_hop_resolver.h"
#include "data_plane/packet_io/xdp/xdp_socket.h"

namespace ipsecgw {

// Sends the datagrams of one local endpoint as AF_XDP frames. It leaves to a socket on the same
// endpoint what needs the kernel (neighbor resolution, fragmentation, routes through other
// interfaces) and what GSO makes cheaper there.
class XdpSender final : public DatagramOutput {
 public:
  // kernel_output and drops must outlive this object.
  XdpSender(RouteNetlink netlink, const NetworkInterface& interface, const Endpoint& source,
            DatagramOutput& kernel_output, DropCounters& drops);

  // Until this call, everything goes to kernel_output. socket must outlive this object.
  void set_socket(XdpSocket& socket);

  void send_batch(std::span<const OutgoingDatagram> datagrams) override;

 private:
  struct Destination {
    SendPathSelector path_selector;
    TimePoint request_time;        // Of the latest request to the resolver.
    std::uint32_t generation = 0;  // The resolver's, at request_time.
    std::optional<EthernetNextHop> next_hop;
    std::uint16_t fragment_id = 0;  // Of the latest packet.
    bool is_request_pending = false;
  };

  // The datagrams of run have one destination, and none is larger than the first.
  void send_run(std::span<const OutgoingDatagram> run, TimePoint current_time);
  void refresh_next_hop(const IpAddress& address, Destination& destination, std::size_t packet_size,
                        TimePoint current_time);

  NextHopResolver resolver_;
  EdgeFrameWriter frame_writer_;
  DatagramOutput& kernel_output_;
  DropCounters& drops_;
  XdpSocket* socket_ = nullptr;
  bool is_gso_cheaper_;
  absl::flat_hash_map<IpAddress, Destination> destinations_;
  std::vector<OutgoingDatagram> kernel_datagrams_;
};

}  // namespace ipsecgw
