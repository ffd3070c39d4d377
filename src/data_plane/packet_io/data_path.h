#pragma once

#include <cstdint>

namespace ipsecgw {

// Each front end and each node has its own. Every combination carries traffic, so a cluster can
// change one process at a time.
enum class DataPath : std::uint8_t { relay, direct, dpdk };

}  // namespace ipsecgw
