// The hosts beyond the routers that answer a front-end group's probes.
#pragma once

#include <string_view>
#include <vector>

#include "data_plane/edge_probes/edge_side.h"
#include "shared/common/address.h"

namespace ipsecgw {

class FieldReader;

inline constexpr PerEdgeSide<std::string_view> responder_field_names{"peer_responders",
                                                                     "tenant_responders"};
inline constexpr std::size_t max_responder_count = 8;  // On each side.

// A responder with icmp_responder_port answers ICMP echo, and any other answers UDP echo.
using Responders = PerEdgeSide<std::vector<Endpoint>>;

// Each field is `none`, or a list of ADDRESS and ADDRESS:PORT in the family of that side's source.
// condition is empty if the fields are optional. Otherwise it completes "is required with", unless
// the source is a loopback address, which has no outside link.
[[nodiscard]] Responders read_responders(FieldReader& reader, const PerEdgeSide<IpAddress>& sources,
                                         std::string_view condition);

}  // namespace ipsecgw
