#include "shared/server/handshake_queue.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;

// Of each table. Every member connects at once to a controller that has started.
constexpr std::size_t max_connection_count = 512;
constexpr Duration wait_timeout = 10s;
constexpr int min_client_hello_size = 48;
// A handshake takes up to a millisecond.
constexpr Duration handshake_interval = 2ms;
constexpr std::int64_t handshake_burst_count = 32;

}  // namespace

HandshakeQueue::HandshakeQueue(asio::io_context& io_context,
                               TcpListener::AcceptCallback start_handshake)
    : start_handshake_(std::move(start_handshake)),
      silent_table_(max_connection_count),
      waiting_table_(max_connection_count),
      handshake_limiter_(handshake_interval, handshake_burst_count),
      handshake_timer_(io_context) {}

void HandshakeQueue::add_connection(Tcp::socket socket, const Endpoint& peer) {
  boost::system::error_code error;
  if (socket.set_option(Tcp::socket::receive_low_watermark(min_client_hello_size), error)) return;
  const ConnectionId id = ++last_connection_id_;
  asio::steady_timer timer(socket.get_executor(), wait_timeout);
  Connection& connection =
      connections_.emplace(id, Connection{std::move(socket), peer, std::move(timer)}).first->second;
  connection.timer.async_wait([this, id](const auto& /*error*/) { remove_connection(id); });
  connection.socket.async_wait(Tcp::socket::wait_read,
                               [this, id](const auto& /*error*/) { handle_hello(id); });
  assign_connection(silent_table_, id);
}

void HandshakeQueue::handle_hello(ConnectionId id) {
  if (!connections_.contains(id)) return;
  boost::system::error_code error;
  const bool has_ended = connections_.at(id).socket.available(error) < min_client_hello_size;
  if (has_ended) return remove_connection(id);
  silent_table_.remove_connection(id);
  assign_connection(waiting_table_, id);
  schedule_handshake();
}

void HandshakeQueue::assign_connection(ConnectionTable& table, ConnectionId id) {
  const auto evicted_id = table.assign_connection(id, connections_.at(id).peer.address.to_string());
  if (evicted_id) remove_connection(*evicted_id);
}

void HandshakeQueue::remove_connection(ConnectionId id) {
  silent_table_.remove_connection(id);
  waiting_table_.remove_connection(id);
  connections_.erase(id);
}

// Each pass of io_context starts at most one, so a busy thread still empties the kernel's backlog.
void HandshakeQueue::schedule_handshake() {
  if (std::exchange(is_handshake_scheduled_, true)) return;
  handshake_timer_.expires_at(handshake_limiter_.get_available_time());
  handshake_timer_.async_wait([this](const auto& /*error*/) { start_next_handshake(); });
}

void HandshakeQueue::start_next_handshake() {
  is_handshake_scheduled_ = false;
  while (const auto id = waiting_table_.find_oldest_of_smallest_client()) {
    Tcp::socket socket = std::move(connections_.at(*id).socket);
    const Endpoint peer = connections_.at(*id).peer;
    remove_connection(*id);
    boost::system::error_code error;
    socket.remote_endpoint(error);  // Fails after a reset.
    if (error || socket.set_option(Tcp::socket::receive_low_watermark(1), error)) continue;
    handshake_limiter_.charge_tokens(Clock::now());
    start_handshake_(std::move(socket), peer);
    return schedule_handshake();
  }
}

}  // namespace ipsecgw
