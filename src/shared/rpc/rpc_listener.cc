#include "shared/rpc/rpc_listener.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <netinet/tcp.h>

#include "shared/rpc/grpc_channel.h"
#include "shared/server/connection_table.h"
#include "shared/server/handshake_queue.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Acceptor = grpc::experimental::ExternalConnectionAcceptor;

constexpr std::size_t max_pending_connection_count = 512;
constexpr Duration authentication_timeout = 10s;

class BoundedRpcListener final : public RpcListener {
 public:
  explicit BoundedRpcListener(std::unique_ptr<Acceptor> acceptor)
      : acceptor_(std::move(acceptor)) {}

  Expected<void> start_listening(const Endpoint& endpoint) override {
    return listener_.start_listening(endpoint);
  }

  void stop_listening() override { listener_.stop_thread(); }

  // peer_uri is "ipv4:ADDRESS:PORT" or "ipv6:%5BADDRESS%5D:PORT".
  void record_authenticated_peer(const std::string& peer_uri) override {
    const auto peer = Endpoint::parse(
        absl::StrReplaceAll(peer_uri.substr(peer_uri.find(':') + 1), {{"%5B", "["}, {"%5D", "]"}}));
    asio::post(io_context_, [this, peer] {
      std::erase_if(connections_, [&](const auto& entry) {
        if (entry.second.peer != peer) return false;
        table_.remove_connection(entry.first);
        return true;
      });
    });
  }

 private:
  // gRPC gets a duplicate of socket. This one remains in order to end the connection.
  struct PendingConnection {
    Tcp::socket socket;
    Endpoint peer;
    asio::steady_timer timer;
  };

  void add_connection(Tcp::socket socket, const Endpoint& peer) {
    const ConnectionId id = ++last_connection_id_;
    PendingConnection& connection =
        connections_
            .emplace(id, PendingConnection{std::move(socket), peer,
                                           asio::steady_timer(io_context_, authentication_timeout)})
            .first->second;
    connection.timer.async_wait([this, id](const auto& /*error*/) { close_connection(id); });
    if (const auto evicted_id = table_.assign_connection(id, peer.address.to_string()))
      close_connection(*evicted_id);
    const int descriptor = connection.socket.native_handle();
    setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &keepalive_timeout_ms, sizeof(int));
    Acceptor::NewConnectionParameters parameters{.fd = fcntl(descriptor, F_DUPFD_CLOEXEC, 0)};
    parameters.fd < 0 ? close_connection(id) : acceptor_->HandleNewConnection(&parameters);
  }

  // Does nothing unless the connection is pending.
  void close_connection(ConnectionId id) {
    auto entry = connections_.extract(id);
    if (entry.empty()) return;
    shutdown(entry.mapped().socket.native_handle(), SHUT_RDWR);
    table_.remove_connection(id);
  }

  std::unique_ptr<Acceptor> acceptor_;
  asio::io_context io_context_{1};
  ConnectionId last_connection_id_ = 0;
  std::map<ConnectionId, PendingConnection> connections_;
  ConnectionTable table_{max_pending_connection_count};
  HandshakeQueue handshake_queue_{io_context_,
                                  std::bind_front(&BoundedRpcListener::add_connection, this)};
  // Last, so that its thread stops first.
  TcpListener listener_{io_context_,
                        std::bind_front(&HandshakeQueue::add_connection, &handshake_queue_)};
};

}  // namespace

std::unique_ptr<RpcListener> RpcListener::create(grpc::ServerBuilder& builder,
                                                 const TlsCredentials& tls) {
  return std::make_unique<BoundedRpcListener>(builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      create_server_credentials(tls)));
}

}  // namespace ipsecgw
