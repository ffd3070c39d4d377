#pragma once

#include "data_plane/dpdk/port_queue.h"
#include "data_plane/packet_io/direct/next_hop_table.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/frame_template.h"

namespace ipsecgw {

// Sends the datagrams of one socket on the internal network through a port, behind the frames that
// are queued there. They leave with the queue's next flush. The socket itself sends those whose
// next hop is unresolved, or that need fragments. Not thread-safe.
class PortDatagramOutput final : public DatagramOutput {
 public:
  // Every argument must outlive this object. next_hops has only routes through the internal port.
  // mtu is at most that of the port.
  PortDatagramOutput(UdpSocket& socket, NextHopTable& next_hops, PortQueue& queue, std::size_t mtu)
      : socket_(socket),
        next_hops_(next_hops),
        queue_(queue),
        mtu_(static_cast<std::uint16_t>(mtu)) {}

  void send_batch(std::span<const OutgoingDatagram> datagrams) override;

  // Returns a template that carries nothing unless the next hop is resolved. Make it again
  // after each update of next_hops, and every few seconds, which keeps the next hop resolved.
  [[nodiscard]] FrameTemplate make_template(const Endpoint& destination);

 private:
  UdpSocket& socket_;
  NextHopTable& next_hops_;
  PortQueue& queue_;
  const std::uint16_t mtu_;
};

}  // namespace ipsecgw
