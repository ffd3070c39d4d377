// Traffic selectors and their narrowing (RFC 7296, sections 2.9 and 3.13).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "shared/common/address.h"

namespace ipsecgw::ike {

// Both ranges are inclusive, and both addresses have the same family.
struct TrafficSelector {
  IpAddress first_address;
  IpAddress last_address;
  std::uint8_t ip_protocol = 0;  // 0 matches every protocol.
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0xffff;

  [[nodiscard]] bool contains(const TrafficSelector& other) const;
  // Returns the longest prefix that has all of its addresses.
  [[nodiscard]] IpPrefix get_covering_prefix() const;
  [[nodiscard]] std::string to_string() const;
  bool operator==(const TrafficSelector&) const = default;
};

using SelectorList = std::vector<TrafficSelector>;

[[nodiscard]] bool overlaps_any(const TrafficSelector& selector, const SelectorList& others);

// The traffic of one child: every packet between an element of local and an element of remote.
struct ChildSelectors {
  static constexpr std::size_t max_list_size = 255;  // The count on the wire has one byte.

  SelectorList local;
  SelectorList remote;

  [[nodiscard]] static ChildSelectors from_prefixes(std::span<const IpPrefix> local_prefixes,
                                                    std::span<const IpPrefix> remote_prefixes);

  [[nodiscard]] bool is_empty() const { return local.empty() || remote.empty(); }
  [[nodiscard]] std::size_t get_count() const { return local.size() + remote.size(); }
  // Whether each selector of other lies within one selector of this object.
  [[nodiscard]] bool contains(const ChildSelectors& other) const;
  // Whether some packet matches both.
  [[nodiscard]] bool overlaps(const ChildSelectors& other) const;
  // Returns the intersection with allowed, without selectors that lie within another.
  [[nodiscard]] ChildSelectors narrow_to(const ChildSelectors& allowed) const;
  [[nodiscard]] std::string to_string() const;
  bool operator==(const ChildSelectors&) const = default;
};

}  // namespace ipsecgw::ike
