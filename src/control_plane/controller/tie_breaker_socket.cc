#include "control_plane/controller/tie_breaker_socket.h"

#include <fcntl.h>
#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <thread>

#include "control_plane/membership/tie_breaker.h"
#include "shared/common/asio_event_loop.h"

namespace ipsecgw {
namespace {

using UdpProtocol = boost::asio::ip::udp;

// One acknowledgement answers all of a worker's updates in a batch.
constexpr std::size_t max_tie_breaker_batch_size = 64;
// A burst of updates from every worker of a failure domain. The kernel may grant less.
constexpr int tie_breaker_buffer_size = 4 << 20;

UdpProtocol::endpoint to_udp_endpoint(const Endpoint& endpoint) {
  const ByteSpan bytes = endpoint.address.get_bytes();
  if (bytes.size() == IpAddress::ipv4_size) {
    return {boost::asio::ip::address_v4(read_big_endian<std::uint32_t>(bytes.data())),
            endpoint.port};
  }
  boost::asio::ip::address_v6::bytes_type address{};
  std::ranges::copy(bytes, address.begin());
  return {boost::asio::ip::address_v6(address), endpoint.port};
}

Endpoint from_udp_endpoint(const UdpProtocol::endpoint& endpoint) {
  const boost::asio::ip::address address = endpoint.address();
  return {address.is_v4() ? IpAddress::read_ipv4(address.to_v4().to_bytes().data())
                          : IpAddress::read_ipv6(address.to_v6().to_bytes().data()),
          endpoint.port()};
}

class TieBreakerThread final : public DatagramOutput {
 public:
  TieBreakerThread() = default;
  TieBreakerThread(const TieBreakerThread&) = delete;
  TieBreakerThread& operator=(const TieBreakerThread&) = delete;
  ~TieBreakerThread() override {
    loop_.stop();
    if (thread_.joinable()) thread_.join();
  }

  [[nodiscard]] bool bind_socket(const Endpoint& endpoint) {
    const UdpProtocol::endpoint local = to_udp_endpoint(endpoint);
    boost::system::error_code error;
    if (local.address().is_unspecified() || socket_.open(local.protocol(), error) ||
        socket_.bind(local, error) || socket_.non_blocking(true, error) ||
        socket_.set_option(UdpProtocol::socket::receive_buffer_size(tie_breaker_buffer_size),
                           error)) {
      return false;
    }
    fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
    endpoint_ = from_udp_endpoint(socket_.local_endpoint(error));
    return !error;
  }

  void start_thread(ControllerContext& context, Duration failure_timeout) {
    host_.emplace(loop_, context.transport.get_local_member().incarnation, *this, context.random,
                  failure_timeout);
    tie_breaker_.emplace(context, endpoint_, *host_, failure_timeout);
    wait_for_datagrams();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "tie-breaker");
      loop_.run();
    });
  }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      boost::system::error_code error;  // The recipient repeats its request.
      socket_.send_to(boost::asio::buffer(datagram.payload.data(), datagram.payload.size()),
                      to_udp_endpoint(datagram.destination), /*flags=*/0, error);
    }
  }

 private:
  void wait_for_datagrams() {
    socket_.async_receive_from(boost::asio::buffer(buffer_), source_,
                               [this](const boost::system::error_code& error, std::size_t size) {
                                 if (!error) receive_batch(size);
                                 wait_for_datagrams();
                               });
  }

  // buffer_ starts with a datagram of size bytes from source_.
  void receive_batch(std::size_t size) {
    batch_.clear();
    MutableByteSpan free_space = buffer_;
    for (boost::system::error_code error; !error;) {
      batch_.push_back({.source = from_udp_endpoint(source_),
                        .destination = endpoint_,
                        .payload = free_space.first(size)});
      free_space = free_space.subspan(size);
      if (batch_.size() == max_tie_breaker_batch_size || free_space.size() < max_udp_payload_size)
        break;
      size = socket_.receive_from(boost::asio::buffer(free_space.data(), free_space.size()),
                                  source_, /*flags=*/0, error);
    }
    host_->handle_datagrams(batch_);
  }

  AsioEventLoop loop_;
  UdpProtocol::socket socket_{loop_.get_io_context()};
  Endpoint endpoint_;
  UdpProtocol::endpoint source_;
  Bytes buffer_ = Bytes(2 * max_udp_payload_size);
  std::vector<ReceivedDatagram> batch_;
  std::optional<TieBreakerHost> host_;
  std::optional<TieBreaker> tie_breaker_;  // It runs on the controller's loop.
  std::thread thread_;
};

}  // namespace

Expected<std::shared_ptr<void>> start_tie_breaker(ControllerContext& context,
                                                  std::span<const Endpoint> endpoints,
                                                  Duration failure_timeout) {
  for (const Endpoint& endpoint : endpoints) {
    const auto thread = std::make_shared<TieBreakerThread>();
    if (!thread->bind_socket(endpoint)) continue;
    thread->start_thread(context, failure_timeout);
    return thread;
  }
  return make_error(ErrorCode::unavailable,
                    "no UDP socket can be bound to the address and port of control_endpoint");
}

}  // namespace ipsecgw
