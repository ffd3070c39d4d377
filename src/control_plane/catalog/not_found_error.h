// The errors for a name that does not exist. kind, such as "tunnel", is also the field at fault.
#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

[[nodiscard]] inline tl::unexpected<Error> make_not_found_error(std::string_view kind,
                                                                const std::string& name) {
  return make_field_error(ErrorCode::not_found, kind, "'{}' does not exist", name);
}

[[nodiscard]] inline tl::unexpected<Error> make_not_found_error(std::string_view kind,
                                                                const QualifiedName& name) {
  return make_not_found_error(kind, fmt::format("{}/{}", name.tenant, name.name));
}

}  // namespace ipsecgw
