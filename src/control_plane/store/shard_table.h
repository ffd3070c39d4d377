#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// Which controller runs each shard, as far as this one has heard. It is not stored, and it only
// divides the work: two controllers that run one shard break no promise.
class ShardTable {
 public:
  struct Grant {
    std::uint64_t term = 0;
    IncarnationId holder;  // Zero until a controller has taken the shard.

    auto operator<=>(const Grant&) const = default;
  };

  [[nodiscard]] const Grant& get_grant(ShardIndex index) const { return grants_.at(index); }
  [[nodiscard]] const IncarnationId& get_holder(ShardIndex index) const {
    return get_grant(index).holder;
  }
  [[nodiscard]] std::size_t count_shards(const IncarnationId& holder) const {
    return std::ranges::count(grants_, holder, &Grant::holder);
  }

  // Whether controller holds a shard, or is connected and could hold one.
  [[nodiscard]] bool is_in_service(const IncarnationId& controller) const {
    return std::ranges::count(candidates_, controller) > 0 || count_shards(controller) > 0;
  }
  void set_candidates(std::vector<IncarnationId> candidates) {
    candidates_ = std::move(candidates);
  }

  // Keeps the higher grant, so tables that have exchanged their grants are equal.
  void merge_grant(ShardIndex index, const Grant& grant) {
    grants_.at(index) = std::max(grants_.at(index), grant);
  }
  void set_holder(ShardIndex index, const IncarnationId& holder) {
    merge_grant(index, {get_grant(index).term + 1, holder});
  }

 private:
  std::array<Grant, shard_count> grants_;
  std::vector<IncarnationId> candidates_;
};

}  // namespace ipsecgw
