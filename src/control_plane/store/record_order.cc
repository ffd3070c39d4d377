#include "control_plane/store/record_order.h"

#include <tuple>

namespace ipsecgw {

std::optional<proto::NodeRecord> merge_unstored(const proto::NodeRecord& unstored,
                                                const proto::NodeRecord* current) {
  if (current == nullptr || current->state() >= unstored.state()) return std::nullopt;
  proto::NodeRecord merged = *current;
  merged.set_state(unstored.state());
  return merged;
}

std::optional<proto::PlacementRecord> merge_unstored(const proto::PlacementRecord& unstored,
                                                     const proto::PlacementRecord* current) {
  if (current == nullptr) return unstored;
  const auto get_rank = [](const proto::PlacementRecord& placement) {
    return std::tuple(placement.epoch(), placement.is_active(), placement.version());
  };
  // Only two controllers that both ran the shard can have made different records of one rank.
  const bool is_newer = get_rank(unstored) != get_rank(*current)
                            ? get_rank(unstored) > get_rank(*current)
                            : unstored.SerializeAsString() > current->SerializeAsString();
  return is_newer ? std::optional(unstored) : std::nullopt;
}

std::optional<proto::SessionRecord> merge_unstored(const proto::SessionRecord& unstored,
                                                   const proto::SessionRecord* current) {
  if (current != nullptr && current->sa_set_version() >= unstored.sa_set_version()) {
    return std::nullopt;
  }
  return unstored;
}

}  // namespace ipsecgw
