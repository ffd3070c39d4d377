#include "control_plane/ike/selector_coverage.h"

#include <algorithm>
#include <array>

namespace ipsecgw::ike {
namespace {

// For each address family, of whole pairs and of remainders alike.
constexpr std::size_t max_group_count = 16;

using Number = __uint128_t;

// Inclusive.
struct Range {
  Number first;
  Number last;

  auto operator<=>(const Range&) const = default;
};
// Ascending and disjoint.
using Ranges = std::vector<Range>;

// Every packet between an element of local and an element of remote.
struct RangePair {
  Ranges local;
  Ranges remote;
};

Number to_number(const IpAddress& address) {
  Number number = 0;
  for (const std::uint8_t byte : address.get_bytes()) number = number << 8U | byte;
  return number;
}

IpAddress to_address(Number number, AddressFamily family) {
  std::array<std::uint8_t, IpAddress::ipv6_size> bytes{};
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, number >>= 8U)
    *byte = static_cast<std::uint8_t>(number);
  return family == AddressFamily::ipv4
             ? IpAddress::read_ipv4(&bytes[IpAddress::ipv6_size - IpAddress::ipv4_size])
             : IpAddress::read_ipv6(bytes.data());
}

// Adjacent ranges stay apart, so that each prefix of a policy stays one selector.
Ranges merge_overlaps(std::vector<Range> ranges) {
  std::sort(ranges.begin(), ranges.end());
  Ranges merged;
  for (const Range& range : ranges) {
    if (!merged.empty() && range.first <= merged.back().last) {
      merged.back().last = std::max(merged.back().last, range.last);
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

RangePair to_ranges(const ChildSelectors& selectors, AddressFamily family) {
  const auto convert_list = [&](const SelectorList& list) {
    std::vector<Range> ranges;
    for (const TrafficSelector& selector : list) {
      if (selector.first_address.get_family() == family)
        ranges.push_back({to_number(selector.first_address), to_number(selector.last_address)});
    }
    return merge_overlaps(std::move(ranges));
  };
  return {convert_list(selectors.local), convert_list(selectors.remote)};
}

std::span<const Range> find_overlaps(const Ranges& ranges, const Range& range) {
  const auto begin = std::ranges::lower_bound(ranges, range.first, {}, &Range::last);
  return {begin, std::ranges::upper_bound(begin, ranges.end(), range.last, {}, &Range::first)};
}

Ranges subtract_ranges(const Ranges& ranges, const Ranges& others) {
  Ranges difference;
  for (const Range& range : ranges) {
    const std::span<const Range> overlaps = find_overlaps(others, range);
    Number first = range.first;
    for (const Range& other : overlaps) {
      if (first < other.first) difference.push_back({first, other.first - 1});
      first = other.last + 1;
    }
    if (overlaps.empty() || overlaps.back().last < range.last)
      difference.push_back({first, range.last});
  }
  return difference;
}

// Returns the remote addresses of the children that have an address of local.
Ranges collect_remote_ranges(const std::vector<RangePair>& children, const Range& local) {
  std::vector<Range> ranges;
  for (const RangePair& child : children) {
    if (!find_overlaps(child.local, local).empty())
      ranges.insert(ranges.end(), child.remote.begin(), child.remote.end());
  }
  return merge_overlaps(std::move(ranges));
}

// Divides local so that each child has all addresses of a segment or none.
Ranges split_at_children(const std::vector<RangePair>& children, const Range& local) {
  std::vector<Number> last_addresses{local.last};
  for (const RangePair& child : children) {
    for (const Range& range : find_overlaps(child.local, local)) {
      if (range.first > local.first) last_addresses.push_back(range.first - 1);
      if (range.last < local.last) last_addresses.push_back(range.last);
    }
  }
  std::ranges::sort(last_addresses);
  Ranges segments;
  for (const Number last : last_addresses) {
    if (segments.empty() || segments.back().last != last)
      segments.push_back({segments.empty() ? local.first : segments.back().last + 1, last});
  }
  return segments;
}

// Collects the local ranges that lack the same remote ranges.
class RangeGroups {
 public:
  // continues_prefix: local is in the same required selector as the addresses before it.
  void add_pair(const Range& local, const Ranges& remote, bool continues_prefix) {
    if (remote.empty()) return;
    const auto group = std::ranges::find(groups_, remote, &RangePair::remote);
    if (group == groups_.end()) {
      is_truncated_ = groups_.size() == max_group_count;
      if (!is_truncated_) groups_.push_back({{local}, remote});
    } else if (continues_prefix && group->local.back().last + 1 == local.first) {
      group->local.back().last = local.last;
    } else {
      group->local.push_back(local);
    }
  }

  void append_selectors(AddressFamily family, std::vector<ChildSelectors>& output) {
    for (const RangePair& group : groups_)
      output.push_back({to_prefixes(group.local, family), to_prefixes(group.remote, family)});
  }

  [[nodiscard]] bool is_truncated() const { return is_truncated_; }

 private:
  SelectorList to_prefixes(const Ranges& ranges, AddressFamily family) {
    SelectorList prefixes;
    for (const Range& range : ranges) {
      for (Number first = range.first;;) {
        if (prefixes.size() == ChildSelectors::max_list_size) {
          is_truncated_ = true;
          return prefixes;
        }
        Number host_mask = ~first & (first - 1);  // The trailing zero bits of first.
        while ((first | host_mask) > range.last) host_mask >>= 1U;
        prefixes.push_back({to_address(first, family), to_address(first | host_mask, family)});
        if ((first | host_mask) == range.last) break;
        first += host_mask + 1;
      }
    }
    return prefixes;
  }

  std::vector<RangePair> groups_;
  bool is_truncated_ = false;
};

void add_missing_selectors(const ChildSelectors& required_selectors,
                           std::span<const ChildSelectors* const> covered, AddressFamily family,
                           MissingSelectors& missing) {
  const RangePair required = to_ranges(required_selectors, family);
  if (required.local.empty() || required.remote.empty()) return;
  std::vector<RangePair> children;
  for (const ChildSelectors* selectors : covered) children.push_back(to_ranges(*selectors, family));

  RangeGroups whole_pairs;
  RangeGroups remainders;
  for (const Range& local : required.local) {
    const Ranges reached = collect_remote_ranges(children, local);
    Ranges overlapped;
    Ranges whole;
    for (const Range& remote : required.remote)
      (find_overlaps(reached, remote).empty() ? whole : overlapped).push_back(remote);
    if (!whole_pairs.is_truncated()) whole_pairs.add_pair(local, whole, /*continues_prefix=*/false);
    if (overlapped.empty()) continue;
    for (const Range& segment : split_at_children(children, local)) {
      if (remainders.is_truncated()) break;
      remainders.add_pair(segment,
                          subtract_ranges(overlapped, collect_remote_ranges(children, segment)),
                          /*continues_prefix=*/segment.first != local.first);
    }
  }
  whole_pairs.append_selectors(family, missing.whole_pairs);
  remainders.append_selectors(family, missing.remainders);
  missing.is_truncated =
      missing.is_truncated || whole_pairs.is_truncated() || remainders.is_truncated();
}

}  // namespace

ChildSelectors keep_unrestricted_selectors(ChildSelectors selectors) {
  const auto is_restricted = [](const TrafficSelector& selector) {
    return selector != TrafficSelector{selector.first_address, selector.last_address};
  };
  std::erase_if(selectors.local, is_restricted);
  std::erase_if(selectors.remote, is_restricted);
  return selectors;
}

MissingSelectors find_missing_selectors(const ChildSelectors& required,
                                        std::span<const ChildSelectors* const> covered) {
  MissingSelectors missing;
  for (const AddressFamily family : {AddressFamily::ipv4, AddressFamily::ipv6})
    add_missing_selectors(required, covered, family, missing);
  return missing;
}

}  // namespace ipsecgw::ike
