// The attributes of a netlink message from the kernel.
#pragma once

#include <libmnl/libmnl.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "shared/common/bytes.h"

namespace ipsecgw {

[[nodiscard]] inline ByteSpan get_attributes(const nlmsghdr& message, std::size_t header_size) {
  return {static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_offset(&message, header_size)),
          static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_tail(&message))};
}

// Returns the attribute's payload, which is empty if it is absent.
[[nodiscard]] inline ByteSpan find_attribute(ByteSpan attributes, std::uint16_t type) {
  while (!attributes.empty()) {
    const auto* attribute = reinterpret_cast<const nlattr*>(attributes.data());
    if (mnl_attr_get_type(attribute) == type) {
      return attributes.subspan(sizeof(nlattr), mnl_attr_get_payload_len(attribute));
    }
    attributes = attributes.subspan(MNL_ALIGN(mnl_attr_get_len(attribute)));
  }
  return {};
}

// Returns zero if the attribute is absent.
template <typename Value>
[[nodiscard]] Value read_attribute(ByteSpan attributes, std::uint16_t type) {
  Value value{};
  const ByteSpan payload = find_attribute(attributes, type);
  if (payload.size() >= sizeof(value)) std::memcpy(&value, payload.data(), sizeof(value));
  return value;
}

[[nodiscard]] inline std::string read_text_attribute(ByteSpan attributes, std::uint16_t type) {
  const ByteSpan payload = find_attribute(attributes, type);
  return {payload.begin(), std::ranges::find(payload, 0)};
}

}  // namespace ipsecgw
