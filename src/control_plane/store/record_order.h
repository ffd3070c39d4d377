// Which of two versions of a record counts, for the records that can be ahead of the store.
// Every controller applies the same rule, so mirrors agree whatever the order of their input.
#pragma once

#include <optional>

#include "proto/membership.pb.h"
#include "proto/placement.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw {

// Each returns the record that replaces current, or nullopt if current already covers unstored.
// current is null if the mirror has no record.

// An owner's state only advances, and an absent record stays absent.
[[nodiscard]] std::optional<proto::NodeRecord> merge_unstored(const proto::NodeRecord& unstored,
                                                              const proto::NodeRecord* current);
[[nodiscard]] std::optional<proto::PlacementRecord> merge_unstored(
    const proto::PlacementRecord& unstored, const proto::PlacementRecord* current);
[[nodiscard]] std::optional<proto::SessionRecord> merge_unstored(
    const proto::SessionRecord& unstored, const proto::SessionRecord* current);

template <typename Record>
inline constexpr bool is_mergeable_record = requires(const Record& record) {
  merge_unstored(record, &record);
};

}  // namespace ipsecgw
