// The JSON forms of a resource.
#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

using FieldSelection = std::vector<const ResourceField*>;

// Returns the fields of an ordinary response to principal. None is a secret.
[[nodiscard]] FieldSelection select_visible_fields(const ResourceType& type,
                                                   const Principal& principal);
// Returns the settings from which apply would create the resource again.
[[nodiscard]] FieldSelection select_exported_fields(const ResourceType& type,
                                                    const Principal& principal, bool has_secrets);

// Describes resources of one type by their names and the selected fields.
class ResourceFormatter {
 public:
  ResourceFormatter(const ResourceType& type, const FieldSelection& fields,
                    const ControllerContext& context);

  // Omits each optional setting that has its default from later results.
  void omit_defaults();

  // The result is valid until the next call.
  [[nodiscard]] nlohmann::json& describe_resource(const QualifiedName& name,
                                                  const RecordMessage& record);

 private:
  [[nodiscard]] bool is_default(const ResourceField& field, const RecordMessage& record,
                                const nlohmann::json& value);

  const ResourceType& type_;
  FieldSelection fields_;
  const ControllerContext& context_;
  bool omits_defaults_ = false;
  std::map<const ResourceField*, nlohmann::json> defaults_;
  nlohmann::json result_;  // Reused, so that a list allocates its keys once.
};

}  // namespace ipsecgw
