#include "control_plane/api/http/https_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <map>
#include <optional>
#include <thread>

#include "control_plane/dashboard/static_files.h"
#include "shared/common/log.h"
#include "shared/common/time.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

constexpr std::uint32_t max_header_size = 16 * 1024;
constexpr std::size_t max_connection_count = 1024;
constexpr std::size_t read_size = 4096;
constexpr Duration transfer_timeout = 10s;
constexpr Duration idle_timeout = 60s;
constexpr Duration linger_timeout = 2s;
constexpr Duration accept_retry_delay = 1s;

// Returns nullopt if error is a failure of the connection rather than of the request.
std::optional<HttpResponse> make_parse_error_response(const beast::error_code& error) {
  const auto make_response = [](HttpStatus status, std::string message) {
    return make_error_response(status, {ErrorCode::invalid_argument, "", std::move(message)});
  };
  if (error == http::error::body_limit) {
    return make_response(
        HttpStatus::content_too_large,
        fmt::format("the body exceeds the limit of {} bytes", max_request_body_size));
  }
  if (error == http::error::header_limit) {
    return make_response(HttpStatus::header_fields_too_large,
                         fmt::format("the headers exceed the limit of {} bytes", max_header_size));
  }
  const beast::error_code end_of_stream = http::error::end_of_stream;
  if (error.category() != end_of_stream.category() || error == end_of_stream) return std::nullopt;
  return make_response(HttpStatus::bad_request, "malformed HTTP request: " + error.message());
}

// Has at most one operation in progress, so on_close may destroy it.
class Connection {
 public:
  Connection(Tcp::socket socket, asio::ssl::context& tls_context,
             std::function<void(HttpRequest)> on_request, std::function<void()> on_close)
      : stream_(std::move(socket), tls_context),
        on_request_(std::move(on_request)),
        on_close_(std::move(on_close)) {
    set_timeout(transfer_timeout);
    stream_.async_handshake(asio::ssl::stream_base::server,
                            Continuation{this, &Connection::read_request});
  }

  void send_response(HttpResponse response) {
    if (response.status == HttpStatus::not_modified) response.body.clear();
    response_ = {};
    response_.result(static_cast<unsigned>(response.status));
    response_.keep_alive(is_persistent_ && response.status != HttpStatus::unauthorized);
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    if (!response.file_type.empty()) {
      response_.set(http::field::content_type, response.file_type);
      response_.set("Content-Security-Policy", dashboard_security_policy);
    } else if (!response.body.empty()) {
      response_.set(http::field::content_type,
                    response.is_error() ? "application/problem+json" : "application/json");
    }
    if (response.status == HttpStatus::unauthorized) {
      response_.set(http::field::www_authenticate, "Bearer");
    }
    if (!response.allowed_methods.empty()) {
      response_.set(http::field::allow, response.allowed_methods);
    }
    if (response.is_stale) response_.set(stale_header, "true");
    if (!response.entity_tag.empty()) response_.set(http::field::etag, response.entity_tag);
    if (response.retry_after_seconds > 0) {
      response_.set(http::field::retry_after, std::to_string(response.retry_after_seconds));
    }
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    if (parser_->get().method() == http::verb::head) response_.body().clear();
    set_timeout(transfer_timeout);
    http::async_write(stream_, response_, Continuation{this, &Connection::finish_exchange});
  }

 private:
  // A completion handler that runs step, or closes the connection if the operation failed.
  struct Continuation {
    Connection* connection;
    void (Connection::*step)();

    void operator()(const beast::error_code& error, std::size_t /*byte_count*/ = 0) const {
      (connection->*(error ? &Connection::close_connection : step))();
    }
  };

  void set_timeout(Duration timeout) { beast::get_lowest_layer(stream_).expires_after(timeout); }

  void read_request() {
    parser_.emplace();
    parser_->header_limit(max_header_size);
    parser_->body_limit(max_request_body_size);
    set_timeout(transfer_timeout);
    http::async_read(stream_, buffer_, *parser_,
                     [this](const beast::error_code& error, std::size_t /*byte_count*/) {
                       error ? handle_read_error(error) : dispatch_request();
                     });
  }

  void handle_read_error(const beast::error_code& error) {
    std::optional<HttpResponse> response = make_parse_error_response(error);
    if (!response) return close_connection();
    is_persistent_ = false;
    send_response(std::move(*response));
  }

  void dispatch_request() {
    http::request<http::string_body>& request = parser_->get();
    is_persistent_ = request.keep_alive();
    on_request_({.method = request.method_string(),
                 .target = request.target(),
                 .authorization = request[http::field::authorization],
                 .idempotency_key = request[idempotency_key_header],
                 .body = std::move(request.body()),
                 .if_match = request[http::field::if_match],
                 .if_none_match = request[http::field::if_none_match]});
  }

  void finish_exchange() {
    if (response_.keep_alive()) return wait_for_request();
    set_timeout(linger_timeout);
    if (!parser_->is_done()) return discard_input();
    stream_.async_shutdown(Continuation{this, &Connection::close_connection});
  }

  void wait_for_request() {
    if (buffer_.size() > 0) return read_request();
    set_timeout(idle_timeout);
    stream_.async_read_some(buffer_.prepare(read_size),
                            [this](const beast::error_code& error, std::size_t byte_count) {
                              buffer_.commit(byte_count);
                              error ? close_connection() : read_request();
                            });
  }

  // Closing a socket with unread input sends a reset, which would discard the response.
  void discard_input() {
    stream_.async_read_some(buffer_.prepare(read_size),
                            Continuation{this, &Connection::discard_input});
  }

  void close_connection() { asio::post(stream_.get_executor(), on_close_); }

  beast::ssl_stream<beast::tcp_stream> stream_;
  std::function<void(HttpRequest)> on_request_;
  std::function<void()> on_close_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  bool is_persistent_ = false;
};

class BeastServer final : public HttpsServer {
 public:
  explicit BeastServer(RequestCallback on_request) : on_request_(std::move(on_request)) {}
  ~BeastServer() override { io_context_.stop(); }

  Expected<void> load_credentials(std::string_view certificate, ByteSpan private_key) {
    SSL_CTX_set_min_proto_version(tls_context_.native_handle(), TLS1_2_VERSION);
    beast::error_code error;
    tls_context_.use_certificate_chain(asio::buffer(certificate), error);
    if (error) {
      return make_field_error(ErrorCode::invalid_argument, "certificate_file",
                              "expected a PEM certificate: {}", error.message());
    }
    tls_context_.use_private_key(asio::buffer(as_string_view(private_key)), asio::ssl::context::pem,
                                 error);
    if (error || SSL_CTX_check_private_key(tls_context_.native_handle()) != 1) {
      return make_field_error(ErrorCode::invalid_argument, "key_file",
                              "expected the PEM private key of the certificate");
    }
    return {};
  }

  Expected<void> start_listening(const Endpoint& endpoint) {
    const Tcp::endpoint tcp_endpoint(asio::ip::make_address(endpoint.address.to_string()),
                                     endpoint.port);
    try {
      acceptor_ = Tcp::acceptor(io_context_, tcp_endpoint, /*reuse_addr=*/true);
    } catch (const boost::system::system_error& exception) {
      return make_field_error(ErrorCode::unavailable, "endpoint", "cannot listen on {}: {}",
                              endpoint.to_string(), exception.code().message());
    }
    endpoint_ = {endpoint.address, acceptor_.local_endpoint().port()};
    accept_connection();
    thread_ = std::jthread([this] { io_context_.run(); });
    return {};
  }

  [[nodiscard]] Endpoint get_endpoint() const override { return endpoint_; }

  void send_response(ConnectionId connection_id, HttpResponse response) override {
    asio::post(io_context_, [this, connection_id, response = std::move(response)]() mutable {
      connections_.at(connection_id).send_response(std::move(response));
    });
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](const beast::error_code& error, Tcp::socket socket) {
      if (error) {
        log_warning("the API cannot accept a connection: {}", error.message());
        retry_timer_.expires_after(accept_retry_delay);
        retry_timer_.async_wait([this](const beast::error_code&) { accept_connection(); });
        return;
      }
      if (connections_.size() < max_connection_count) add_connection(std::move(socket));
      accept_connection();
    });
  }

  void add_connection(Tcp::socket socket) {
    beast::error_code error;
    if (socket.set_option(Tcp::no_delay(true), error)) return;
    const ConnectionId id = ++last_connection_id_;
    connections_.try_emplace(
        id, std::move(socket), tls_context_,
        [this, id](HttpRequest request) { on_request_(*this, id, std::move(request)); },
        [this, id] { connections_.erase(id); });
  }

  RequestCallback on_request_;
  asio::io_context io_context_{1};
  asio::ssl::context tls_context_{asio::ssl::context::tls_server};
  Tcp::acceptor acceptor_{io_context_};
  asio::steady_timer retry_timer_{io_context_};
  Endpoint endpoint_;
  ConnectionId last_connection_id_ = 0;
  std::map<ConnectionId, Connection> connections_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace

Expected<std::unique_ptr<HttpsServer>> HttpsServer::start(const Endpoint& endpoint,
                                                          std::string_view certificate,
                                                          ByteSpan private_key,
                                                          RequestCallback on_request) {
  auto server = std::make_unique<BeastServer>(std::move(on_request));
  RETURN_IF_ERROR(server->load_credentials(certificate, private_key));
  RETURN_IF_ERROR(server->start_listening(endpoint));
  return server;
}

}  // namespace ipsecgw
