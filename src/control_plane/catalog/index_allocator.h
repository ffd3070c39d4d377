#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// Chooses tunnel indexes at random, because a tenant sees them in gateway_id and in SPIs. See
// journal/tenant-inference.md.
class TunnelIndexAllocator {
 public:
  // Indexes have min_bit_count bits until 7/8 of those are taken, and then one more.
  TunnelIndexAllocator(RandomSource& random, std::uint32_t min_bit_count)
      : random_(random), min_range_size_(1U << min_bit_count) {}

  // Returns a free index without taking it, or nullopt if there is none.
  [[nodiscard]] std::optional<TunnelIndex> select_index(const std::string& tenant);
  void take_index(TunnelIndex index) { taken_indexes_.insert(index); }
  // tenant's next tunnel reuses index, unless tenant is empty. Workers keep a fence for each index
  // that they have held, so sessions that come and go must not use ever new ones.
  void release_index(TunnelIndex index, const std::string& tenant);
  void remove_tenant(const std::string& tenant) { released_indexes_.erase(tenant); }

 private:
  RandomSource& random_;
  TunnelIndex min_range_size_;
  absl::flat_hash_set<TunnelIndex> taken_indexes_;
  std::map<std::string, std::set<TunnelIndex>> released_indexes_;  // Some may be taken again.
};

}  // namespace ipsecgw
