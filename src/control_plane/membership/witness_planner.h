// Chooses witness sets.
//
// With two or more failure domains besides the owner's, a set has up to three witnesses, each in
// another of them. With one, it has up to three nodes of that domain. With none, it has up to three
// nodes of the owner's domain, which survive the loss of a process but not of the domain.
//
// Nodes witness each other where they can, because one message then carries a round and an answer.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control_plane/membership/hold_down.h"
#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/node_records.h"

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
  // the owner's latest.
  [[nodiscard]] std::optional<proto::WitnessSet> plan_proposal(const proto::NodeRecord& record,
                                                               const proto::NodeStatus& status,
                                                               bool may_rebalance);
  // Whether a change of the owner's current set is a repair, rather than a planned one.
  [[nodiscard]] bool has_failed_witness(const proto::NodeRecord& record,
                                        const proto::NodeStatus& status) const;

 private:
  using Members = std::vector<IncarnationId>;
  // A live node that is not held down.
  struct Candidate {
    const proto::NodeDescriptor* node = nullptr;
    std::set<IncarnationId> owners;  // Those whose latest set names it.
    bool is_draining = false;
    bool is_responsive = false;
    bool is_suspected = false;
  };
  struct Constraints {
    const proto::NodeDescriptor* owner = nullptr;
    std::size_t other_domain_count = 0;
    std::set<IncarnationId> silent_witnesses;
  };

  [[nodiscard]] Constraints make_constraints(const proto::NodeRecord& record,
                                             const proto::NodeStatus& status) const;
  [[nodiscard]] bool has_failed(const proto::Witness& witness,
                                const Constraints& constraints) const;
  [[nodiscard]] bool is_compatible(const Candidate& candidate, const Members& members,
                                   const Constraints& constraints) const;
  [[nodiscard]] Members select_healthy_members(const proto::WitnessSet& set,
                                               const Constraints& constraints) const;
  [[nodiscard]] std::optional<IncarnationId> find_best_candidate(
      const Members& members, const Constraints& constraints) const;
  void add_members(Members& members, const Constraints& constraints) const;
  [[nodiscard]] bool is_mutual(const IncarnationId& witness, const Constraints& constraints) const;
  void replace_one_way_member(Members& members, const Constraints& constraints) const;
  void set_witnesses(const IncarnationId& owner, const proto::WitnessSet& previous_set,
                     const proto::WitnessSet& set);
  [[nodiscard]] proto::WitnessSet make_witness_set(const Members& members) const;

  Revision revision_;
  bool has_unheard_candidate_ =
      false;  // Just after a takeover: it is neither silent nor responsive.
  std::map<IncarnationId, Candidate> candidates_;
  std::set<std::string_view> domains_;
};

}  // namespace ipsecgw
