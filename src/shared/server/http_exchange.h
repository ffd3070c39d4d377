// What the handler of an HttpServer sees of one request.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

namespace ipsecgw {

struct RequestHeader {
  std::string method;
  std::string target;
  std::map<std::string, std::string> fields;  // The first of each name, which is in lower case.
  std::size_t content_length = 0;             // Zero if the body is chunked.
};

struct ServerResponse {
  unsigned status = 200;
  std::map<std::string, std::string> fields;
  std::string body;
  bool closes_connection = false;
};

// A request whose header has arrived. Its body takes no memory until the handler asks for it.
// While the server exists, any one thread at a time may call the methods.
class HttpExchange {
 public:
  using BodyCallback = std::function<void(std::string body)>;

  virtual ~HttpExchange() = default;

  [[nodiscard]] virtual const RequestHeader& get_header() const = 0;
  [[nodiscard]] virtual bool is_connection_open() const = 0;

  // From now on the connection counts as one of client, and no anonymous one can displace it.
  virtual void set_authenticated_client(std::string client) = 0;

  // Calls on_body on the server's thread, unless the body is invalid or does not arrive.
  // reservation is released once the response is written, or this object is destroyed without one.
  virtual void read_body(std::shared_ptr<void> reservation, BodyCallback on_body) = 0;

  // Call it once, and not while the body is being read.
  virtual void send_response(ServerResponse response) = 0;
};

using ExchangeHandle = std::shared_ptr<HttpExchange>;

}  // namespace ipsecgw
