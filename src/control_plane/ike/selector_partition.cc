#include "control_plane/ike/selector_partition.h"

#include <algorithm>

namespace ipsecgw::ike {
namespace {

bool is_ipv4_selector(const TrafficSelector& selector) { return selector.first_address.is_ipv4(); }

// RFC 7296, section 3.13.1.
std::size_t get_byte_count(const TrafficSelector& selector) {
  return is_ipv4_selector(selector) ? 16 : 40;
}

std::size_t get_byte_count(const SelectorList& selectors) {
  std::size_t byte_count = 0;
  for (const TrafficSelector& selector : selectors) byte_count += get_byte_count(selector);
  return byte_count;
}

SelectorList keep_families(SelectorList selectors, const SelectorList& opposite) {
  std::erase_if(selectors, [&](const TrafficSelector& selector) {
    return std::ranges::find(opposite, is_ipv4_selector(selector), is_ipv4_selector) ==
           opposite.end();
  });
  return selectors;
}

std::vector<SelectorList> split_list(SelectorList selectors, std::size_t max_byte_count) {
  std::stable_partition(selectors.begin(), selectors.end(), is_ipv4_selector);
  std::vector<SelectorList> parts;
  std::size_t byte_count = 0;
  for (const TrafficSelector& selector : selectors) {
    byte_count += get_byte_count(selector);
    if (parts.empty() || parts.back().size() == ChildSelectors::max_list_size ||
        byte_count > max_byte_count) {
      parts.emplace_back();
      byte_count = get_byte_count(selector);
    }
    parts.back().push_back(selector);
  }
  return parts;
}

}  // namespace

ChildSelectors keep_common_families(const ChildSelectors& selectors) {
  return {keep_families(selectors.local, selectors.remote),
          keep_families(selectors.remote, selectors.local)};
}

std::vector<ChildSelectors> partition_selectors(const ChildSelectors& selectors) {
  if (get_byte_count(selectors.local) + get_byte_count(selectors.remote) <=
          max_selector_byte_count &&
      std::max(selectors.local.size(), selectors.remote.size()) <= ChildSelectors::max_list_size) {
    return {selectors};
  }
  const ChildSelectors common = keep_common_families(selectors);
  if (common.is_empty()) return {{{selectors.local.front()}, {selectors.remote.front()}}};
  const std::size_t local_byte_count =
      std::min(get_byte_count(common.local), max_selector_byte_count / 2);
  std::vector<ChildSelectors> parts;
  for (const SelectorList& remote :
       split_list(common.remote, max_selector_byte_count - local_byte_count)) {
    for (const SelectorList& local : split_list(keep_families(common.local, remote),
                                                max_selector_byte_count - get_byte_count(remote))) {
      parts.push_back({local, keep_families(remote, local)});
    }
  }
  return parts;
}

}  // namespace ipsecgw::ike
