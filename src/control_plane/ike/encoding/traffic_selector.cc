#include "control_plane/ike/encoding/traffic_selector.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <bit>
#include <optional>

namespace ipsecgw::ike {
namespace {

// OPAQUE, the range from 65535 to 0, lies only within itself and ANY (RFC 7296, section 3.13.1).
bool has_ports_within(const TrafficSelector& inner, const TrafficSelector& outer) {
  constexpr std::pair<std::uint16_t, std::uint16_t> any_ports{0, 0xffff};
  constexpr std::pair<std::uint16_t, std::uint16_t> opaque_ports{0xffff, 0};
  const std::pair outer_ports{outer.first_port, outer.last_port};
  if (std::pair{inner.first_port, inner.last_port} == opaque_ports) {
    return outer_ports == opaque_ports || outer_ports == any_ports;
  }
  return outer.first_port <= inner.first_port && inner.first_port <= inner.last_port &&
         inner.last_port <= outer.last_port;
}

// Addresses are ordered by family first, so ranges of different families never intersect.
std::optional<TrafficSelector> intersect_selectors(const TrafficSelector& left,
                                                   const TrafficSelector& right) {
  if (left.ip_protocol != 0 && right.ip_protocol != 0 && left.ip_protocol != right.ip_protocol) {
    return std::nullopt;
  }
  const TrafficSelector common{.first_address = std::max(left.first_address, right.first_address),
                               .last_address = std::min(left.last_address, right.last_address),
                               .ip_protocol = std::max(left.ip_protocol, right.ip_protocol),
                               .first_port = std::max(left.first_port, right.first_port),
                               .last_port = std::min(left.last_port, right.last_port)};
  if (common.first_address > common.last_address || !has_ports_within(common, left) ||
      !has_ports_within(common, right)) {
    return std::nullopt;
  }
  return common;
}

bool is_within_any(const TrafficSelector& selector, const SelectorList& others) {
  return std::ranges::any_of(others, [&](const auto& other) { return other.contains(selector); });
}

bool is_subset(const SelectorList& inner, const SelectorList& outer) {
  return std::ranges::all_of(inner,
                             [&](const auto& element) { return is_within_any(element, outer); });
}

// A selector's addresses as integers, without their family. They rule out most of the pairs of two
// long lists faster than a comparison of the selectors.
struct NumericRange {
  explicit NumericRange(const TrafficSelector& selector)
      : first(to_integer(selector.first_address)), last(to_integer(selector.last_address)) {}

  static absl::uint128 to_integer(const IpAddress& address) {
    absl::uint128 value = 0;
    for (const std::uint8_t byte : address.get_bytes()) value = value << 8 | byte;
    return value;
  }
  [[nodiscard]] bool overlaps(const NumericRange& other) const {
    return first <= other.last && other.first <= last;
  }

  absl::uint128 first;
  absl::uint128 last;
};

SelectorList narrow_list(const SelectorList& offered, const SelectorList& allowed) {
  const std::vector<NumericRange> allowed_ranges(allowed.begin(), allowed.end());
  SelectorList narrowed;
  std::vector<NumericRange> narrowed_ranges;  // Also of selectors that a later one has absorbed.
  for (const TrafficSelector& offered_selector : offered) {
    const NumericRange offered_range(offered_selector);
    for (std::size_t index = 0; index < allowed.size(); ++index) {
      if (!offered_range.overlaps(allowed_ranges[index])) continue;
      const auto common = intersect_selectors(offered_selector, allowed[index]);
      if (!common) continue;
      const NumericRange range(*common);
      if (std::ranges::any_of(narrowed_ranges,
                              [&](const auto& other) { return range.overlaps(other); })) {
        if (is_within_any(*common, narrowed)) continue;
        std::erase_if(narrowed, [&](const auto& element) { return common->contains(element); });
      }
      if (narrowed.size() == ChildSelectors::max_list_size) return narrowed;
      narrowed.push_back(*common);
      narrowed_ranges.push_back(range);
    }
  }
  return narrowed;
}

SelectorList convert_prefixes(std::span<const IpPrefix> prefixes) {
  SelectorList selectors;
  for (const IpPrefix& prefix : prefixes) {
    selectors.push_back({prefix.address, prefix.get_last_address()});
  }
  return selectors;
}

std::string format_list(const SelectorList& selectors) {
  constexpr std::size_t max_shown_count = 8;
  if (selectors.empty()) return "none";
  std::string text = selectors.front().to_string();
  for (std::size_t index = 1; index < std::min(selectors.size(), max_shown_count); ++index) {
    text += " " + selectors[index].to_string();
  }
  if (selectors.size() > max_shown_count) {
    text += fmt::format(" and {} more", selectors.size() - max_shown_count);
  }
  return text;
}

}  // namespace

bool overlaps_any(const TrafficSelector& selector, const SelectorList& others) {
  return std::ranges::any_of(
      others, [&](const auto& other) { return intersect_selectors(selector, other).has_value(); });
}

bool TrafficSelector::contains(const TrafficSelector& other) const {
  return first_address <= other.first_address && other.last_address <= last_address &&
         (ip_protocol == 0 || ip_protocol == other.ip_protocol) && has_ports_within(other, *this);
}

IpPrefix TrafficSelector::get_covering_prefix() const {
  const ByteSpan first = first_address.get_bytes();
  const ByteSpan last = last_address.get_bytes();
  unsigned length = 0;
  for (std::size_t index = 0; index < first.size() && length == 8 * index; ++index)
    length += std::countl_zero(static_cast<std::uint8_t>(first[index] ^ last[index]));
  return {first_address.fill_host_bits(length, false), static_cast<std::uint8_t>(length)};
}

std::string TrafficSelector::to_string() const {
  const IpPrefix prefix = get_covering_prefix();
  std::string text =
      prefix.address == first_address && prefix.get_last_address() == last_address
          ? fmt::format("{}/{}", first_address.to_string(), prefix.length)
          : fmt::format("{}-{}", first_address.to_string(), last_address.to_string());
  if (*this != TrafficSelector{first_address, last_address}) {
    text += fmt::format("[{}/{}-{}]", ip_protocol, first_port, last_port);
  }
  return text;
}

ChildSelectors ChildSelectors::from_prefixes(std::span<const IpPrefix> local_prefixes,
                                             std::span<const IpPrefix> remote_prefixes) {
  return {convert_prefixes(local_prefixes), convert_prefixes(remote_prefixes)};
}

bool ChildSelectors::contains(const ChildSelectors& other) const {
  return is_subset(other.local, local) && is_subset(other.remote, remote);
}

bool ChildSelectors::overlaps(const ChildSelectors& other) const {
  const auto has_overlap = [](const SelectorList& left, const SelectorList& right) {
    return std::ranges::any_of(left,
                               [&](const auto& selector) { return overlaps_any(selector, right); });
  };
  return has_overlap(local, other.local) && has_overlap(remote, other.remote);
}

ChildSelectors ChildSelectors::narrow_to(const ChildSelectors& allowed) const {
  return {narrow_list(local, allowed.local), narrow_list(remote, allowed.remote)};
}

std::string ChildSelectors::to_string() const {
  return fmt::format("local {}, remote {}", format_list(local), format_list(remote));
}

}  // namespace ipsecgw::ike
