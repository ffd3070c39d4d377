// Which processes form an owner's witness set.
//
// The owner needs a write quorum after the loss of any other unit, and a claimant a seal quorum
// after the loss of the owner's. So the witnesses are in two or three other units, one in each. The
// unit is the failure domain if the candidates allow that, or else the rack, or else the process.
// Where nodes are in only one other unit, a controller in a third is the second witness.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "proto/membership.pb.h"
#include "shared/common/identifiers.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

// The largest unit whose loss a set survives.
enum class FaultTolerance : std::uint8_t { none, process, rack, failure_domain };

using WitnessCandidates = std::vector<const proto::WitnessCandidate*>;

struct WitnessSelection {
  WitnessCandidates members;
  FaultTolerance tolerance = FaultTolerance::none;
};

// candidates are in order of preference, and may repeat. One with the owner's name is skipped.
[[nodiscard]] WitnessSelection select_witnesses(
    const proto::NodeDescriptor& owner, std::span<const proto::WitnessCandidate* const> candidates);

[[nodiscard]] proto::WitnessSet make_witness_set(std::uint64_t generation,
                                                 const WitnessCandidates& members);
[[nodiscard]] bool contains_witness(const proto::WitnessSet& set, const IncarnationId& witness);
[[nodiscard]] inline bool has_tie_breaker(const proto::WitnessSet& set) {
  return std::ranges::any_of(set.witnesses(), &proto::Witness::is_tie_breaker);
}
[[nodiscard]] NodeAddress to_node_address(const proto::Witness& witness);
[[nodiscard]] bool has_same_members(const proto::WitnessSet& first,
                                    const proto::WitnessSet& second);

}  // namespace ipsecgw
