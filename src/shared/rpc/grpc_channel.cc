#include "shared/rpc/grpc_channel.h"

#include <grpc/grpc.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <openssl/crypto.h>

namespace ipsecgw {
namespace {

// gRPC's threads outlive main(), and may be in a TLS handshake when OpenSSL's exit handler frees
// its locks. Only the first initialization of OpenSSL can omit that handler.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

std::shared_ptr<grpc::Channel> create_tls_channel(const Endpoint& endpoint,
                                                  const TlsCredentials& tls,
                                                  const std::string& server_name,
                                                  int keepalive_interval_ms, int max_backoff_ms) {
  // This reference to the library is never released, because its shutdown delays exit by a second.
  grpc_init();
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(server_name);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, max_backoff_ms * 2 / 5);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, max_backoff_ms);
  // Despite its name, this argument is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, keepalive_timeout_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_interval_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive_timeout_ms);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return grpc::CreateCustomChannel(
      (endpoint.address.is_ipv4() ? "ipv4:" : "ipv6:") + endpoint.to_string(),
      grpc::SslCredentials({tls.ca_certificate, tls.private_key, tls.certificate}), arguments);
}

std::shared_ptr<grpc::ServerCredentials> create_server_credentials(const TlsCredentials& tls) {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = tls.ca_certificate;
  options.pem_key_cert_pairs.push_back({tls.private_key, tls.certificate});
  return grpc::SslServerCredentials(options);
}

}  // namespace ipsecgw
