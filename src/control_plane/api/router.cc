#include "control_plane/api/router.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/url/parse.hpp>
#include <nlohmann/json.hpp>

#include "control_plane/api/authorization.h"
#include "control_plane/api/route_count_response.h"

namespace ipsecgw {
namespace {

using Segments = std::vector<std::string>;

bool is_parameter(const std::string& pattern_segment) { return pattern_segment.starts_with('{'); }

bool matches_path(const Segments& pattern, const Segments& path) {
  return std::equal(pattern.begin(), pattern.end(), path.begin(), path.end(),
                    [](const std::string& expected, const std::string& actual) {
                      return is_parameter(expected) || expected == actual;
                    });
}

// Without a resource type, a name is not validated: a node's is whatever its file says.
Expected<QualifiedName> parse_path_parameters(const Segments& pattern, const Segments& path,
                                              const ResourceType* type) {
  QualifiedName resource;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (!is_parameter(pattern[index])) continue;
    const bool is_tenant = pattern[index] == "{tenant}";
    if (!is_tenant && type == nullptr) {
      resource.name = path[index];
      continue;
    }
    const auto name = is_tenant ? parse_resource_name(path[index]) : type->parse_name(path[index]);
    if (!name) {
      return make_field_error(name.error().code, is_tenant ? "tenant" : type->noun, "{}",
                              name.error().message);
    }
    (is_tenant ? resource.tenant : resource.name) = *name;
  }
  return resource;
}

Expected<FieldReader> parse_query(const boost::urls::url_view& url) {
  nlohmann::json query = nlohmann::json::object();
  for (const auto& parameter : url.params()) {
    if (parameter.key.empty()) continue;
    const auto [value, is_new] = query.emplace(parameter.key, parameter.value);
    if (is_new) continue;
    // Only a parameter that takes a list accepts this.
    if (!value->is_array()) *value = nlohmann::json::array({*value});
    value->push_back(parameter.value);
  }
  return FieldReader(std::move(query));
}

HttpResponse make_method_error_response(const std::string& method,
                                        const std::vector<std::string_view>& allowed_methods) {
  const std::string method_list = fmt::to_string(fmt::join(allowed_methods, ", "));
  HttpResponse response = make_error_response(
      HttpStatus::method_not_allowed,
      {ErrorCode::invalid_argument, "",
       fmt::format("the path supports {}, not {}", method_list, quote_text(method))});
  response.allowed_methods = method_list;
  return response;
}

Expected<void> check_operation(const ApiCall& call) {
  const ApiOperation& operation = *call.operation;
  RETURN_IF_ERROR(check_access(call.principal, operation.access, call.resource.tenant));
  if (operation.method != "GET" && !operation.checks_write_access) {
    RETURN_IF_ERROR(check_may_write(call.principal));
  }
  if (!call.request.if_match.empty() && operation.method != "GET" && !operation.is_conditional) {
    return make_error(ErrorCode::invalid_argument, "{} does not support the header If-Match",
                      operation.id);
  }
  // A creation always fails if the resource exists.
  if (!call.request.if_none_match.empty() && operation.method != "GET" &&
      !operation.is_conditional && operation.success_status != HttpStatus::created) {
    return make_error(ErrorCode::invalid_argument, "{} does not support the header If-None-Match",
                      operation.id);
  }
  return {};
}

Expected<void> run_operation(ApiCall& call) {
  const ApiOperation& operation = *call.operation;
  const bool reads_secret =
      operation.access == OperationAccess::tenant_secret && operation.method == "GET";
  if (reads_secret) call.record_secret_read(call.make_audit_entry(""));
  return operation.handler(call);
}

// A later change can make the repeat of an applied request invalid, but a 4xx status would say that
// the request has changed nothing.
Expected<void> run_operation_or_repeat(ApiCall& call) {
  const ApiOperation& operation = *call.operation;
  if (!operation.has_raw_body) call.body = FieldReader(std::move(call.raw_body));
  const Expected<void> permission = check_operation(call);
  Expected<void> result = permission ? run_operation(call) : permission;
  if (result || !call.is_store_available || operation.has_raw_body || !call.is_applied_repeat())
    return result;
  const ResourceType* type = call.resource_type;
  if (!permission && operation.success_status == HttpStatus::created) {
    // The handler, which reads the name of a new resource, has not run.
    call.resource =
        type->qualify_name(call.resource.tenant, call.body.read_required("name", type->parse_name));
  }
  if (returns_route_count(operation)) return send_route_count(call);
  // Among a resource's changes, only those that respond with it have a named schema.
  if (type != nullptr && !operation.result.value_name.empty()) return call.send_changed_resource();
  call.send_response({HttpStatus::no_content});
  return {};
}

}  // namespace

Router::Router(const std::vector<ApiOperation>& operations) {
  for (const ApiOperation& operation : operations) {
    routes_.push_back({&operation, absl::StrSplit(operation.path, '/', absl::SkipEmpty())});
  }
}

Expected<void> Router::dispatch_call(ApiCall& call, Expected<nlohmann::json> body) const {
  const HttpRequest& request = call.request;
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) {
    return make_error(ErrorCode::invalid_argument, "{} is not a valid path",
                      quote_text(request.target));
  }
  const Segments path(url->segments().begin(), url->segments().end());
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    if (!matches_path(route.segments, path)) continue;
    allowed_methods.push_back(route.operation->method);
    if (route.operation->method != request.method) continue;
    call.operation = route.operation;
    call.resource_type = route.operation->resource_type;
    ASSIGN_OR_RETURN(call.resource,
                     parse_path_parameters(route.segments, path, call.resource_type));
    ASSIGN_OR_RETURN(call.query, parse_query(*url));
    ASSIGN_OR_RETURN(call.raw_body, std::move(body));
    return run_operation_or_repeat(call);
  }
  if (allowed_methods.empty()) {
    return make_error(ErrorCode::not_found, "the API has no path {}", quote_text(url->path()));
  }
  call.send_response(make_method_error_response(request.method, allowed_methods));
  return {};
}

}  // namespace ipsecgw
