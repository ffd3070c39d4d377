#pragma once

#include "shared/packet/rate_limiter.h"
#include "shared/server/connection_table.h"
#include "shared/server/tcp_listener.h"

namespace ipsecgw {

// Holds accepted connections, without TLS state, until they have sent a ClientHello and it is their
// turn. Handshakes then take a bounded share of a thread, and the address with the fewest waiting
// connections goes first. Use it only on the thread of io_context.
class HandshakeQueue {
 public:
  using Tcp = TcpListener::Tcp;

  HandshakeQueue(boost::asio::io_context& io_context, TcpListener::AcceptCallback start_handshake);

  void add_connection(Tcp::socket socket, const Endpoint& peer);

 private:
  struct Connection {
    Tcp::socket socket;
    Endpoint peer;
    boost::asio::steady_timer timer;
  };

  void handle_hello(ConnectionId id);
  void assign_connection(ConnectionTable& table, ConnectionId id);
  // Does nothing if id is absent.
  void remove_connection(ConnectionId id);
  void schedule_handshake();
  void start_next_handshake();

  TcpListener::AcceptCallback start_handshake_;
  ConnectionId last_connection_id_ = 0;
  std::map<ConnectionId, Connection> connections_;
  ConnectionTable silent_table_;
  ConnectionTable waiting_table_;
  RateLimiter handshake_limiter_;
  bool is_handshake_scheduled_ = false;
  boost::asio::steady_timer handshake_timer_;
};

}  // namespace ipsecgw
