#include "shared/server/http_server.h"

#include "shared/server/connection_table.h"
#include "shared/server/handshake_queue.h"
#include "shared/server/http_connection.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

constexpr std::size_t max_anonymous_connection_count = 512;
constexpr std::size_t max_authenticated_connection_count = 1024;

class BoundedHttpServer final : public HttpServer {
 public:
  explicit BoundedHttpServer(HttpServerOptions options) : options_(std::move(options)) {}

  Expected<void> start_listening() {
    if (options_.tls) {
      ASSIGN_OR_RETURN(tls_context_, HttpConnection::create_tls_context(*options_.tls));
    }
    return listener_.start_listening(options_.endpoint);
  }

  [[nodiscard]] Endpoint get_endpoint() const override { return listener_.get_endpoint(); }

 private:
  void accept_connection(Tcp::socket socket, const Endpoint& peer) {
    if (tls_context_) return handshake_queue_.add_connection(std::move(socket), peer);
    add_connection(std::move(socket), peer);
  }

  // An address's connections without a request count as a client of their own, so that they cannot
  // displace all others from that address.
  void add_connection(Tcp::socket socket, const Endpoint& peer) {
    const ConnectionId id = ++last_connection_id_;
    const std::string address = peer.address.to_string();
    const auto record_request = [this, id, address] {
      assign_connection(anonymous_table_, id, address);
    };
    const auto record_client = [this, id](const std::string& client) {
      anonymous_table_.remove_connection(id);
      assign_connection(authenticated_table_, id, client);
    };
    const auto remove_connection = [this, id] {
      anonymous_table_.remove_connection(id);
      authenticated_table_.remove_connection(id);
      connections_.erase(id);
    };
    connections_[id] =
        HttpConnection::start(std::move(socket), tls_context_ ? &*tls_context_ : nullptr, options_,
                              {record_request, record_client, remove_connection});
    assign_connection(anonymous_table_, id, address + " without request");
  }

  void assign_connection(ConnectionTable& table, ConnectionId id, const std::string& client) {
    if (const auto evicted_id = table.assign_connection(id, client)) {
      connections_.at(*evicted_id)->close_connection();
    }
  }

  HttpServerOptions options_;
  std::optional<asio::ssl::context> tls_context_;
  asio::io_context io_context_{1};
  ConnectionId last_connection_id_ = 0;
  std::map<ConnectionId, std::shared_ptr<HttpConnection>> connections_;
  ConnectionTable anonymous_table_{max_anonymous_connection_count};
  ConnectionTable authenticated_table_{max_authenticated_connection_count};
  HandshakeQueue handshake_queue_{io_context_,
                                  std::bind_front(&BoundedHttpServer::add_connection, this)};
  // Last, so that its thread stops first.
  TcpListener listener_{io_context_, std::bind_front(&BoundedHttpServer::accept_connection, this)};
};

}  // namespace

Expected<std::unique_ptr<HttpServer>> HttpServer::start(const HttpServerOptions& options) {
  auto server = std::make_unique<BoundedHttpServer>(options);
  RETURN_IF_ERROR(server->start_listening());
  return server;
}

}  // namespace ipsecgw
