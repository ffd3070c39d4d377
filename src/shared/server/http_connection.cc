#include "shared/server/http_connection.h"

#include <absl/strings/ascii.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "shared/common/time.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

constexpr std::uint32_t max_header_size = 16 * 1024;
// Beast's parser does not limit a chunk's extensions or the trailer.
constexpr std::size_t max_buffer_size = 2 * std::size_t{max_header_size};
constexpr std::size_t read_size = 4096;
constexpr Duration transfer_timeout = 10s;
constexpr Duration idle_timeout = 60s;

// Has at most one read or write in progress.
class BeastConnection final : public HttpConnection,
                              public std::enable_shared_from_this<BeastConnection> {
 public:
  BeastConnection(Tcp::socket socket, const HttpServerOptions& options, Callbacks callbacks)
      : socket_(std::move(socket)), options_(options), callbacks_(std::move(callbacks)) {}

  void start_reading(asio::ssl::context* tls_context) {
    if (tls_context == nullptr) return read_header();
    set_timeout(transfer_timeout);
    tls_stream_.emplace(socket_, *tls_context);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 continue_with(&BeastConnection::read_header));
  }

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

  void set_authenticated_client(const std::string& client) {
    is_authenticated_ = true;
    callbacks_.on_authenticated_request(client);
  }

  void read_body(HttpExchange::BodyCallback on_body) {
    on_body_ = std::move(on_body);
    if (parser_->is_done()) return deliver_body();
    buffer_.reserve(max_header_size);  // Beast reads as much at once as the buffer's capacity.
    set_timeout(transfer_timeout);
    visit_stream([this](auto& stream) {
      http::async_read(stream, buffer_, *parser_, continue_with(&BeastConnection::deliver_body));
    });
  }

  void send_response(ServerResponse response, std::shared_ptr<void> reservation) {
    reservation_ = std::move(reservation);
    response_.emplace();
    response_->result(response.status);
    response_->keep_alive(parser_->is_done() && parser_->keep_alive() &&
                          !response.closes_connection);
    for (const auto& [name, value] : response.fields) response_->set(name, value);
    response_->body() = std::move(response.body);
    response_->prepare_payload();
    if (parser_->get().method() == http::verb::head) response_->body().clear();
    set_timeout(transfer_timeout);
    visit_stream([this](auto& stream) {
      http::async_write(stream, *response_, continue_with(&BeastConnection::finish_exchange));
    });
  }

  void close_connection() override {
    if (!is_open()) return;
    const auto self = shared_from_this();
    beast::error_code ignored_error;
    socket_.close(ignored_error);
    timer_.cancel();
    callbacks_.on_close();
  }

 private:
  using Step = void (BeastConnection::*)();

  // A completion handler that runs step if the operation has succeeded.
  struct Continuation {
    std::shared_ptr<BeastConnection> connection;
    Step step;

    void operator()(const beast::error_code& error, std::size_t /*byte_count*/ = 0) const {
      if (!connection->is_open()) return;
      error ? connection->handle_error(error) : std::invoke(step, *connection);
    }
  };

  Continuation continue_with(Step step) { return {shared_from_this(), step}; }

  template <typename Visitor>
  void visit_stream(const Visitor& visitor) {
    tls_stream_ ? visitor(*tls_stream_) : visitor(socket_);
  }

  void set_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](const beast::error_code& error) {
      if (!error) self->close_connection();
    });
  }

  void read_header() {
    parser_.emplace();
    parser_->header_limit(max_header_size);
    parser_->body_limit(options_.max_body_size);
    set_timeout(transfer_timeout);
    visit_stream([this](auto& stream) {
      http::async_read_header(stream, buffer_, *parser_,
                              continue_with(&BeastConnection::deliver_header));
    });
  }

  void deliver_header();

  void deliver_body() {
    timer_.cancel();
    std::exchange(on_body_, nullptr)(std::move(parser_->get().body()));
  }

  void handle_error(const beast::error_code& error) {
    const auto refuse_request = [this](http::status status, std::string message) {
      ServerResponse response =
          options_.describe_invalid_request(static_cast<unsigned>(status), std::move(message));
      response.closes_connection = true;
      on_body_ = nullptr;
      send_response(std::move(response), nullptr);
    };
    const beast::error_code end_of_stream = http::error::end_of_stream;
    if (error == http::error::body_limit) {
      refuse_request(http::status::payload_too_large,
                     fmt::format("the body exceeds the limit of {} bytes", options_.max_body_size));
    } else if (error == http::error::header_limit) {
      refuse_request(http::status::request_header_fields_too_large,
                     fmt::format("the headers exceed the limit of {} bytes", max_header_size));
    } else if (error.category() == end_of_stream.category() && error != end_of_stream) {
      refuse_request(http::status::bad_request, "malformed HTTP request: " + error.message());
    } else {
      close_connection();
    }
  }

  void finish_exchange() {
    const bool is_persistent = response_->keep_alive();
    const bool has_unread_input = !parser_->is_done();
    response_.reset();
    parser_.reset();
    reservation_.reset();
    if (is_persistent) return wait_for_request();
    set_timeout(transfer_timeout);
    if (has_unread_input) return discard_input();
    if (!tls_stream_) return close_connection();
    tls_stream_->async_shutdown(continue_with(&BeastConnection::close_connection));
  }

  void wait_for_request() {
    if (buffer_.size() > 0) return read_header();
    set_timeout(idle_timeout);
    fill_buffer(&BeastConnection::read_header);
  }

  // Closing a socket with unread input sends a reset, which would discard the response.
  void discard_input() {
    buffer_.clear();
    fill_buffer(&BeastConnection::discard_input);
  }

  void fill_buffer(Step next_step) {
    const auto commit_bytes = [this, continuation = continue_with(next_step)](
                                  const beast::error_code& error, std::size_t byte_count) {
      buffer_.commit(byte_count);
      continuation(error);
    };
    visit_stream(
        [&](auto& stream) { stream.async_read_some(buffer_.prepare(read_size), commit_bytes); });
  }

  Tcp::socket socket_;
  const HttpServerOptions& options_;
  Callbacks callbacks_;
  asio::steady_timer timer_{socket_.get_executor()};
  std::optional<asio::ssl::stream<Tcp::socket&>> tls_stream_;
  bool is_authenticated_ = false;
  beast::flat_buffer buffer_{max_buffer_size};
  std::optional<http::request_parser<http::string_body>> parser_;
  HttpExchange::BodyCallback on_body_;
  std::optional<http::response<http::string_body>> response_;
  std::shared_ptr<void> reservation_;
};

class BeastExchange final : public HttpExchange {
 public:
  BeastExchange(std::weak_ptr<BeastConnection> connection, asio::any_io_executor executor,
                RequestHeader header)
      : connection_(std::move(connection)),
        executor_(std::move(executor)),
        header_(std::move(header)) {}

  [[nodiscard]] const RequestHeader& get_header() const override { return header_; }
  [[nodiscard]] bool is_connection_open() const override { return !connection_.expired(); }

  void set_authenticated_client(std::string client) override {
    post_call(&BeastConnection::set_authenticated_client, std::move(client));
  }

  void read_body(std::shared_ptr<void> reservation, BodyCallback on_body) override {
    reservation_ = std::move(reservation);
    post_call(&BeastConnection::read_body, std::move(on_body));
  }

  void send_response(ServerResponse response) override {
    post_call(&BeastConnection::send_response, std::move(response), std::move(reservation_));
  }

 private:
  // Calls method on the server's thread, unless the connection has closed by then.
  template <typename Method, typename... Arguments>
  void post_call(Method method, Arguments... arguments) const {
    asio::post(executor_, [weak_connection = connection_, method,
                           ... arguments = std::move(arguments)]() mutable {
      if (const auto connection = weak_connection.lock(); connection && connection->is_open()) {
        std::invoke(method, *connection, std::move(arguments)...);
      }
    });
  }

  std::weak_ptr<BeastConnection> connection_;
  asio::any_io_executor executor_;
  RequestHeader header_;
  std::shared_ptr<void> reservation_;
};

void BeastConnection::deliver_header() {
  timer_.cancel();
  if (!is_authenticated_) callbacks_.on_anonymous_request();
  const http::request<http::string_body>& request = parser_->get();
  RequestHeader header{.method = request.method_string(),
                       .target = request.target(),
                       .content_length = parser_->content_length().value_or(0)};
  for (const auto& field : request) {
    header.fields.emplace(absl::AsciiStrToLower(std::string(field.name_string())), field.value());
  }
  options_.handle_request(
      std::make_shared<BeastExchange>(weak_from_this(), socket_.get_executor(), std::move(header)));
}

}  // namespace

Expected<asio::ssl::context> HttpConnection::create_tls_context(const ServerIdentity& identity) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  beast::error_code error;
  context.use_certificate_chain(asio::buffer(identity.certificate), error);
  if (error) {
    return make_field_error(ErrorCode::invalid_argument, "certificate_file",
                            "expected a PEM certificate: {}", error.message());
  }
  context.use_private_key(asio::buffer(as_string_view(identity.private_key)),
                          asio::ssl::context::pem, error);
  if (error || SSL_CTX_check_private_key(context.native_handle()) != 1) {
    return make_field_error(ErrorCode::invalid_argument, "key_file",
                            "expected the PEM private key of the certificate");
  }
  return context;
}

std::shared_ptr<HttpConnection> HttpConnection::start(Tcp::socket socket,
                                                      asio::ssl::context* tls_context,
                                                      const HttpServerOptions& options,
                                                      Callbacks callbacks) {
  auto connection =
      std::make_shared<BeastConnection>(std::move(socket), options, std::move(callbacks));
  connection->start_reading(tls_context);
  return connection;
}

}  // namespace ipsecgw
