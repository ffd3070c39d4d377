#include "control_plane/controller/tie_breaker_socket.h"

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "control_plane/membership/tie_breaker.h"

namespace ipsecgw {
namespace {

using UdpProtocol = boost::asio::ip::udp;

UdpProtocol::endpoint to_udp_endpoint(const Endpoint& endpoint) {
  return {boost::asio::ip::make_address(endpoint.address.to_string()), endpoint.port};
}

class TieBreakerSocket final : public DatagramOutput {
 public:
  TieBreakerSocket(UdpProtocol::socket socket, const Endpoint& endpoint, ControllerContext& context,
                   Duration failure_timeout)
      : socket_(std::move(socket)),
        endpoint_(endpoint),
        tie_breaker_(context, endpoint, *this, failure_timeout) {
    receive_datagram();
  }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      boost::system::error_code error;  // The recipient repeats its request.
      socket_.send_to(boost::asio::buffer(datagram.payload.data(), datagram.payload.size()),
                      to_udp_endpoint(datagram.destination), /*flags=*/0, error);
    }
  }

 private:
  void receive_datagram() {
    socket_.async_receive_from(
        boost::asio::buffer(buffer_), source_,
        scope_.bind_callback([this](const boost::system::error_code& error, std::size_t size) {
          if (!error) handle_datagram(size);
          receive_datagram();
        }));
  }

  void handle_datagram(std::size_t size) {
    const Expected<IpAddress> address = IpAddress::parse(source_.address().to_string());
    if (!address) return;  // It has an IPv6 zone.
    const ReceivedDatagram datagram{.source = {*address, source_.port()},
                                    .destination = endpoint_,
                                    .payload = MutableByteSpan(buffer_).first(size)};
    tie_breaker_.handle_datagrams({&datagram, 1});
  }

  UdpProtocol::socket socket_;
  Endpoint endpoint_;
  UdpProtocol::endpoint source_;
  Bytes buffer_ = Bytes(max_udp_payload_size);
  TieBreaker tie_breaker_;
  CallbackScope scope_;
};

}  // namespace

Expected<std::shared_ptr<void>> start_tie_breaker(AsioEventLoop& loop, ControllerContext& context,
                                                  std::span<const Endpoint> endpoints,
                                                  Duration failure_timeout) {
  for (const Endpoint& endpoint : endpoints) {
    const UdpProtocol::endpoint local = to_udp_endpoint(endpoint);
    UdpProtocol::socket socket(loop.get_io_context());
    boost::system::error_code error;
    if (local.address().is_unspecified() || socket.open(local.protocol(), error) ||
        socket.bind(local, error) || socket.non_blocking(true, error)) {
      continue;
    }
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    return std::make_shared<TieBreakerSocket>(std::move(socket), endpoint, context,
                                              failure_timeout);
  }
  return make_error(ErrorCode::unavailable,
                    "no UDP socket can be bound to the address and port of control_endpoint");
}

}  // namespace ipsecgw
