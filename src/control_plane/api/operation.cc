#include "control_plane/api/operation.h"

#include "control_plane/api/connection_log_operation.h"
#include "control_plane/api/openapi.h"
#include "control_plane/api/resource_operations.h"
#include "control_plane/api/usage_operation.h"

namespace ipsecgw {
namespace {

std::vector<ApiOperation> make_api_operations() {
  std::vector<ApiOperation> operations;
  const auto append_operations = [&](const std::vector<ApiOperation>& group) {
    operations.insert(operations.end(), group.begin(), group.end());
  };
  for (const ResourceType& type : get_resource_types()) {
    append_operations(make_resource_operations(type));
  }
  append_operations(make_cluster_operations());
  append_operations(make_monitoring_operations());
  append_operations({make_apply_operation(), make_audit_operation(), make_usage_operation(),
                     make_usage_entries_operation(), make_frontend_operation(),
                     make_connection_log_operation(), make_capacity_operation(),
                     make_openapi_operation()});
  return operations;
}

}  // namespace

FieldSpec make_problem_spec() {
  return make_schema_spec(
      "Problem", {{"status", FieldType::integer, "The HTTP status code"},
                  {"title", FieldType::text, "The HTTP reason phrase"},
                  {"code", FieldType::text, "The kind of error, such as invalid_argument"},
                  {"detail", FieldType::text, "What is wrong"},
                  {"field", FieldType::text, "The input field at fault", FieldFlag::omittable}});
}

const std::vector<ApiOperation>& get_api_operations() {
  static const std::vector<ApiOperation> operations = make_api_operations();
  return operations;
}

}  // namespace ipsecgw
