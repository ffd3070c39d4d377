// The two outward sides of a gateway: toward customers' devices, and toward tenants' VTEPs.
#pragma once

#include <array>
#include <cstddef>

namespace ipsecgw {

// Values of EdgePath.side_index, and indexes into PerEdgeSide.
inline constexpr std::size_t peer_side_index = 0;
inline constexpr std::size_t tenant_side_index = 1;
inline constexpr std::size_t edge_side_count = 2;

template <typename Value>
using PerEdgeSide = std::array<Value, edge_side_count>;

}  // namespace ipsecgw
