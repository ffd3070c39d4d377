#include "control_plane/catalog/index_allocator.h"

#include <algorithm>
#include <bit>

namespace ipsecgw {

std::optional<TunnelIndex> TunnelIndexAllocator::select_index(const std::string& tenant) {
  if (const auto entry = released_indexes_.find(tenant); entry != released_indexes_.end()) {
    for (auto& indexes = entry->second; !indexes.empty(); indexes.erase(indexes.begin())) {
      if (!taken_indexes_.contains(*indexes.begin())) return *indexes.begin();
    }
  }
  const auto taken_count = static_cast<TunnelIndex>(taken_indexes_.size());
  if (taken_count >= max_tunnel_index) return std::nullopt;
  const TunnelIndex range_size =
      std::clamp(std::bit_ceil(taken_count * 8 / 7 + 2), min_range_size_, max_tunnel_index + 1);
  while (true) {
    const TunnelIndex index = random_.generate_integer<TunnelIndex>() % range_size;
    if (index != 0 && !taken_indexes_.contains(index)) return index;
  }
}

void TunnelIndexAllocator::release_index(TunnelIndex index, const std::string& tenant) {
  if (taken_indexes_.erase(index) > 0 && !tenant.empty()) released_indexes_[tenant].insert(index);
}

}  // namespace ipsecgw
