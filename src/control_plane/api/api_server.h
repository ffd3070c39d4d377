// The REST API of one controller. docs/api.md is the reference.
#pragma once

#include <memory>
#include <string>

#include "shared/common/address.h"
#include "shared/common/secret.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

class AdminClient;
class FieldReader;
struct ControllerContext;

struct ApiConfig {
  Endpoint endpoint;  // Port 0 selects a free port.
  SecretBytes token;
  // PEM text. A subject alternative name must match the host by which clients reach the server.
  std::string certificate;
  SecretBytes private_key;
  // Requests per second of each tenant, and of each stored operator token. See RequestRateLimiter.
  std::uint32_t tenant_request_rate = 50;
  std::uint32_t operator_request_rate = 5000;
  std::vector<Endpoint> store_endpoints;  // Those of the controller, as is store_tls.
  TlsCredentials store_tls;
};

// Reads endpoint, token_file, certificate_file and key_file, the files that they name, and the
// request rates. reader is that of the `api` object itself.
[[nodiscard]] Expected<ApiConfig> read_api_config(FieldReader& reader);

// Serves requests until it is destroyed. TLS and HTTP run on a thread of its own, and handlers on
// context.loop. Start and destroy it on the thread of that loop.
class ApiServer {
 public:
  // context and admin_client must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<ApiServer>> start(const ApiConfig& config,
                                                                  ControllerContext& context,
                                                                  AdminClient& admin_client);
  virtual ~ApiServer() = default;

  [[nodiscard]] virtual Endpoint get_endpoint() const = 0;
};

}  // namespace ipsecgw
