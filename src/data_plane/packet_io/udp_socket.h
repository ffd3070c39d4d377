// A non-blocking UDP socket that moves a batch of datagrams per system call.
#pragma once

#include <memory>
#include <string>

#include "shared/common/error.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// The kernel doubles it, so that it holds 100 ms at 10 Gbit/s.
inline constexpr std::size_t link_kernel_buffer_size = std::size_t{64} << 20U;

struct UdpSocketOptions {
  // Port 0 selects a free port. On the wildcard address (0.0.0.0 or ::) the socket reports each
  // datagram's real destination and honors OutgoingDatagram::source_address.
  Endpoint local_endpoint;
  // SO_REUSEPORT: the kernel divides the senders between all sockets on local_endpoint.
  bool is_port_shared = false;
  // IP_TRANSPARENT: binds to and sends from an address that this machine need not hold. It needs
  // CAP_NET_RAW or CAP_NET_ADMIN.
  bool is_transparent = false;
  // In each direction. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit it.
  std::size_t kernel_buffer_size = std::size_t{16} << 20U;
  // Messages per receive_batch(). With GRO, one message holds up to 128 datagrams.
  std::size_t receive_message_count = 128;
  std::string device_name;  // If not empty, the socket uses only this network interface.
  bool uses_gso = true;     // The load generator turns it off to send as separate hosts would.
  // Where a kernel tunnel device on this machine sends to the socket, GRO splits an inner UDP
  // aggregate at offsets that the inner sender chooses. Such a socket must turn it off.
  bool uses_gro = true;
  bool has_receive_timestamps = false;     // Costs a clock read per packet on the whole machine.
  bool accepts_steered_datagrams = false;  // See split_aggregate().
  bool reads_ds_field = false;
  bool accepts_zero_checksum = false;  // With IPv6. IPv4 always does.
  // Sends every datagram whole and with DF, whatever a route or an ICMP error says. One above the
  // MTU of its interface is dropped.
  bool ignores_path_mtu = false;
};

// Consecutive datagrams with the same addresses and size (the last may be shorter) are sent as one
// GSO message, and GRO messages are split, so callers see only single datagrams. Not thread-safe.
//
// A datagram occupies the send buffer while the kernel resolves its next hop, for 3 s if that is
// dead. A raw socket, and one with a shared port on a specific address, therefore send through a
// temporary socket while that buffer is full. The kernel still bounds each neighbor's queue.
class UdpSocket : public DatagramInput, public DatagramOutput {
 public:
  // drops must outlive the result and belong to the thread that uses it. It counts
  // send_buffer_full, send_failed and receive_buffer_full. The last is updated by each batch
  // that is not empty, and counts a GRO message as one.
  [[nodiscard]] static Expected<std::unique_ptr<UdpSocket>> open(const UdpSocketOptions& options,
                                                                 DropCounters& drops);

  // Opens a socket for IP protocol 50, whose payloads are ESP packets and whose endpoints all have
  // raw_esp_port. It needs CAP_NET_RAW. Every such socket gets a copy of each packet for its
  // address, unless is_send_only is set.
  [[nodiscard]] static Expected<std::unique_ptr<UdpSocket>> open_raw_esp(UdpSocketOptions options,
                                                                         bool is_send_only,
                                                                         DropCounters& drops);

  // Opens a socket whose payloads are copies of the ICMP or ICMPv6 messages of the type that has
  // "packet too big". It needs CAP_NET_RAW.
  [[nodiscard]] static Expected<std::unique_ptr<UdpSocket>> open_too_big_receiver(
      UdpSocketOptions options, DropCounters& drops);

  // Opens a socket that sends ICMP or ICMPv6 messages, and receives copies of echo replies. It
  // needs CAP_NET_RAW.
  [[nodiscard]] static Expected<std::unique_ptr<UdpSocket>> open_icmp_echo(UdpSocketOptions options,
                                                                           DropCounters& drops);

  // Has the port that the kernel selected.
  [[nodiscard]] virtual const Endpoint& get_local_endpoint() const = 0;

  // Returns the share of the receive buffer that the latest receive_batch() left occupied.
  [[nodiscard]] virtual double get_queue_occupancy() const = 0;
};

}  // namespace ipsecgw
