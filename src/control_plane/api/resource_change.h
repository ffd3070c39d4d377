// Turns the body of a creation or update into a request to the scheduler. It checks all that needs
// no other record, and what the principal may set.
#pragma once

#include "control_plane/api/api_call.h"

namespace ipsecgw {

struct ResourceChange {
  proto::AdminRequest request;
  std::vector<std::string> changed_fields;  // Of an update: those that get another value or lock.
  nlohmann::json creation_results;
};

// One resource that call creates or updates.
struct ChangeTarget {
  ApiCall& call;
  const ResourceType& type;
  QualifiedName name;
  FieldReader& body;  // The caller has read the resource's name from it.
  std::size_t change_index = 0;
  bool is_declaration = false;  // See FieldInput.
};

[[nodiscard]] Expected<ResourceChange> prepare_creation(const ChangeTarget& target);
// An omitted field keeps its value. A field that the principal cannot change may have its present
// value. The update is conditional on the call's If-Match and If-None-Match headers.
[[nodiscard]] Expected<ResourceChange> prepare_update(const ChangeTarget& target,
                                                      const RecordMessage& current_record);
[[nodiscard]] Expected<proto::AdminRequest> prepare_deletion(const ChangeTarget& target);

// verb is "create" or "update".
[[nodiscard]] proto::AuditEntry make_change_audit_entry(const ChangeTarget& target,
                                                        std::string_view verb, std::string details);

// Returns an ApiOperation::id such as "create_operator_token".
[[nodiscard]] std::string make_operation_id(std::string_view verb, std::string_view noun);

}  // namespace ipsecgw
