// The interfaces that a role file names for each side.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "data_plane/edge_probes/edge_side.h"
#include "shared/common/error.h"

namespace ipsecgw {

class FieldReader;

inline constexpr PerEdgeSide<std::string_view> interface_field_names{"peer_interfaces",
                                                                     "tenant_interfaces"};
inline constexpr std::size_t max_outside_interface_count = 15;  // On each side.

using OutsideInterfaces = PerEdgeSide<std::vector<std::string>>;

// condition is empty if the fields are optional. Otherwise it completes "is required with".
[[nodiscard]] OutsideInterfaces read_outside_interfaces(FieldReader& reader,
                                                        std::string_view role_name,
                                                        std::string_view condition);

// Fails if an interface does not exist, or if one toward VTEPs has an MTU below underlay_mtu.
[[nodiscard]] Expected<void> check_outside_interfaces(const OutsideInterfaces& interfaces,
                                                      std::size_t underlay_mtu);

// Returns an empty text unless a side has interfaces of which none has a carrier. Never blocks.
[[nodiscard]] std::string find_interface_problem(const OutsideInterfaces& interfaces);

}  // namespace ipsecgw
