#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <vector>

#include "data_plane/packet_io/udp_socket.h"
#include "load/polling_transport.h"

namespace ipsecgw::load {
namespace {

// UdpSocket learns of a receive drop only with a later datagram, and there may be none.
std::uint32_t read_receive_drop_count(const UdpSocket& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  const int status =
      getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  IPSECGW_CHECK(status == 0, "SO_MEMINFO failed with errno={}", errno);
  return values[SK_MEMINFO_DROPS];
}

class SocketTransport final : public PollingTransport {
 public:
  explicit SocketTransport(std::string device_name) : device_name_(std::move(device_name)) {}

  Expected<Port> open_port(PortKind kind, bool uses_gso) override {
    // It holds what one worker forwards of a flood while a thread stalls for 100 ms.
    constexpr std::size_t buffer_size = std::size_t{128} << 20U;
    const UdpSocketOptions options{.kernel_buffer_size = buffer_size,
                                   .device_name = device_name_,
                                   .uses_gso = uses_gso,
                                   .has_receive_timestamps = true};
    ASSIGN_OR_RETURN(std::unique_ptr<UdpSocket> socket, UdpSocket::open(options, drops_));
    const Port port{socket->get_local_endpoint().port, socket.get()};
    add_input(kind, *socket);
    sockets_.push_back(std::move(socket));
    return port;
  }

  std::uint64_t count_dropped_packets() override {
    std::uint64_t count =
        drops_.get_total_count() - drops_.get_count(DropReason::receive_buffer_full);
    for (const auto& socket : sockets_) count += read_receive_drop_count(*socket);
    return count;
  }

 private:
  const std::string device_name_;
  DropCounters drops_;
  std::vector<std::unique_ptr<UdpSocket>> sockets_;
};

}  // namespace

Expected<std::unique_ptr<HostTransport>> create_socket_transport(bool is_loopback_only) {
  return std::make_unique<SocketTransport>(is_loopback_only ? "lo" : "");
}

}  // namespace ipsecgw::load
