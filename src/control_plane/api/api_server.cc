#include "control_plane/api/api_server.h"

#include <absl/strings/ascii.h>

#include "control_plane/api/api_service.h"
#include "control_plane/api/http/https_server.h"
#include "control_plane/api/rate_limiter.h"
#include "control_plane/dashboard/static_files.h"
#include "shared/common/file.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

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

class HttpsApiServer final : public ApiServer {
 public:
  HttpsApiServer(const ApiConfig& config, ControllerContext& context, AdminClient& admin_client)
      : configured_token_digest_(compute_token_digest(as_string_view(config.token))),
        tenant_limiter_(config.tenant_request_rate, max_concurrent_tenant_count),
        operator_limiter_(config.operator_request_rate, max_concurrent_operator_count),
        service_(context, admin_client) {}

  Expected<void> start_listening(const ApiConfig& config) {
    ASSIGN_OR_RETURN(https_server_,
                     HttpsServer::start(config.endpoint, config.certificate, config.private_key,
                                        std::bind_front(&HttpsApiServer::handle_request, this)));
    return {};
  }

  [[nodiscard]] Endpoint get_endpoint() const override { return https_server_->get_endpoint(); }

 private:
  // Runs on the server's thread, so a request above its rate limit never reaches the event loop.
  void handle_request(HttpsServer& server, HttpsServer::ConnectionId connection_id,
                      HttpRequest request) {
    const auto send_response = [&server, connection_id](HttpResponse response) {
      server.send_response(connection_id, std::move(response));
    };
    if (const auto file = find_static_file(request.target);
        file && (request.method == "GET" || request.method == "HEAD")) {
      return send_response({.body = std::string(file->content), .file_type = file->content_type});
    }
    const Expected<std::string> digest = read_token_digest(request.authorization);
    if (!digest) return send_response(make_error_response(digest.error()));
    if (crypto::are_equal_in_constant_time(as_byte_span(*digest),
                                           as_byte_span(configured_token_digest_))) {
      return service_.handle_request(std::move(request), send_response);
    }
    handle_limited_request(std::move(request), send_response, *digest);
  }

  // A token that the mirror lacks may be new, so the service decides once the mirror is current.
  // All such tokens share the limit of one tenant.
  void handle_limited_request(HttpRequest request, const Responder& send_response,
                              const std::string& token_digest) {
    const std::optional<Principal> principal = service_.get_tokens().find_principal(token_digest);
    const bool is_operator = principal && principal->is_operator();
    RequestRateLimiter& limiter = is_operator ? operator_limiter_ : tenant_limiter_;
    std::string client;
    if (principal) client = is_operator ? principal->token_name : principal->tenant;
    if (const Duration delay = limiter.admit_request(client, request.body.size(), Clock::now());
        delay > 0s) {
      return send_response(make_rate_limit_response(limiter, delay));
    }
    const auto charge_and_send = [&limiter, client, send_response](HttpResponse response) {
      limiter.finish_request(client, response.body.size() + response.rewritten_byte_count,
                             response.change_count);
      send_response(std::move(response));
    };
    service_.handle_request(std::move(request), charge_and_send, token_digest);
  }

  std::string configured_token_digest_;
  RequestRateLimiter tenant_limiter_;
  RequestRateLimiter operator_limiter_;
  ApiService service_;
  std::unique_ptr<HttpsServer> https_server_;  // Last, so that its thread stops first.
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
      .certificate = reader.read_required("certificate_file", reader.bind_path(read_text_file)),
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
