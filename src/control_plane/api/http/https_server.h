// An HTTP/1.1 server over TLS, with the size limits and timeouts of docs/api.md.
#pragma once

#include <functional>
#include <memory>

#include "control_plane/api/http/http_message.h"
#include "shared/common/address.h"

namespace ipsecgw {

// Runs on a thread of its own until it is destroyed.
class HttpsServer {
 public:
  using ConnectionId = std::uint64_t;
  // Called on the server's thread. The connection waits until send_response() is called for it.
  using RequestCallback = std::function<void(HttpsServer& server, ConnectionId, HttpRequest)>;

  // certificate and private_key are PEM text.
  [[nodiscard]] static Expected<std::unique_ptr<HttpsServer>> start(const Endpoint& endpoint,
                                                                    std::string_view certificate,
                                                                    ByteSpan private_key,
                                                                    RequestCallback on_request);
  virtual ~HttpsServer() = default;

  // Both are thread-safe.
  [[nodiscard]] virtual Endpoint get_endpoint() const = 0;
  virtual void send_response(ConnectionId connection_id, HttpResponse response) = 0;
};

}  // namespace ipsecgw
