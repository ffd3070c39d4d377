#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

// Returns list, create, get, update, delete, export and the actions of type, which must outlive
// them.
[[nodiscard]] std::vector<ApiOperation> make_resource_operations(const ResourceType& type);

// Returns the form of a resource in apply and export.
[[nodiscard]] FieldSpec make_declaration_spec(const ResourceType& type);

}  // namespace ipsecgw
