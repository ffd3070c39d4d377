#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <thread>

#include "shared/common/address.h"

namespace ipsecgw {

// Accepts connections, and runs io_context on a thread of its own until it is destroyed.
class TcpListener {
 public:
  using Tcp = boost::asio::ip::tcp;
  // socket is non-blocking and has TCP_NODELAY.
  using AcceptCallback = std::function<void(Tcp::socket socket, const Endpoint& peer)>;

  TcpListener(boost::asio::io_context& io_context, AcceptCallback on_accept)
      : io_context_(io_context), on_accept_(std::move(on_accept)) {}
  ~TcpListener() { stop_thread(); }

  // Port 0 selects a free port.
  [[nodiscard]] Expected<void> start_listening(const Endpoint& endpoint);
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  // No handler of io_context runs after it returns.
  void stop_thread();

 private:
  void accept_connections();

  boost::asio::io_context& io_context_;
  AcceptCallback on_accept_;
  Tcp::acceptor acceptor_{io_context_};
  boost::asio::steady_timer retry_timer_{io_context_};
  Endpoint endpoint_;
  std::jthread thread_;
};

}  // namespace ipsecgw
