#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/server_credentials.h>

#include <memory>
#include <string>

#include "shared/rpc/member_config.h"

namespace ipsecgw {

// The longest interval between two attempts to connect.
inline constexpr int default_max_backoff_ms = 250;

// A connection is closed when data or a keepalive ping stays unacknowledged for this long. After a
// partition, a new connection then works at once, without waiting for TCP's retransmission backoff.
inline constexpr int keepalive_timeout_ms = 3000;

// Returns a mutual TLS channel that reconnects promptly. The server's certificate must have the
// DNS name server_name.
[[nodiscard]] std::shared_ptr<grpc::Channel> create_tls_channel(
    const Endpoint& endpoint, const TlsCredentials& tls, const std::string& server_name,
    int keepalive_interval_ms, int max_backoff_ms = default_max_backoff_ms);

// The server accepts only clients that have a certificate of the CA.
[[nodiscard]] std::shared_ptr<grpc::ServerCredentials> create_server_credentials(
    const TlsCredentials& tls);

}  // namespace ipsecgw
