// Proposes each owner's first witness set, and the changes that no failure requires. It ranks the
// candidates for shared/ledger/witness_rule.h.
//
// Nodes witness each other where they can, because one message then carries a round and an answer.
// Otherwise those with the fewest ledgers go first.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control_plane/membership/hold_down.h"
#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/node_records.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {

// When an active owner last reported each witness silent. Such witnesses are chosen last.
using SuspicionTimes = std::map<IncarnationId, Duration>;

// A view of the pool for one pass over the owners. It aliases the state, so an update ends its use.
class WitnessPlanner {
 public:
  // unconfirmed_records are written but not yet in state, and count toward the witnesses' ledgers.
  WitnessPlanner(const ClusterState& state, const MemberReports& reports, const HoldDown& hold_down,
                 const std::map<OwnerId, proto::NodeRecord>& unconfirmed_records,
                 const SuspicionTimes& suspicion_times);

  // Returns the new proposed_witness_set of a live owner, or nullopt to keep the record as it is.
  // A set of generation zero withdraws the proposal. Healthy witnesses stay, unless may_rebalance
  // is set and another node has the owner as its witness, or at least two ledgers fewer. status is
  // the owner's latest. It proposes nothing while the owner is about to replace a witness itself.
  [[nodiscard]] std::optional<proto::WitnessSet> plan_proposal(const proto::NodeRecord& record,
                                                               const proto::NodeStatus& status,
                                                               bool may_rebalance);
  [[nodiscard]] proto::WitnessDirectory make_directory() const;

 private:
  // A tie-breaker that reports, or a live node that is not held down.
  struct Candidate {
    proto::WitnessCandidate message;
    std::set<IncarnationId> owners;  // Those whose latest set names it.
    bool is_responsive = false;
    bool is_suspected = false;
  };
  struct Owner {
    Owner(const proto::NodeRecord& record, const proto::NodeStatus& status);

    const proto::NodeDescriptor& node;
    std::set<IncarnationId> silent_witnesses;
  };

  [[nodiscard]] const Candidate& get_candidate(const proto::WitnessCandidate* message) const;
  [[nodiscard]] bool has_failed(const proto::Witness& witness, const Owner& owner) const;
  [[nodiscard]] WitnessCandidates list_healthy_members(const proto::WitnessSet& set,
                                                       const Owner& owner) const;
  // Returns members, followed by each available candidate with fewer than max_ledger_count ledgers.
  [[nodiscard]] WitnessCandidates rank_candidates(WitnessCandidates members, const Owner& owner,
                                                  std::size_t max_ledger_count);
  [[nodiscard]] WitnessSelection complete_members(const WitnessCandidates& members,
                                                  const Owner& owner);
  [[nodiscard]] bool is_mutual(const proto::WitnessCandidate* witness, const Owner& owner) const;
  void replace_one_way_member(WitnessSelection& selection, const Owner& owner);
  void set_witnesses(const IncarnationId& owner, const proto::WitnessSet& previous_set,
                     const proto::WitnessSet& set);

  const MemberReports& reports_;
  Revision revision_;
  // Just after a takeover: it is neither silent nor responsive.
  bool has_unheard_candidate_ = false;
  std::map<IncarnationId, Candidate> candidates_;
  std::vector<const Candidate*> available_candidates_;  // Responsive, and not draining.
  bool are_available_candidates_sorted_ = false;
};

}  // namespace ipsecgw
