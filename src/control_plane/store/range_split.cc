#include "control_plane/store/range_split.h"

#include <algorithm>

namespace ipsecgw {

std::vector<KeyRange> split_remaining_range(const KeyRange& range,
                                            const proto::etcd::RangeResponse& page) {
  // etcd visits this many keys in less time than it needs to send one page.
  constexpr std::int64_t max_unsplit_key_count = 20'000;
  if (!page.more()) return {};
  const std::string& last_key = page.kvs().rbegin()->key();
  std::vector<KeyRange> ranges{{last_key + '\0', range.end_key}};
  if (page.count() <= max_unsplit_key_count) return ranges;
  std::string prefix(last_key.begin(), std::ranges::mismatch(last_key, page.kvs(0).key()).in1);
  for (; !prefix.empty(); prefix.pop_back()) {
    if (prefix.back() == '\xff') continue;
    std::string boundary = prefix;
    ++boundary.back();
    if (boundary >= range.end_key) break;
    ranges.back().end_key = boundary;
    ranges.push_back({std::move(boundary), range.end_key});
  }
  return ranges;
}

}  // namespace ipsecgw
