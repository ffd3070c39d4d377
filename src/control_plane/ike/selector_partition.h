// Divides the selectors of one child among several, so that devices accept each message.
#pragma once

#include "control_plane/ike/encoding/traffic_selector.h"

namespace ipsecgw::ike {

// strongSwan drops a message above 10,000 bytes by default. The rest is for the other payloads.
inline constexpr std::size_t max_selector_byte_count = 7600;

// Removes the selectors of a family that the other side lacks, since they match no packet.
[[nodiscard]] ChildSelectors keep_common_families(const ChildSelectors& selectors);

// Returns parts that together match the same packets as selectors, IPv4 first. Each fits two TS
// payloads and max_selector_byte_count. Selectors that fit are returned unchanged. Neither
// selectors nor the result is empty.
[[nodiscard]] std::vector<ChildSelectors> partition_selectors(const ChildSelectors& selectors);

}  // namespace ipsecgw::ike
