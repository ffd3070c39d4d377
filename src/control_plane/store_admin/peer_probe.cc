#include "control_plane/store_admin/peer_probe.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <charconv>

#include "shared/common/time.h"

namespace ipsecgw {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr Duration connect_timeout = 500ms;
constexpr Duration response_timeout = 2s;

}  // namespace

Expected<Endpoint> find_private_endpoint() {
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  boost::system::error_code error;
  socket.open(asio::ip::tcp::v4(), error);
  if (!error) socket.bind({asio::ip::address_v4::loopback(), 0}, error);
  if (error) return make_error(ErrorCode::internal, "cannot bind 127.0.0.1: {}", error.message());
  return Endpoint::parse(fmt::format("127.0.0.1:{}", socket.local_endpoint().port()));
}

bool is_listening(const Endpoint& endpoint) {
  asio::ip::tcp::iostream stream;
  stream.expires_after(connect_timeout);
  stream.connect(endpoint.address.to_string(), std::to_string(endpoint.port));
  return stream.good();
}

Expected<std::uint64_t> fetch_cluster_id(const Endpoint& peer_endpoint, const TlsCredentials& tls) {
  boost::system::error_code error;
  asio::ssl::context tls_context(asio::ssl::context::tls_client);
  tls_context.add_certificate_authority(asio::buffer(tls.ca_certificate), error);
  if (!error) tls_context.use_certificate_chain(asio::buffer(tls.certificate), error);
  if (!error) {
    tls_context.use_private_key(asio::buffer(tls.private_key), asio::ssl::context::pem, error);
  }
  asio::io_context context;
  beast::ssl_stream<beast::tcp_stream> stream(context, tls_context);
  stream.set_verify_mode(asio::ssl::verify_peer);
  stream.set_verify_callback(asio::ssl::host_name_verification("store"));
  // Each step does nothing after an error.
  const auto run_step = [&](Duration timeout, const auto& start_step) {
    if (error) return;
    stream.next_layer().expires_after(timeout);
    start_step([&](boost::system::error_code result, auto&&...) { error = result; });
    context.restart();
    context.run();
  };
  beast::http::request<beast::http::empty_body> request(beast::http::verb::get, "/members", 10);
  beast::http::response<beast::http::string_body> response;
  beast::flat_buffer buffer;
  run_step(connect_timeout, [&](auto on_end) {
    stream.next_layer().async_connect(
        {asio::ip::make_address(peer_endpoint.address.to_string()), peer_endpoint.port}, on_end);
  });
  run_step(response_timeout,
           [&](auto on_end) { stream.async_handshake(asio::ssl::stream_base::client, on_end); });
  run_step(response_timeout,
           [&](auto on_end) { beast::http::async_write(stream, request, on_end); });
  run_step(response_timeout,
           [&](auto on_end) { beast::http::async_read(stream, buffer, response, on_end); });

  const std::string text(response["X-Etcd-Cluster-ID"]);
  std::uint64_t cluster_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), cluster_id, 16);
  if (cluster_id != 0) return cluster_id;
  return make_error(ErrorCode::unavailable, "{}: {}", peer_endpoint.to_string(),
                    error ? error.message() : "the response has no cluster ID");
}

}  // namespace ipsecgw
