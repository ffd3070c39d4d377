#include "control_plane/membership/witness_planner.h"

#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

// Two witnesses survive any one loss, so a node this busy is not made anybody's third. Otherwise
// the only node of a fourth domain would witness the whole pool.
constexpr std::size_t max_third_witness_ledger_count = 4 * max_witness_count;

const proto::WitnessSet& get_latest_set(const proto::NodeRecord& record) {
  return has_proposal(record) ? record.proposed_witness_set() : record.witness_set();
}

bool has_same_members(const proto::WitnessSet& set, const std::vector<IncarnationId>& members) {
  return set.generation() != 0 && std::cmp_equal(set.witnesses_size(), members.size()) &&
         std::ranges::all_of(members,
                             [&](const auto& member) { return contains_witness(set, member); });
}

}  // namespace

WitnessPlanner::WitnessPlanner(const ClusterState& state, const MemberReports& reports,
                               const HoldDown& hold_down,
                               const std::map<OwnerId, proto::NodeRecord>& unconfirmed_records,
                               const SuspicionTimes& suspicion_times)
    : revision_(state.get_revision()) {
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    const proto::NodeDescriptor& node = entry.record.node();
    const IncarnationId incarnation = get_incarnation(entry.record);
    if (!is_live(entry.record) || hold_down.is_held_down(incarnation)) continue;
    const bool is_draining = state.is_node_draining(node.name());
    candidates_[incarnation] = {.node = &node,
                                .is_draining = is_draining,
                                .is_responsive = reports.nodes.is_responsive(incarnation),
                                .is_suspected = suspicion_times.contains(incarnation)};
    if (!reports.nodes.is_responsive(incarnation) && !reports.nodes.is_silent(incarnation)) {
      has_unheard_candidate_ = true;
    }
    if (!is_draining) domains_.insert(node.failure_domain());
  }
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    const auto unconfirmed = unconfirmed_records.find(owner);
    const proto::NodeRecord& record =
        unconfirmed == unconfirmed_records.end() ? entry.record : unconfirmed->second;
    if (is_live(record)) set_witnesses(get_incarnation(record), {}, get_latest_set(record));
  }
}

std::optional<proto::WitnessSet> WitnessPlanner::plan_proposal(const proto::NodeRecord& record,
                                                               const proto::NodeStatus& status,
                                                               bool may_rebalance) {
  const Constraints constraints = make_constraints(record, status);
  const proto::WitnessSet& latest = get_latest_set(record);
  Members members = select_healthy_members(latest, constraints);
  // A healthy proposal completes before the set grows, so that joins cannot starve a change.
  if (has_proposal(record) && has_same_members(latest, members)) return std::nullopt;

  add_members(members, constraints);
  // An owner that is cut off reports all its witnesses. Without them it could not fail over.
  if (has_unheard_candidate_ && std::cmp_less(members.size(), latest.witnesses_size()))
    return std::nullopt;
  if (may_rebalance && has_same_members(latest, members))
    replace_one_way_member(members, constraints);
  if (has_same_members(latest, members)) return std::nullopt;

  proto::WitnessSet proposal = make_witness_set(members);
  set_witnesses(get_incarnation(record), latest, proposal);
  if (has_same_members(record.witness_set(), members)) proposal.Clear();
  return proposal;
}

WitnessPlanner::Constraints WitnessPlanner::make_constraints(
    const proto::NodeRecord& record, const proto::NodeStatus& status) const {
  Constraints constraints{
      .owner = &record.node(),
      .other_domain_count = domains_.size() - domains_.count(record.node().failure_domain())};
  for (const proto::Id128& witness : status.silent_witnesses()) {
    constraints.silent_witnesses.insert(to_incarnation_id(witness));
  }
  return constraints;
}

bool WitnessPlanner::has_failed_witness(const proto::NodeRecord& record,
                                        const proto::NodeStatus& status) const {
  const Constraints constraints = make_constraints(record, status);
  const auto& witnesses = record.witness_set().witnesses();
  return std::any_of(witnesses.begin(), witnesses.end(), [&](const proto::Witness& witness) {
    return has_failed(witness, constraints);
  });
}

bool WitnessPlanner::has_failed(const proto::Witness& witness,
                                const Constraints& constraints) const {
  const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
  return !candidates_.contains(incarnation) || constraints.silent_witnesses.contains(incarnation);
}

bool WitnessPlanner::is_compatible(const Candidate& candidate, const Members& members,
                                   const Constraints& constraints) const {
  if (candidate.is_draining || candidate.node->name() == constraints.owner->name()) return false;
  if (std::ranges::count(members, to_incarnation_id(candidate.node->incarnation())) != 0)
    return false;
  if (constraints.other_domain_count == 0) return true;
  const std::string& domain = candidate.node->failure_domain();
  if (domain == constraints.owner->failure_domain()) return false;
  return constraints.other_domain_count == 1 ||
         std::ranges::none_of(members, [&](const IncarnationId& member) {
           return candidates_.at(member).node->failure_domain() == domain;
         });
}

WitnessPlanner::Members WitnessPlanner::select_healthy_members(
    const proto::WitnessSet& set, const Constraints& constraints) const {
  Members members;
  for (const proto::Witness& witness : set.witnesses()) {
    const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
    if (!has_failed(witness, constraints) &&
        is_compatible(candidates_.at(incarnation), members, constraints)) {
      members.push_back(incarnation);
    }
  }
  return members;
}

std::optional<IncarnationId> WitnessPlanner::find_best_candidate(
    const Members& members, const Constraints& constraints) const {
  const bool is_third = members.size() + 1 == max_witness_count;
  std::optional<IncarnationId> best;
  std::tuple<bool, bool, bool, std::size_t> best_rank;
  for (const auto& [incarnation, candidate] : candidates_) {
    if (!candidate.is_responsive) continue;
    if (is_third && candidate.owners.size() >= max_third_witness_ledger_count) continue;
    const std::tuple rank{constraints.silent_witnesses.contains(incarnation),
                          candidate.is_suspected, !is_mutual(incarnation, constraints),
                          candidate.owners.size()};
    if ((!best || rank < best_rank) && is_compatible(candidate, members, constraints)) {
      best = incarnation;
      best_rank = rank;
    }
  }
  return best;
}

void WitnessPlanner::add_members(Members& members, const Constraints& constraints) const {
  while (members.size() < max_witness_count) {
    const std::optional<IncarnationId> candidate = find_best_candidate(members, constraints);
    if (!candidate) return;
    members.push_back(*candidate);
  }
}

bool WitnessPlanner::is_mutual(const IncarnationId& witness, const Constraints& constraints) const {
  const auto owner = candidates_.find(to_incarnation_id(constraints.owner->incarnation()));
  return owner != candidates_.end() && owner->second.owners.contains(witness);
}

// Each replacement adds a mutual pair, or else evens out the ledgers, so the replacements end.
void WitnessPlanner::replace_one_way_member(Members& members,
                                            const Constraints& constraints) const {
  const auto count_ledgers = [this](const IncarnationId& witness) {
    return candidates_.at(witness).owners.size();
  };
  Members busiest_first = members;
  std::ranges::stable_sort(busiest_first, std::greater(), count_ledgers);
  for (const IncarnationId& member : busiest_first) {
    if (is_mutual(member, constraints)) continue;
    Members others = members;
    std::erase(others, member);
    const std::optional<IncarnationId> replacement = find_best_candidate(others, constraints);
    if (replacement && !candidates_.at(*replacement).is_suspected &&
        (is_mutual(*replacement, constraints) ||
         count_ledgers(*replacement) + 2 <= count_ledgers(member))) {
      std::ranges::replace(members, member, *replacement);
      return;
    }
  }
}

void WitnessPlanner::set_witnesses(const IncarnationId& owner,
                                   const proto::WitnessSet& previous_set,
                                   const proto::WitnessSet& set) {
  for (const proto::Witness& witness : previous_set.witnesses()) {
    const auto candidate = candidates_.find(to_incarnation_id(witness.incarnation()));
    if (candidate != candidates_.end()) candidate->second.owners.erase(owner);
  }
  for (const proto::Witness& witness : set.witnesses()) {
    const auto candidate = candidates_.find(to_incarnation_id(witness.incarnation()));
    if (candidate != candidates_.end()) candidate->second.owners.insert(owner);
  }
}

proto::WitnessSet WitnessPlanner::make_witness_set(const Members& members) const {
  proto::WitnessSet set;
  // Each earlier set of this owner was stored after its own generation, so this one is higher.
  set.set_generation(revision_);
  for (const IncarnationId& member : members) {
    const proto::NodeDescriptor& node = *candidates_.at(member).node;
    proto::Witness& witness = *set.add_witnesses();
    *witness.mutable_incarnation() = node.incarnation();
    *witness.mutable_endpoint() = node.witness_endpoint();
    witness.set_name(node.name());
  }
  return set;
}

}  // namespace ipsecgw
