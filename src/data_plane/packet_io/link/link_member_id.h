#pragma once

#include <cstdint>

namespace ipsecgw {

// Names one LinkPort. A process creates at most one port under an ID, because a second one would
// restart the segment counters. A node therefore creates new ports when it draws a new OwnerId.
enum class LinkMemberId : std::uint64_t {};

// How a worker names a front end.
using FrontendId = LinkMemberId;

}  // namespace ipsecgw
