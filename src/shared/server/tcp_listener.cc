#include "shared/server/tcp_listener.h"

#include <boost/asio/post.hpp>

#include "shared/common/log.h"
#include "shared/common/time.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;

// With one connection for each pass over the busy ones, the kernel's backlog would overflow.
constexpr int accept_batch_size = 64;
constexpr Duration accept_retry_delay = 1s;

// A dual-stack socket shows an IPv4 peer as a mapped address.
Endpoint to_endpoint(const asio::ip::tcp::endpoint& peer) {
  asio::ip::address address = peer.address();
  if (address.is_v6()) {
    const asio::ip::address_v6 unscoped_address(address.to_v6().to_bytes());
    address = unscoped_address;
    if (unscoped_address.is_v4_mapped()) {
      address = asio::ip::make_address_v4(asio::ip::v4_mapped, unscoped_address);
    }
  }
  return {IpAddress::parse(address.to_string()).value_or(IpAddress()), peer.port()};
}

}  // namespace

Expected<void> TcpListener::start_listening(const Endpoint& endpoint) {
  const Tcp::endpoint tcp_endpoint(asio::ip::make_address(endpoint.address.to_string()),
                                   endpoint.port);
  try {
    acceptor_ = Tcp::acceptor(io_context_, tcp_endpoint, /*reuse_addr=*/true);
    acceptor_.non_blocking(true);
  } catch (const boost::system::system_error& exception) {
    return make_field_error(ErrorCode::unavailable, "endpoint", "cannot listen on {}: {}",
                            endpoint.to_string(), exception.code().message());
  }
  endpoint_ = {endpoint.address, acceptor_.local_endpoint().port()};
  thread_ = std::jthread([this] {
    accept_connections();
    io_context_.run();
  });
  return {};
}

void TcpListener::stop_thread() {
  io_context_.stop();
  thread_ = {};
}

void TcpListener::accept_connections() {
  const auto accept_more = [this](const auto&... /*error*/) { accept_connections(); };
  for (int count = 0; count < accept_batch_size; ++count) {
    boost::system::error_code error;
    Tcp::endpoint peer;
    Tcp::socket socket = acceptor_.accept(peer, error);
    if (error == asio::error::would_block) {
      return acceptor_.async_wait(Tcp::acceptor::wait_read, accept_more);
    }
    if (error && error != asio::error::connection_aborted) {
      log_warning("cannot accept a connection on {}: {}", endpoint_.to_string(), error.message());
      retry_timer_.expires_after(accept_retry_delay);
      return retry_timer_.async_wait(accept_more);
    }
    if (error || socket.set_option(Tcp::no_delay(true), error) ||
        socket.native_non_blocking(true, error)) {
      continue;
    }
    on_accept_(std::move(socket), to_endpoint(peer));
  }
  asio::post(io_context_, accept_more);
}

}  // namespace ipsecgw
