#include "control_plane/api/http/server_messages.h"

#include <absl/strings/ascii.h>

#include "control_plane/dashboard/static_files.h"

namespace ipsecgw {

std::string get_header_field(const RequestHeader& header, const std::string& name) {
  const auto field = header.fields.find(absl::AsciiStrToLower(name));
  return field == header.fields.end() ? "" : field->second;
}

HttpRequest to_api_request(const RequestHeader& header, std::string body) {
  return {.method = header.method,
          .target = header.target,
          .authorization = get_header_field(header, "Authorization"),
          .idempotency_key = get_header_field(header, idempotency_key_header),
          .body = std::move(body),
          .if_match = get_header_field(header, "If-Match"),
          .if_none_match = get_header_field(header, "If-None-Match")};
}

ServerResponse to_server_response(HttpResponse response) {
  if (response.status == HttpStatus::not_modified) response.body.clear();
  const bool is_unauthorized = response.status == HttpStatus::unauthorized;
  std::map<std::string, std::string> fields{{"Cache-Control", "no-store"},
                                            {"X-Content-Type-Options", "nosniff"}};
  if (!response.file_type.empty()) {
    fields["Content-Type"] = response.file_type;
    fields["Content-Security-Policy"] = dashboard_security_policy;
  } else if (!response.body.empty()) {
    fields["Content-Type"] = response.is_error() ? "application/problem+json" : "application/json";
  }
  if (is_unauthorized) fields["WWW-Authenticate"] = "Bearer";
  if (!response.allowed_methods.empty()) fields["Allow"] = response.allowed_methods;
  if (response.is_stale) fields[stale_header] = "true";
  if (!response.entity_tag.empty()) fields["ETag"] = response.entity_tag;
  if (response.retry_after_seconds > 0) {
    fields["Retry-After"] = std::to_string(response.retry_after_seconds);
  }
  return {.status = static_cast<unsigned>(response.status),
          .fields = std::move(fields),
          .body = std::move(response.body),
          .closes_connection = is_unauthorized};
}

}  // namespace ipsecgw
