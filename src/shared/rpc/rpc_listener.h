#pragma once

#include <grpcpp/server_builder.h>

#include "shared/rpc/member_config.h"

namespace ipsecgw {

// Accepts the mutual TLS connections of a gRPC server. gRPC's own listener limits neither the
// number of unauthenticated connections nor the time that their handshakes take from its streams.
class RpcListener {
 public:
  [[nodiscard]] static std::unique_ptr<RpcListener> create(grpc::ServerBuilder& builder,
                                                           const TlsCredentials& tls);
  virtual ~RpcListener() = default;

  // Call both while the server runs.
  [[nodiscard]] virtual Expected<void> start_listening(const Endpoint& endpoint) = 0;
  virtual void stop_listening() = 0;

  // Takes ServerContext::peer() of each call. A connection that starts none is closed. Thread-safe.
  virtual void record_authenticated_peer(const std::string& peer_uri) = 0;
};

}  // namespace ipsecgw
