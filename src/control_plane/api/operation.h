// One method on one path of the API.
#pragma once

#include <functional>

#include "control_plane/api/fields/field_spec.h"
#include "control_plane/api/http/http_message.h"

namespace ipsecgw {

struct ApiCall;
struct ResourceType;

// Either returns an error, which becomes the response, or arranges one response to the call.
using OperationHandler = std::function<Expected<void>(ApiCall&)>;

// Which tokens may call an operation. A read-only token may only GET, and never a secret.
enum class OperationAccess {
  tenant,         // Operators, and the tenant that the path names.
  tenant_secret,  // The same. The response has a secret, so the audit log records the call.
  operator_only,
};

struct ApiOperation {
  std::string id;  // Such as "create_tunnel".
  std::string method;
  // "{tenant}" matches ApiCall::resource.tenant, and any other parameter resource.name.
  std::string path;
  std::string summary;
  OperationAccess access = OperationAccess::operator_only;
  OperationHandler handler;
  FieldSpecs query;
  FieldSpecs body;
  FieldSpec result;  // Not used with HttpStatus::no_content.
  HttpStatus success_status = HttpStatus::ok;
  bool is_conditional = false;       // Takes If-None-Match with GET, and otherwise If-Match.
  bool has_raw_body = false;         // The body is in ApiCall::raw_body, not in ApiCall::body.
  bool checks_write_access = false;  // The handler refuses a read-only token, not the router.
  const ResourceType* resource_type = nullptr;
};

inline constexpr std::size_t max_apply_resource_count = 1000;

// Returns the form of an error response.
[[nodiscard]] FieldSpec make_problem_spec();

// Returns every operation of the API.
[[nodiscard]] const std::vector<ApiOperation>& get_api_operations();

// The parts of get_api_operations() that are not derived from a ResourceType.
[[nodiscard]] std::vector<ApiOperation> make_cluster_operations();
[[nodiscard]] std::vector<ApiOperation> make_monitoring_operations();
[[nodiscard]] ApiOperation make_apply_operation();
[[nodiscard]] ApiOperation make_audit_operation();
[[nodiscard]] ApiOperation make_capacity_operation();
[[nodiscard]] ApiOperation make_frontend_operation();

}  // namespace ipsecgw
