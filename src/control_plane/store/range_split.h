// etcd visits every key of a requested range, whatever the limit. Pages that all end at the end of
// a large range would therefore cost quadratic time.
#pragma once

#include <string>
#include <vector>

#include "proto/etcd.pb.h"

namespace ipsecgw {

struct KeyRange {
  std::string first_key;
  std::string end_key;  // Exclusive.

  auto operator<=>(const KeyRange&) const = default;
};

// page is the response to a request for range. Returns, in the order of their keys, adjacent ranges
// that cover what page lacks. If many keys remain, the ranges end at prefixes of the last key.
[[nodiscard]] std::vector<KeyRange> split_remaining_range(const KeyRange& range,
                                                          const proto::etcd::RangeResponse& page);

}  // namespace ipsecgw
