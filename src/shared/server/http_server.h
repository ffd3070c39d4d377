// An HTTP/1.1 server, with the size limits and timeouts of docs/api.md.
#pragma once

#include <optional>

#include "shared/common/address.h"
#include "shared/server/http_exchange.h"

namespace ipsecgw {

// PEM text, which is read only while the server starts.
struct ServerIdentity {
  std::string_view certificate;
  ByteSpan private_key;
};

struct HttpServerOptions {
  Endpoint endpoint;
  std::optional<ServerIdentity> tls;
  std::size_t max_body_size = 0;
  // Both are called on the server's thread.
  std::function<void(const ExchangeHandle&)> handle_request;
  std::function<ServerResponse(unsigned status, std::string message)> describe_invalid_request;
};

// Runs on a thread of its own until it is destroyed.
class HttpServer {
 public:
  [[nodiscard]] static Expected<std::unique_ptr<HttpServer>> start(
      const HttpServerOptions& options);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual Endpoint get_endpoint() const = 0;
};

}  // namespace ipsecgw
