#include "data_plane/packet_io/udp_socket.h"

#include <absl/functional/function_ref.h>
#include <linux/filter.h>
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>
#include <netinet/udp.h>

#include "data_plane/packet_io/udp_receiver.h"
#include "data_plane/packet_io/udp_sender.h"
#include "shared/common/file_descriptor.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

Expected<void> set_option(int descriptor, int level, int option, std::string_view option_name,
                          int value = 1) {
  if (setsockopt(descriptor, level, option, &value, sizeof(value)) != 0) {
    return make_system_error(fmt::format("set socket option {}={}", option_name, value));
  }
  return {};
}

Expected<void> set_buffer_sizes(int descriptor, int size) {
  // The forcing options exceed the system's limits, and fail without CAP_NET_ADMIN.
  if (set_option(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, "SO_RCVBUFFORCE", size)) {
    return set_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, "SO_SNDBUFFORCE", size);
  }
  RETURN_IF_ERROR(set_option(descriptor, SOL_SOCKET, SO_RCVBUF, "SO_RCVBUF", size));
  return set_option(descriptor, SOL_SOCKET, SO_SNDBUF, "SO_SNDBUF", size);
}

Expected<void> configure_socket(int descriptor, const UdpSocketOptions& options) {
  RETURN_IF_ERROR(set_buffer_sizes(descriptor, static_cast<int>(options.kernel_buffer_size)));
  RETURN_IF_ERROR(
      set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, "SO_REUSEPORT", options.is_port_shared));
  RETURN_IF_ERROR(set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, "SO_TIMESTAMPNS",
                             options.has_receive_timestamps));
  if (options.is_transparent) {
    RETURN_IF_ERROR(
        options.local_endpoint.address.is_ipv4()
            ? set_option(descriptor, IPPROTO_IP, IP_TRANSPARENT, "IP_TRANSPARENT")
            : set_option(descriptor, IPPROTO_IPV6, IPV6_TRANSPARENT, "IPV6_TRANSPARENT"));
  }
  const std::string& device_name = options.device_name;
  if (!device_name.empty() &&
      setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, device_name.data(),
                 static_cast<socklen_t>(device_name.size())) != 0) {
    return make_system_error(fmt::format("bind to device '{}'", device_name));
  }

  const IpAddress& address = options.local_endpoint.address;
  if (options.accepts_zero_checksum && !address.is_ipv4()) {
    RETURN_IF_ERROR(set_option(descriptor, SOL_UDP, UDP_NO_CHECK6_RX, "UDP_NO_CHECK6_RX"));
  }
  if (options.ignores_path_mtu) {
    RETURN_IF_ERROR(address.is_ipv4() ? set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER,
                                                   "IP_MTU_DISCOVER", IP_PMTUDISC_PROBE)
                                      : set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER,
                                                   "IPV6_MTU_DISCOVER", IPV6_PMTUDISC_PROBE));
  }
  if (options.reads_ds_field) {
    RETURN_IF_ERROR(address.is_ipv4()
                        ? set_option(descriptor, IPPROTO_IP, IP_RECVTOS, "IP_RECVTOS")
                        : set_option(descriptor, IPPROTO_IPV6, IPV6_RECVTCLASS, "IPV6_RECVTCLASS"));
  }
  if (!is_unspecified(address)) return {};
  if (address.is_ipv4()) {
    return set_option(descriptor, IPPROTO_IP, IP_PKTINFO, "IP_PKTINFO");
  }
  RETURN_IF_ERROR(set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, "IPV6_V6ONLY"));
  return set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, "IPV6_RECVPKTINFO");
}

// The caller reads nothing from the result.
Expected<FileDescriptor> open_temporary_socket(const UdpSocketOptions& options, bool is_raw) {
  const SocketAddress address = SocketAddress::from_endpoint(options.local_endpoint);
  FileDescriptor descriptor(socket(address.generic.sa_family,
                                   (is_raw ? SOCK_RAW : SOCK_DGRAM) | SOCK_NONBLOCK | SOCK_CLOEXEC,
                                   is_raw ? ip_protocol_esp : 0));
  if (!descriptor.is_open()) return make_system_error("open a temporary socket");
  RETURN_IF_ERROR(configure_socket(descriptor.get_value(), options));
  if (bind(descriptor.get_value(), &address.generic, address.get_size()) != 0) {
    return make_system_error(fmt::format("bind to {}", options.local_endpoint.to_string()));
  }
  return descriptor;
}

// Opens a socket that sends as the one at local_endpoint does, given its address with each
// datagram. A UDP socket on that address would join the port's SO_REUSEPORT group, and take a share
// of its input.
Expected<FileDescriptor> open_overflow_socket(const Endpoint& local_endpoint,
                                              UdpSocketOptions options) {
  const bool is_raw = local_endpoint.port == raw_esp_port;
  options.local_endpoint = local_endpoint;
  if (!is_raw) options.local_endpoint.address = local_endpoint.address.fill_host_bits(0, false);
  return open_temporary_socket(options, is_raw);
}

class KernelUdpSocket : public UdpSocket {
 public:
  KernelUdpSocket(FileDescriptor descriptor, const Endpoint& local_endpoint,
                  const UdpSocketOptions& options, DropCounters& drops)
      : descriptor_(std::move(descriptor)),
        local_endpoint_(local_endpoint),
        options_(options),
        drops_(drops),
        receiver_(descriptor_.get_value(), local_endpoint, options, drops),
        sender_(descriptor_.get_value(), options.uses_gso, options.ignores_path_mtu, drops) {}

  int get_descriptor() const override { return descriptor_.get_value(); }
  const Endpoint& get_local_endpoint() const override { return local_endpoint_; }
  ReceivedBatch receive_batch() override { return receiver_.receive_batch(); }
  double get_queue_occupancy() const override { return receiver_.get_queue_occupancy(); }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    datagrams = datagrams.subspan(sender_.send_batch(datagrams));
    if (datagrams.empty()) return;
    drops_.count_drop(DropReason::send_buffer_full, datagrams.size() - send_overflow(datagrams));
  }

 private:
  // Returns the number of datagrams that it has handled.
  std::size_t send_overflow(std::span<const OutgoingDatagram> datagrams) {
    const bool is_shared = options_.is_port_shared || local_endpoint_.port == raw_esp_port;
    if (!is_shared || is_unspecified(local_endpoint_.address)) return 0;
    std::vector<OutgoingDatagram> copies(datagrams.begin(), datagrams.end());
    for (OutgoingDatagram& datagram : copies) datagram.source_address = local_endpoint_.address;
    std::span<const OutgoingDatagram> remainder(copies);
    while (!remainder.empty()) {
      const Expected<FileDescriptor> socket = open_overflow_socket(local_endpoint_, options_);
      const std::size_t sent_count =
          socket ? sender_.send_batch_from(socket->get_value(), remainder) : 0;
      if (sent_count == 0) break;
      remainder = remainder.subspan(sent_count);
    }
    return copies.size() - remainder.size();
  }

  FileDescriptor descriptor_;
  Endpoint local_endpoint_;
  UdpSocketOptions options_;
  DropCounters& drops_;
  UdpReceiver receiver_;
  UdpSender sender_;
};

// A raw IPv4 socket returns each packet with its IP header, which the kernel has validated.
class RawIpv4Socket final : public KernelUdpSocket {
 public:
  using KernelUdpSocket::KernelUdpSocket;

  ReceivedBatch receive_batch() override {
    const ReceivedBatch batch = KernelUdpSocket::receive_batch();
    datagrams_.assign(batch.datagrams.begin(), batch.datagrams.end());
    for (ReceivedDatagram& datagram : datagrams_) {
      datagram.payload = datagram.payload.subspan((datagram.payload[0] & 0x0fU) * 4);
    }
    return {datagrams_, batch.is_full, batch.read_time};
  }

 private:
  std::vector<ReceivedDatagram> datagrams_;
};

Expected<void> discard_input(int descriptor) {
  sock_filter instruction{.code = BPF_RET, .k = 0};
  const sock_fprog program{.len = 1, .filter = &instruction};
  if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0) {
    return make_system_error("set socket option SO_ATTACH_FILTER");
  }
  return {};
}

Expected<void> filter_icmp(int descriptor, int type) {
  constexpr int icmp_filter_option = 1;  // <linux/icmp.h> conflicts with the C library's headers.
  return set_option(descriptor, SOL_RAW, icmp_filter_option, "ICMP_FILTER", ~(1 << type));
}

Expected<void> filter_icmpv6(int descriptor, unsigned type) {
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(type, &filter);
  if (setsockopt(descriptor, IPPROTO_ICMPV6, ICMP6_FILTER, &filter, sizeof(filter)) != 0) {
    return make_system_error("set socket option ICMP6_FILTER");
  }
  return {};
}

Expected<std::unique_ptr<UdpSocket>> open_raw_socket(
    UdpSocketOptions options, std::uint8_t protocol, DropCounters& drops,
    absl::FunctionRef<Expected<void>(int descriptor)> filter_input) {
  const Endpoint local_endpoint{options.local_endpoint.address, raw_esp_port};
  options.is_port_shared = false;
  options.uses_gso = false;
  const SocketAddress address = SocketAddress::from_endpoint(local_endpoint);
  FileDescriptor descriptor(
      socket(address.generic.sa_family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (!descriptor.is_open()) {
    return make_system_error(protocol == ip_protocol_esp ? "open a raw ESP socket"
                                                         : "open a raw ICMP socket");
  }
  RETURN_IF_ERROR(filter_input(descriptor.get_value()));
  RETURN_IF_ERROR(configure_socket(descriptor.get_value(), options));
  if (bind(descriptor.get_value(), &address.generic, address.get_size()) != 0) {
    return make_system_error(fmt::format("bind to ESP on {}", local_endpoint.address.to_string()));
  }
  if (local_endpoint.address.is_ipv4()) {
    return std::make_unique<RawIpv4Socket>(std::move(descriptor), local_endpoint, options, drops);
  }
  return std::make_unique<KernelUdpSocket>(std::move(descriptor), local_endpoint, options, drops);
}

Expected<std::unique_ptr<UdpSocket>> open_icmp_socket(UdpSocketOptions options, int ipv4_type,
                                                      unsigned ipv6_type, DropCounters& drops) {
  const bool is_ipv4 = options.local_endpoint.address.is_ipv4();
  return open_raw_socket(std::move(options), is_ipv4 ? ip_protocol_icmp : ip_protocol_icmpv6, drops,
                         [&](int descriptor) {
                           return is_ipv4 ? filter_icmp(descriptor, ipv4_type)
                                          : filter_icmpv6(descriptor, ipv6_type);
                         });
}

}  // namespace

Expected<std::unique_ptr<UdpSocket>> UdpSocket::open(const UdpSocketOptions& options,
                                                     DropCounters& drops) {
  SocketAddress address = SocketAddress::from_endpoint(options.local_endpoint);
  FileDescriptor descriptor(
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_system_error("open a UDP socket");
  RETURN_IF_ERROR(configure_socket(descriptor.get_value(), options));
  RETURN_IF_ERROR(
      set_option(descriptor.get_value(), SOL_UDP, UDP_GRO, "UDP_GRO", options.uses_gro));
  socklen_t address_size = address.get_size();
  if (bind(descriptor.get_value(), &address.generic, address_size) != 0 ||
      getsockname(descriptor.get_value(), &address.generic, &address_size) != 0) {
    return make_system_error(fmt::format("bind to UDP {}", options.local_endpoint.to_string()));
  }
  return std::make_unique<KernelUdpSocket>(std::move(descriptor), address.to_endpoint(), options,
                                           drops);
}

Expected<std::unique_ptr<UdpSocket>> UdpSocket::open_raw_esp(UdpSocketOptions options,
                                                             bool is_send_only,
                                                             DropCounters& drops) {
  return open_raw_socket(std::move(options), ip_protocol_esp, drops,
                         [is_send_only](int descriptor) {
                           return is_send_only ? discard_input(descriptor) : Expected<void>();
                         });
}

Expected<std::unique_ptr<UdpSocket>> UdpSocket::open_too_big_receiver(UdpSocketOptions options,
                                                                      DropCounters& drops) {
  return open_icmp_socket(std::move(options), ICMP_DEST_UNREACH, ICMP6_PACKET_TOO_BIG, drops);
}

Expected<std::unique_ptr<UdpSocket>> UdpSocket::open_icmp_echo(UdpSocketOptions options,
                                                               DropCounters& drops) {
  return open_icmp_socket(std::move(options), ICMP_ECHOREPLY, ICMP6_ECHO_REPLY, drops);
}

}  // namespace ipsecgw
