#include "control_plane/api/http/http_message.h"

#include <algorithm>
#include <array>
#include <boost/beast/http/status.hpp>
#include <nlohmann/json.hpp>

#include "shared/common/field_reader.h"

namespace ipsecgw {
namespace {

struct ErrorMapping {
  ErrorCode code;
  std::string_view name;
  HttpStatus status;
};

constexpr auto error_mappings = std::to_array<ErrorMapping>({
    {ErrorCode::invalid_argument, "invalid_argument", HttpStatus::bad_request},
    {ErrorCode::not_found, "not_found", HttpStatus::not_found},
    {ErrorCode::already_exists, "already_exists", HttpStatus::conflict},
    {ErrorCode::failed_precondition, "failed_precondition", HttpStatus::conflict},
    {ErrorCode::resource_exhausted, "resource_exhausted", HttpStatus::conflict},
    {ErrorCode::quota_exceeded, "resource_exhausted", HttpStatus::conflict},
    {ErrorCode::unauthenticated, "unauthenticated", HttpStatus::unauthorized},
    {ErrorCode::unavailable, "unavailable", HttpStatus::service_unavailable},
    {ErrorCode::permission_denied, "permission_denied", HttpStatus::forbidden},
    {ErrorCode::aborted, "aborted", HttpStatus::conflict},
    {ErrorCode::rate_limited, "rate_limited", HttpStatus::too_many_requests},
    {ErrorCode::internal, "internal", HttpStatus::internal_server_error},
});

// A code of a later release maps to the last entry.
template <typename Value>
const ErrorMapping& find_mapping(Value ErrorMapping::*member, Value value) {
  return *std::find_if(error_mappings.begin(), error_mappings.end() - 1,
                       [&](const ErrorMapping& mapping) { return mapping.*member == value; });
}

}  // namespace

std::string serialize_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

HttpResponse make_json_response(HttpStatus status, const nlohmann::json& body) {
  return {status, serialize_json(body) + '\n'};
}

std::string_view get_error_code_name(ErrorCode code) {
  return find_mapping(&ErrorMapping::code, code).name;
}

HttpResponse make_error_response(const Error& error) {
  return make_error_response(find_mapping(&ErrorMapping::code, error.code).status, error);
}

HttpResponse make_error_response(HttpStatus status, const Error& error) {
  namespace http = boost::beast::http;
  const auto status_code = static_cast<unsigned>(status);
  nlohmann::json problem{
      {"status", status_code},
      {"title", std::string(http::obsolete_reason(http::int_to_status(status_code)))},
      {"code", get_error_code_name(error.code)},
      {"detail", error.message}};
  if (!error.field.empty()) problem["field"] = error.field;
  return make_json_response(status, problem);
}

Error parse_error_response(const HttpResponse& response) {
  if (auto reader = FieldReader::parse_json(response.body)) {
    const std::string code = reader->read_required("code", parse_string);
    Error error{find_mapping(&ErrorMapping::name, std::string_view(code)).code,
                reader->read_optional("field", parse_string).value_or(""),
                reader->read_required("detail", parse_string)};
    if (reader->get_status()) return error;
  }
  return {.message = fmt::format("the server returned status {} without a problem document",
                                 static_cast<unsigned>(response.status))};
}

}  // namespace ipsecgw
