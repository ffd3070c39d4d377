#pragma once

#include <span>
#include <string>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

using PrefixMessages = google::protobuf::RepeatedPtrField<proto::IpPrefix>;

[[nodiscard]] inline bool contains_address(std::span<const IpPrefix> prefixes,
                                           const IpAddress& address) {
  return std::ranges::any_of(prefixes,
                             [&](const IpPrefix& prefix) { return prefix.contains(address); });
}

[[nodiscard]] inline std::vector<std::string> format_prefixes(const PrefixMessages& prefixes) {
  std::vector<std::string> texts;
  for (const proto::IpPrefix& prefix : prefixes) texts.push_back(to_ip_prefix(prefix).to_string());
  return texts;
}

}  // namespace ipsecgw
