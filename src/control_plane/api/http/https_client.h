// A blocking HTTP/1.1 client over TLS that keeps its latest connection open.
#pragma once

#include <memory>

#include "control_plane/api/http/http_message.h"
#include "shared/common/bytes.h"
#include "shared/common/time.h"

namespace ipsecgw {

struct HttpsOrigin {
  std::string host;  // A DNS name or an IP address, without brackets.
  std::uint16_t port = 0;

  // Accepts "https://host:port" and "host:port". The default port is 443.
  [[nodiscard]] static Expected<HttpsOrigin> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  bool operator==(const HttpsOrigin&) const = default;
};

struct TransportError {
  std::string message;
  bool is_timeout = false;
  bool was_server_alive = false;  // It completed a handshake for this request.
};

// Not thread-safe.
class HttpsClient {
 public:
  // ca_certificate is PEM text. If it is empty, the system's trust store applies.
  // certificate and private_key are PEM text too, and identify the client unless they are empty.
  [[nodiscard]] static Expected<std::unique_ptr<HttpsClient>> create(
      std::string_view ca_certificate, std::string_view certificate = {},
      ByteSpan private_key = {});
  virtual ~HttpsClient() = default;

  // request must be idempotent: it is sent again if the server had closed the open connection.
  // connect_timeout covers a new connection's TCP and TLS handshakes, and timeout the whole call.
  [[nodiscard]] virtual Expected<HttpResponse, TransportError> send_request(
      const HttpsOrigin& origin, const HttpRequest& request, Duration timeout,
      Duration connect_timeout) = 0;
};

}  // namespace ipsecgw
