#pragma once

#include "control_plane/api/fields/field_table.h"
#include "control_plane/store/gateway_id.h"

namespace ipsecgw {

// It is a setting, so that a resource that is created from an export keeps its devices.
template <typename Record>
void add_gateway_id_field(FieldTable<Record>& fields, GatewayIdKind kind) {
  fields.add_setting(
      {"gateway_id", FieldType::text,
       "The gateway's IKE identity, from an export (default: a new one)", FieldFlag::immutable,
       "IDENTITY"},
      "gateway_id", [kind](std::string_view text) { return parse_gateway_id(kind, text); },
      [](Record& record, const std::string& id, FieldInput& input) {
        record.set_gateway_id(id);
        // Another tenant's devices may still ask for the identity of a deleted resource.
        if (input.current_record == nullptr && !input.principal.is_operator() &&
            !is_gateway_id_of_tenant(id, record.tenant())) {
          input.body.reject_field(
              "gateway_id", "is not known to be this tenant's, so only an operator can set it");
        }
      },
      &Record::gateway_id);
}

}  // namespace ipsecgw
