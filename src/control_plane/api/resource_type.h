// The one description of a kind of resource. Its REST operations, their authorization and OpenAPI
// schemas, its CLI commands, and its part in apply and export are all derived from it.
#pragma once

#include "control_plane/api/fields/field_table.h"
#include "control_plane/api/operation.h"
#include "control_plane/api/resource_source.h"

namespace ipsecgw {

// An operation at RESOURCE_PATH/name, and the CLI command `ipsecgw NOUN name`. The command prints
// the result's field "content" if there is one, and otherwise every field.
struct ResourceAction {
  std::string name;
  std::string method;  // "GET" or "POST".
  std::string summary;
  OperationAccess access = OperationAccess::operator_only;
  OperationHandler handler;
  FieldSpecs parameters;  // Of the query for GET, and of the body for POST.
  FieldSpecs result;      // Empty if the response is the resource.
  std::string example;    // CLI arguments after the command's name.
};

// Which parts of a QualifiedName a resource has. The other part is empty.
enum class ResourceScope { tenant_itself, within_tenant, cluster };

// The parts of an AdminRequest that an update fills.
struct UpdateDraft {
  RecordMessage* record = nullptr;
  google::protobuf::RepeatedPtrField<std::string>* paths = nullptr;
};

struct ResourceType {
  std::string noun;     // Singular. Paths have it with an appended "s".
  std::string summary;  // Completes "Create ...", such as "a site-to-site tunnel".
  ResourceScope scope = ResourceScope::within_tenant;
  Expected<std::string> (*parse_name)(std::string_view) = parse_resource_name;
  std::string namesake_noun;  // If set, a resource of that type and the same name must exist.
  std::vector<ResourceField> fields;  // Without "tenant" and "name".
  ResourceSource source;

  // Each selects the change of request and sets the record's identity. A type without the function
  // lacks the operation. The fields then fill the returned record.
  std::function<RecordMessage*(proto::AdminRequest&, const QualifiedName&, RandomSource&)>
      begin_creation;
  std::function<UpdateDraft(proto::AdminRequest&, const RecordMessage& current_record)>
      begin_update;
  std::function<void(proto::AdminRequest&, const QualifiedName&)> request_deletion;
  // Required if a field is a creation result. Fails unless the results, which a repeated request
  // has generated again, are those of the stored record.
  Expected<void> (*check_creation_results)(const RecordMessage&, const nlohmann::json&) = nullptr;

  std::vector<ResourceAction> actions;
  // Applies to creation and deletion. A tenant can always read and update its resources.
  OperationAccess lifecycle_access = OperationAccess::tenant;
  bool is_declarative = true;  // Apply and export cover it.

  std::vector<std::string> columns;          // Of the CLI's table, after "tenant" and "name".
  std::vector<std::string> creation_fields;  // What `create` prints after them. Empty means all.
  // For the CLI's help: a name such as "acme/office", and the options that follow it.
  std::string example_name;
  std::string creation_example;
  std::string update_example;

  [[nodiscard]] std::string get_collection_name() const { return noun + "s"; }
  // Returns "tenant" and "name", or "name" alone.
  [[nodiscard]] FieldSpecs get_name_specs() const;
  [[nodiscard]] FieldSpecs get_setting_specs() const;
  [[nodiscard]] FieldSpecs get_mutable_setting_specs() const;
  // Returns the query parameters that select the items of a list.
  [[nodiscard]] FieldSpecs get_filter_specs() const;

  // own_name is the value of the field "name". tenant is used only within a tenant.
  [[nodiscard]] QualifiedName qualify_name(std::string tenant, std::string own_name) const;
  // Fails with ErrorCode::not_found.
  [[nodiscard]] Expected<const RecordMessage*> find_record(const ClusterState& state,
                                                           const QualifiedName& name) const;
};

// Returns every type. One whose resources refer to another's comes after it.
[[nodiscard]] const std::vector<ResourceType>& get_resource_types();
// Returns null if no type has that noun.
[[nodiscard]] const ResourceType* find_resource_type(std::string_view noun);

// Returns "tenant/name", or the one part that name has.
[[nodiscard]] std::string format_resource_name(const QualifiedName& name);

// Sets the fields tenant and name of a record or request.
template <typename Message>
Message* set_resource_name(Message* message, const QualifiedName& name) {
  message->set_tenant(name.tenant);
  message->set_name(name.name);
  return message;
}

}  // namespace ipsecgw
