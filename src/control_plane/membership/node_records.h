// Questions about stored node records that several parts of Membership ask.
#pragma once

#include <map>
#include <string_view>

#include "control_plane/store/cluster_state.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {

[[nodiscard]] inline bool is_live(const proto::NodeRecord& record) {
  return record.state() < proto::OWNER_STATE_FAILED;
}

[[nodiscard]] inline bool has_proposal(const proto::NodeRecord& record) {
  return record.proposed_witness_set().generation() != 0;
}

[[nodiscard]] inline IncarnationId get_incarnation(const proto::NodeRecord& record) {
  return to_incarnation_id(record.node().incarnation());
}

// Returns the witnesses that must keep the owner's ledger, each once. The results alias record.
[[nodiscard]] std::vector<const proto::Witness*> get_required_witnesses(
    const proto::NodeRecord& record);

// Whether no worker will claim a ledger of owner any more. A live owner retires its own witnesses.
[[nodiscard]] bool is_ledger_obsolete(const ClusterState& state, const OwnerId& owner);

[[nodiscard]] proto::WitnessCandidate make_witness_candidate(const ClusterState& state,
                                                             const proto::NodeDescriptor& node);

// The most recently admitted live owner of each node name. The keys alias the state.
using OwnersByName = std::map<std::string_view, OwnerId>;
[[nodiscard]] OwnersByName index_live_owners(const ClusterState& state);

}  // namespace ipsecgw
