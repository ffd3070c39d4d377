// Converts between the API's messages and those of HttpServer.
#pragma once

#include "control_plane/api/http/http_message.h"
#include "shared/server/http_exchange.h"

namespace ipsecgw {

// Returns an empty string if the field is absent.
[[nodiscard]] std::string get_header_field(const RequestHeader& header, const std::string& name);

[[nodiscard]] HttpRequest to_api_request(const RequestHeader& header, std::string body);
[[nodiscard]] ServerResponse to_server_response(HttpResponse response);

}  // namespace ipsecgw
