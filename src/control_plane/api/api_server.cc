#include "control_plane/api/api_server.h"

#include <absl/strings/ascii.h>

#include "control_plane/api/api_service.h"
#include "control_plane/api/http/server_messages.h"
#include "control_plane/api/rate_limiter.h"
#include "control_plane/api/store_space_monitor.h"
#include "control_plane/dashboard/static_files.h"
#include "shared/common/file.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/pem.h"
#include "shared/server/http_server.h"

namespace ipsecgw {
namespace {

// Shared with requests, which the event loop may hold beyond the server's end.
using LimiterHandle = std::shared_ptr<RequestRateLimiter>;

constexpr std::size_t min_token_size = 16;
// Requests in progress, of one tenant and of one stored operator token.
constexpr std::size_t max_concurrent_tenant_count = 16;
constexpr std::size_t max_concurrent_operator_count = 256;

Expected<SecretBytes> read_token_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(SecretBytes token, read_secret_file(path));
  if (token.size() < min_token_size ||
      !std::all_of(token.begin(), token.end(), absl::ascii_isgraph)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected at least {} printable ASCII characters without spaces",
                      min_token_size);
  }
  return token;
}

Expected<std::string> read_token_digest(std::string_view authorization) {
  constexpr std::string_view scheme = "Bearer ";
  if (!equals_ignoring_case(authorization.substr(0, scheme.size()), scheme)) {
    return make_error(ErrorCode::unauthenticated,
                      "the request lacks the header 'Authorization: Bearer TOKEN'");
  }
  return compute_token_digest(trim_whitespace(authorization.substr(scheme.size())));
}

HttpResponse make_rate_limit_response(const RequestRateLimiter& limiter, Duration delay) {
  const auto seconds = static_cast<unsigned>(std::chrono::ceil<std::chrono::seconds>(delay) / 1s);
  HttpResponse response = make_error_response(
      {ErrorCode::rate_limited, "",
       fmt::format("the limits are {}; retry after {} s", limiter.describe_limits(), seconds)});
  response.retry_after_seconds = seconds;
  return response;
}

void send_response(HttpExchange& exchange, HttpResponse response) {
  exchange.send_response(to_server_response(std::move(response)));
}

ServerResponse describe_invalid_request(unsigned status, std::string message) {
  return to_server_response(make_error_response(
      static_cast<HttpStatus>(status), {ErrorCode::invalid_argument, "", std::move(message)}));
}

// The request counts as in progress until the result is released. Returns null after a refusal.
std::shared_ptr<void> admit_request(const LimiterHandle& limiter, const std::string& client,
                                    std::size_t body_size, HttpExchange& exchange) {
  if (const Duration delay = limiter->admit_request(client, body_size, Clock::now()); delay > 0s) {
    send_response(exchange, make_rate_limit_response(*limiter, delay));
    return nullptr;
  }
  return {limiter.get(), [limiter, client](void* /*pointer*/) { limiter->finish_request(client); }};
}

class HttpsApiServer final : public ApiServer {
 public:
  HttpsApiServer(const ApiConfig& config, ControllerContext& context, AdminClient& admin_client)
      : configured_token_digest_(compute_token_digest(as_string_view(config.token))),
        tenant_limiter_(std::make_shared<RequestRateLimiter>(config.tenant_request_rate,
                                                             max_concurrent_tenant_count)),
        operator_limiter_(std::make_shared<RequestRateLimiter>(config.operator_request_rate,
                                                               max_concurrent_operator_count)),
        store_space_(config.store_endpoints, config.store_tls),
        service_(context, admin_client, [this] { return store_space_.is_nearly_full(); }) {}

  Expected<void> start_listening(const ApiConfig& config) {
    ASSIGN_OR_RETURN(
        http_server_,
        HttpServer::start({.endpoint = config.endpoint,
                           .tls = ServerIdentity{config.certificate, config.private_key},
                           .max_body_size = max_request_body_size,
                           .handle_request = std::bind_front(&HttpsApiServer::handle_request, this),
                           .describe_invalid_request = describe_invalid_request}));
    return {};
  }

  [[nodiscard]] Endpoint get_endpoint() const override { return http_server_->get_endpoint(); }

 private:
  // Runs on the server's thread, before the body is read. A request without a valid token or above
  // its limits therefore takes no memory for a body.
  void handle_request(const ExchangeHandle& exchange) {
    const RequestHeader& header = exchange->get_header();
    if (const auto file = find_static_file(header.target);
        file && (header.method == "GET" || header.method == "HEAD")) {
      return send_response(*exchange,
                           {.body = std::string(file->content), .file_type = file->content_type});
    }
    const Expected<std::string> digest =
        read_token_digest(get_header_field(header, "Authorization"));
    if (!digest) return send_response(*exchange, make_error_response(digest.error()));
    if (crypto::are_equal_in_constant_time(as_byte_span(*digest),
                                           as_byte_span(configured_token_digest_))) {
      return serve_unlimited_request(exchange);
    }
    if (const auto principal = service_.get_tokens().find_principal(*digest)) {
      return serve_limited_request(exchange, *principal);
    }
    verify_unknown_token(exchange, *digest);
  }

  // A token that the mirror lacks may be new. All such tokens share the limit of one tenant.
  void verify_unknown_token(const ExchangeHandle& exchange, const std::string& token_digest) {
    const auto reservation = admit_request(tenant_limiter_, "unknown token", 0, *exchange);
    if (!reservation) return;
    service_.wait_for_mirror([this, exchange, token_digest, reservation](bool is_synchronized) {
      if (const auto principal = service_.get_tokens().find_principal(token_digest)) {
        return serve_limited_request(exchange, *principal);
      }
      send_response(*exchange, make_error_response(make_unknown_token_error(is_synchronized)));
    });
  }

  void serve_unlimited_request(const ExchangeHandle& exchange) {
    exchange->set_authenticated_client("configured token");
    exchange->read_body(nullptr, [this, exchange](std::string body) {
      service_.handle_request(
          to_api_request(exchange->get_header(), std::move(body)),
          [exchange](HttpResponse response) { send_response(*exchange, std::move(response)); });
    });
  }

  void serve_limited_request(const ExchangeHandle& exchange, const Principal& principal) {
    const LimiterHandle& limiter = principal.is_operator() ? operator_limiter_ : tenant_limiter_;
    const std::string client =
        principal.is_operator() ? "operator " + principal.token_name : "tenant " + principal.tenant;
    const std::size_t declared_size = exchange->get_header().content_length;
    exchange->set_authenticated_client(client);
    auto reservation = admit_request(limiter, client, declared_size, *exchange);
    if (!reservation) return;
    const auto charge_and_send = [limiter, client, exchange](HttpResponse response) {
      limiter->charge_request(client, response.body.size() + response.rewritten_byte_count);
      send_response(*exchange, std::move(response));
    };
    exchange->read_body(std::move(reservation), [=, this](std::string body) {
      const std::size_t body_size = body.size();
      limiter->charge_request(client, body_size - declared_size);
      HttpRequest request = to_api_request(exchange->get_header(), std::move(body));
      request.admit_changes = [=](std::size_t change_count) -> std::optional<HttpResponse> {
        const Duration delay =
            limiter->admit_changes(client, body_size, change_count, Clock::now());
        if (delay == 0s) return std::nullopt;
        return make_rate_limit_response(*limiter, delay);
      };
      service_.handle_request(std::move(request), charge_and_send, principal.token_digest);
    });
  }

  std::string configured_token_digest_;
  LimiterHandle tenant_limiter_;
  LimiterHandle operator_limiter_;
  StoreSpaceMonitor store_space_;
  ApiService service_;
  std::unique_ptr<HttpServer> http_server_;  // Last, so that its thread stops first.
};

}  // namespace

Expected<ApiConfig> read_api_config(FieldReader& reader) {
  const auto read_key_file = [](const std::filesystem::path& path) {
    return read_text_file(path).map(
        [](const std::string& text) { return copy_to_secret(as_byte_span(text)); });
  };
  ApiConfig config{
      .endpoint = reader.read_required("endpoint", Endpoint::parse),
      .token = reader.read_required("token_file", reader.bind_path(read_token_file)),
      .certificate =
          reader.read_required("certificate_file", reader.bind_path(crypto::read_certificate_file)),
      .private_key = reader.read_required("key_file", reader.bind_path(read_key_file))};
  const auto read_rate = [&](const char* name, std::uint32_t& rate) {
    rate = reader.read_optional(name, IntegerParser<std::uint32_t>{1, 1'000'000}).value_or(rate);
  };
  read_rate("tenant_request_rate", config.tenant_request_rate);
  read_rate("operator_request_rate", config.operator_request_rate);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

Expected<std::unique_ptr<ApiServer>> ApiServer::start(const ApiConfig& config,
                                                      ControllerContext& context,
                                                      AdminClient& admin_client) {
  auto server = std::make_unique<HttpsApiServer>(config, context, admin_client);
  if (auto result = server->start_listening(config); !result) {
    result.error().field.insert(0, "api.");
    return make_unexpected(std::move(result.error()));
  }
  return server;
}

}  // namespace ipsecgw
