// A blocking client of the REST API (docs/api.md).
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/time.h"

namespace ipsecgw {

struct ApiClientConfig {
  // Each controller as "https://host:port" or "host:port". The first is tried first. Its
  // certificate must have host as a subject alternative name (an IP address or a DNS name).
  std::vector<std::string> endpoints;
  std::string token;
  std::string ca_certificate;  // PEM text. If empty, the system's trust store applies.
  // Time after which the client tries the next controller. It doubles in each round.
  Duration attempt_timeout = 2s;
  // Applies in the first round. The kernel accepts connections for a hung controller too.
  Duration first_connect_timeout = 250ms;
  // Called if a read has only a stale response. An error fails the read. Null accepts the response.
  std::function<Expected<void>()> check_stale_response;
};

// Keeps one connection open, to the controller that answered last. If that one fails, times out,
// returns 401 or 503, or has only stale data, the request goes to the next, for up to three rounds.
// A change gets further rounds, for 5 minutes, while a live controller keeps it waiting.
// Every attempt of a change has the same idempotency key, so the change is applied at most once.
// After 429 it waits for as long as the server asks, and after 202 it repeats the request, up to a
// minute in total.
//
// An error has the code, field and detail of the server's problem document, or
// ErrorCode::unavailable if no controller answered, which is immediate if all refuse connections.
// Not thread-safe: use one client per thread.
class ApiClient {
 public:
  // Validates config, and does not connect yet.
  [[nodiscard]] static Expected<std::unique_ptr<ApiClient>> create(const ApiClientConfig& config);
  virtual ~ApiClient() = default;

  // path starts with "/v1/" and may have a query. Pass users' text through encode_url_component().
  [[nodiscard]] virtual Expected<nlohmann::json> get_resource(std::string_view path) = 0;
  // Returns one array with the items of every page.
  [[nodiscard]] virtual Expected<nlohmann::json> list_resources(std::string_view path) = 0;
  [[nodiscard]] virtual Expected<nlohmann::json> list_first_resources(std::string_view path,
                                                                      std::size_t max_count) = 0;
  [[nodiscard]] virtual Expected<nlohmann::json> post_resource(std::string_view path,
                                                               const nlohmann::json& body) = 0;
  [[nodiscard]] virtual Expected<nlohmann::json> patch_resource(std::string_view path,
                                                                const nlohmann::json& body) = 0;
  [[nodiscard]] virtual Expected<void> delete_resource(std::string_view path) = 0;
};

// Percent-encodes text as one path segment or query value.
[[nodiscard]] std::string encode_url_component(std::string_view text);

}  // namespace ipsecgw
