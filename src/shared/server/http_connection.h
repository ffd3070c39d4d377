// One client connection of an HttpServer.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

#include "shared/server/http_server.h"

namespace ipsecgw {

// Hold it until on_close. Use it only on the thread that runs its socket.
class HttpConnection {
 public:
  struct Callbacks {
    std::function<void()> on_anonymous_request;
    std::function<void(const std::string& client)> on_authenticated_request;
    std::function<void()> on_close;  // The last call.
  };

  [[nodiscard]] static Expected<boost::asio::ssl::context> create_tls_context(
      const ServerIdentity& identity);

  // tls_context is null for plain HTTP. It and options must outlive the connection's handlers.
  [[nodiscard]] static std::shared_ptr<HttpConnection> start(boost::asio::ip::tcp::socket socket,
                                                             boost::asio::ssl::context* tls_context,
                                                             const HttpServerOptions& options,
                                                             Callbacks callbacks);
  virtual ~HttpConnection() = default;

  virtual void close_connection() = 0;
};

}  // namespace ipsecgw
