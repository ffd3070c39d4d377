#include "control_plane/api/http/https_client.h"

#include <absl/strings/numbers.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/url/parse.hpp>
#include <optional>

#include "shared/common/address.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

constexpr std::uint16_t default_port = 443;
constexpr std::uint64_t max_response_size = std::uint64_t{64} << 20U;

Expected<void, TransportError> check_socket_operation(const beast::error_code& error) {
  if (!error) return {};
  const bool is_timeout = error == beast::error::timeout;
  return make_unexpected(TransportError{is_timeout ? "timed out" : error.message(), is_timeout});
}

http::request<http::string_body> make_message(const HttpsOrigin& origin,
                                              const HttpRequest& request) {
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, origin.to_string());
  message.set(http::field::authorization, request.authorization);
  if (!request.idempotency_key.empty()) {
    message.set(idempotency_key_header, request.idempotency_key);
  }
  if (!request.body.empty()) message.set(http::field::content_type, "application/json");
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

class BeastClient final : public HttpsClient {
 public:
  Expected<void> load_trust_store(std::string_view ca_certificate) {
    SSL_CTX_set_min_proto_version(tls_context_.native_handle(), TLS1_2_VERSION);
    tls_context_.set_verify_mode(asio::ssl::verify_peer);
    beast::error_code error;
    if (ca_certificate.empty()) {
      tls_context_.set_default_verify_paths(error);
    } else {
      tls_context_.add_certificate_authority(asio::buffer(ca_certificate), error);
    }
    if (!error) return {};
    return make_field_error(ErrorCode::invalid_argument, "ca_certificate",
                            "expected a PEM certificate: {}", error.message());
  }

  Expected<void> load_identity(std::string_view certificate, ByteSpan private_key) {
    beast::error_code error;
    tls_context_.use_certificate_chain(asio::buffer(certificate), error);
    if (!error) {
      tls_context_.use_private_key(asio::buffer(private_key.data(), private_key.size()),
                                   asio::ssl::context::pem, error);
    }
    if (!error) return {};
    return make_field_error(ErrorCode::invalid_argument, "certificate",
                            "expected a PEM certificate and its key: {}", error.message());
  }

  Expected<HttpResponse, TransportError> send_request(const HttpsOrigin& origin,
                                                      const HttpRequest& request, Duration timeout,
                                                      Duration connect_timeout) override {
    const TimePoint deadline = Clock::now() + timeout;
    deadline_ = deadline;
    if (std::exchange(connected_origin_, std::nullopt) == origin) {
      auto response = exchange_messages(origin, request);
      if (response || response.error().is_timeout) return response;
    }
    deadline_ = std::min(deadline, Clock::now() + connect_timeout);
    RETURN_IF_ERROR(open_connection(origin));
    deadline_ = deadline;
    auto response = exchange_messages(origin, request);
    if (!response) response.error().was_server_alive = true;
    return response;
  }

 private:
  // Beast applies timeouts only to asynchronous operations, so each is started and then awaited.
  template <typename Initiator>
  Expected<void, TransportError> run_operation(Initiator start_operation) {
    beast::error_code result;
    beast::get_lowest_layer(*stream_).expires_at(deadline_);
    start_operation([&result](const beast::error_code& error, const auto&...) { result = error; });
    io_context_.restart();
    io_context_.run();
    return check_socket_operation(result);
  }

  Expected<void, TransportError> open_connection(const HttpsOrigin& origin) {
    beast::error_code error;
    const auto endpoints =
        Tcp::resolver(io_context_).resolve(origin.host, std::to_string(origin.port), error);
    RETURN_IF_ERROR(check_socket_operation(error));
    stream_.emplace(io_context_, tls_context_);
    stream_->set_verify_callback(asio::ssl::host_name_verification(origin.host));
    // RFC 6066, section 3: a server name is never an IP address.
    if (!IpAddress::parse(origin.host)) {
      SSL_set_tlsext_host_name(stream_->native_handle(), origin.host.c_str());
    }
    beast::tcp_stream& tcp_stream = beast::get_lowest_layer(*stream_);
    RETURN_IF_ERROR(
        run_operation([&](auto handler) { tcp_stream.async_connect(endpoints, handler); }));
    RETURN_IF_ERROR(
        check_socket_operation(tcp_stream.socket().set_option(Tcp::no_delay(true), error)));
    return run_operation(
        [&](auto handler) { stream_->async_handshake(asio::ssl::stream_base::client, handler); });
  }

  Expected<HttpResponse, TransportError> exchange_messages(const HttpsOrigin& origin,
                                                           const HttpRequest& request) {
    auto message = make_message(origin, request);
    RETURN_IF_ERROR(
        run_operation([&](auto handler) { http::async_write(*stream_, message, handler); }));
    beast::flat_buffer buffer;
    http::response_parser<http::string_body> parser;
    parser.body_limit(max_response_size);
    RETURN_IF_ERROR(
        run_operation([&](auto handler) { http::async_read(*stream_, buffer, parser, handler); }));
    http::response<http::string_body>& response = parser.get();
    if (response.keep_alive()) connected_origin_ = origin;
    unsigned retry_after_seconds = 0;
    std::ignore =
        absl::SimpleAtoi(std::string(response[http::field::retry_after]), &retry_after_seconds);
    return HttpResponse{.status = static_cast<HttpStatus>(response.result_int()),
                        .body = std::move(response.body()),
                        .allowed_methods = response[http::field::allow],
                        .is_stale = response.count(stale_header) > 0,
                        .retry_after_seconds = retry_after_seconds};
  }

  asio::io_context io_context_{1};
  asio::ssl::context tls_context_{asio::ssl::context::tls_client};
  std::optional<beast::ssl_stream<beast::tcp_stream>> stream_;
  std::optional<HttpsOrigin> connected_origin_;  // Set while stream_ can take another request.
  TimePoint deadline_;
};

}  // namespace

Expected<HttpsOrigin> HttpsOrigin::parse(std::string_view text) {
  std::string uri(trim_whitespace(text));
  if (uri.find("://") == std::string::npos) uri.insert(0, "https://");
  const auto url = boost::urls::parse_absolute_uri(uri);
  if (!url || url->scheme_id() != boost::urls::scheme::https || url->encoded_host().empty() ||
      url->has_userinfo() || (url->has_port() && url->port_number() == 0) ||
      !url->segments().empty() || url->has_query()) {
    return make_field_error(ErrorCode::invalid_argument, "endpoint",
                            "expected https://HOST:PORT, got {}", quote_text(text));
  }
  return HttpsOrigin{url->host_address(), url->has_port() ? url->port_number() : default_port};
}

std::string HttpsOrigin::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Expected<std::unique_ptr<HttpsClient>> HttpsClient::create(std::string_view ca_certificate,
                                                           std::string_view certificate,
                                                           ByteSpan private_key) {
  auto client = std::make_unique<BeastClient>();
  RETURN_IF_ERROR(client->load_trust_store(ca_certificate));
  if (!certificate.empty()) RETURN_IF_ERROR(client->load_identity(certificate, private_key));
  return client;
}

}  // namespace ipsecgw
