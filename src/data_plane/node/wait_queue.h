#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// Tunnels that wait for a growing value, such as the time or the committed round, to reach a
// threshold. A wait cannot be cancelled, so its handler checks the tunnel's state again.
template <typename Threshold>
class WaitQueue {
 public:
  void add_waiter(Threshold threshold, TunnelIndex index) { waiters_.emplace(threshold, index); }

  // Removes and returns a tunnel whose threshold is at most value, lowest first.
  [[nodiscard]] std::optional<TunnelIndex> pop_waiter(Threshold value) {
    if (waiters_.empty() || waiters_.begin()->first > value) return std::nullopt;
    const TunnelIndex index = waiters_.begin()->second;
    waiters_.erase(waiters_.begin());
    return index;
  }

  [[nodiscard]] std::optional<Threshold> get_lowest_threshold() const {
    if (waiters_.empty()) return std::nullopt;
    return waiters_.begin()->first;
  }

 private:
  absl::btree_set<std::pair<Threshold, TunnelIndex>> waiters_;
};

}  // namespace ipsecgw
