#pragma once

#include "data_plane/frontend/backlog_clock.h"
#include "data_plane/packet_io/xdp/xdp_socket.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// Turns the frames of one AF_XDP socket into datagrams. In each batch, those for vxlan_endpoint
// come last, and the order is otherwise that of arrival.
class XdpReceiver final : public DatagramInput {
 public:
  // socket and drops must outlive this object.
  XdpReceiver(XdpSocket& socket, const Endpoint& vxlan_endpoint, DropCounters& drops)
      : socket_(socket), vxlan_endpoint_(vxlan_endpoint), drops_(drops) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }
  [[nodiscard]] ReceivedBatch receive_batch() override;

  // Counts the frames that the kernel has dropped since the last call as receive_buffer_full.
  void count_kernel_drops();

 private:
  XdpSocket& socket_;
  Endpoint vxlan_endpoint_;
  DropCounters& drops_;
  std::uint64_t kernel_drop_count_ = 0;
  BacklogClock backlog_clock_;
  std::vector<ReceivedDatagram> datagrams_;
  std::vector<ReceivedDatagram> vxlan_datagrams_;
};

}  // namespace ipsecgw
