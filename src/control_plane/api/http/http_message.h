// The parts of HTTP messages that the API uses, and its error documents.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "shared/common/error.h"

namespace ipsecgw {

enum class HttpStatus : unsigned {
  ok = 200,
  created = 201,
  accepted = 202,
  no_content = 204,
  not_modified = 304,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  precondition_failed = 412,
  content_too_large = 413,
  too_many_requests = 429,
  header_fields_too_large = 431,
  internal_server_error = 500,
  service_unavailable = 503,
};

// Fits a network with 10,000 IPv6 routes.
inline constexpr std::size_t max_request_body_size = std::size_t{2} << 20U;

inline constexpr const char* idempotency_key_header = "Idempotency-Key";
inline constexpr const char* stale_header = "Ipsecgw-Stale";

struct HttpResponse;

// An absent header is an empty string.
struct HttpRequest {
  std::string method;
  std::string target;
  std::string authorization;
  std::string idempotency_key;
  std::string body;
  std::string if_match;
  std::string if_none_match;
  // Charges a batch to the client's rate limit, or returns the refusal. Null without a limit.
  std::function<std::optional<HttpResponse>(std::size_t change_count)> admit_changes;
};

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string body;             // JSON. A problem document if the status is an error.
  std::string allowed_methods;  // Only with method_not_allowed.
  bool is_stale = false;  // The server could not confirm that its copy of the store is current.
  std::string entity_tag;
  unsigned retry_after_seconds = 0;      // Only with too_many_requests.
  std::size_t rewritten_byte_count = 0;  // Of updated records, for the rate limit. It is not sent.
  std::string_view file_type;            // If set, body is a dashboard file of this media type.

  [[nodiscard]] bool is_error() const { return status >= HttpStatus::bad_request; }
};

using Responder = std::function<void(HttpResponse)>;

// Replaces bytes that are not UTF-8.
[[nodiscard]] std::string serialize_json(const nlohmann::json& value);
[[nodiscard]] HttpResponse make_json_response(HttpStatus status, const nlohmann::json& body);

// Returns the value of the field "code" in a problem document.
[[nodiscard]] std::string_view get_error_code_name(ErrorCode code);

// Each returns an RFC 9457 problem document. The first derives the status from error.code.
[[nodiscard]] HttpResponse make_error_response(const Error& error);
[[nodiscard]] HttpResponse make_error_response(HttpStatus status, const Error& error);

// The inverse of make_error_response(). Any other response yields an error that names its status.
[[nodiscard]] Error parse_error_response(const HttpResponse& response);

}  // namespace ipsecgw
