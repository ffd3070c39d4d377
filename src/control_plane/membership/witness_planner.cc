#include "control_plane/membership/witness_planner.h"

#include <absl/algorithm/container.h>

#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

// A candidate this busy is chosen only if the set would otherwise survive less. Otherwise the only
// node of a fourth domain would witness the whole pool.
constexpr std::size_t busy_ledger_count = 4 * max_witness_count;

const proto::WitnessSet& get_latest_set(const proto::NodeRecord& record) {
  return has_proposal(record) ? record.proposed_witness_set() : record.witness_set();
}

IncarnationId get_candidate_id(const proto::WitnessCandidate* candidate) {
  return to_incarnation_id(candidate->witness().incarnation());
}

}  // namespace

WitnessPlanner::Owner::Owner(const proto::NodeRecord& record, const proto::NodeStatus& status)
    : node(record.node()) {
  for (const proto::Id128& witness : status.suspected_witnesses()) {
    silent_witnesses.insert(to_incarnation_id(witness));
  }
}

WitnessPlanner::WitnessPlanner(const ClusterState& state, const MemberReports& reports,
                               const HoldDown& hold_down,
                               const std::map<OwnerId, proto::NodeRecord>& unconfirmed_records,
                               const SuspicionTimes& suspicion_times)
    : reports_(reports), revision_(state.get_revision()) {
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    const IncarnationId incarnation = get_incarnation(entry.record);
    if (!is_live(entry.record) || hold_down.is_held_down(incarnation)) continue;
    candidates_[incarnation] = {.message = make_witness_candidate(state, entry.record.node()),
                                .is_responsive = reports.nodes.is_responsive(incarnation)};
    *candidates_[incarnation].message.mutable_owner() = to_proto(owner);
    if (!reports.nodes.is_responsive(incarnation) && !reports.nodes.is_silent(incarnation)) {
      has_unheard_candidate_ = true;
    }
  }
  for (const auto& [incarnation, report] : reports.tie_breakers.get_reports()) {
    if (!reports.tie_breakers.is_recent(report)) continue;
    candidates_[incarnation] = {.message = report.status.candidate(), .is_responsive = true};
  }
  for (auto& [incarnation, candidate] : candidates_) {
    candidate.is_suspected = suspicion_times.contains(incarnation);
    if (candidate.is_responsive && !candidate.message.is_draining()) {
      available_candidates_.push_back(&candidate);
    }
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
  const Owner owner(record, status);
  const proto::WitnessSet& latest = get_latest_set(record);
  const auto is_unheard_tie_breaker = [this](const proto::Witness& witness) {
    const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
    return witness.is_tie_breaker() && !candidates_.contains(incarnation) &&
           !reports_.tie_breakers.is_silent(incarnation);
  };
  const auto is_replaced_by_owner = [&](const proto::Witness& witness) {
    return witness.is_tie_breaker()
               ? owner.silent_witnesses.contains(to_incarnation_id(witness.incarnation()))
               : has_failed(witness, owner);
  };
  if (absl::c_any_of(latest.witnesses(), is_unheard_tie_breaker) ||
      absl::c_any_of(record.witness_set().witnesses(), is_replaced_by_owner)) {
    return std::nullopt;
  }
  const WitnessCandidates healthy_members = list_healthy_members(latest, owner);
  const bool is_healthy = std::cmp_equal(healthy_members.size(), latest.witnesses_size());
  // A healthy proposal completes before the set grows, so that joins cannot starve a change.
  if (has_proposal(record) && is_healthy) return std::nullopt;

  WitnessSelection selection = complete_members(healthy_members, owner);
  if (has_unheard_candidate_ && std::cmp_less(selection.members.size(), latest.witnesses_size()))
    return std::nullopt;
  // A new scheduler may not have heard the tie-breaker that should replace a draining member.
  const LivenessTimings& timings = reports_.liveness.get_timings();
  if (!is_healthy && !has_proposal(record) &&
      selection.tolerance != FaultTolerance::failure_domain &&
      reports_.liveness.get_observed_time() <
          timings.node_status_interval + timings.status_margin) {
    return std::nullopt;
  }
  if (may_rebalance && is_healthy && absl::c_is_permutation(selection.members, healthy_members))
    replace_one_way_member(selection, owner);

  // The generation only tells proposals apart. The owner numbers its sets itself.
  proto::WitnessSet proposal = make_witness_set(revision_, selection.members);
  if (has_same_members(latest, proposal)) return std::nullopt;
  // Members that the owner refuses would replace each other in every pass, by their ledger counts.
  if (has_proposal(record) && proposal.witnesses_size() == latest.witnesses_size() &&
      absl::c_is_permutation(list_healthy_members(proposal, owner), healthy_members)) {
    return std::nullopt;
  }
  set_witnesses(get_incarnation(record), latest, proposal);
  if (has_same_members(record.witness_set(), proposal)) proposal.Clear();
  return proposal;
}

proto::WitnessDirectory WitnessPlanner::make_directory() const {
  proto::WitnessDirectory directory;
  for (const auto& [incarnation, candidate] : candidates_) {
    *directory.add_candidates() = candidate.message;
  }
  return directory;
}

const WitnessPlanner::Candidate& WitnessPlanner::get_candidate(
    const proto::WitnessCandidate* message) const {
  return candidates_.at(get_candidate_id(message));
}

bool WitnessPlanner::has_failed(const proto::Witness& witness, const Owner& owner) const {
  const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
  return !candidates_.contains(incarnation) || owner.silent_witnesses.contains(incarnation);
}

WitnessCandidates WitnessPlanner::list_healthy_members(const proto::WitnessSet& set,
                                                       const Owner& owner) const {
  WitnessCandidates members;
  for (const proto::Witness& witness : set.witnesses()) {
    if (has_failed(witness, owner)) continue;
    const Candidate& candidate = candidates_.at(to_incarnation_id(witness.incarnation()));
    if (!candidate.message.is_draining()) members.push_back(&candidate.message);
  }
  return members;
}

WitnessCandidates WitnessPlanner::rank_candidates(WitnessCandidates members, const Owner& owner,
                                                  std::size_t max_ledger_count) {
  if (!std::exchange(are_available_candidates_sorted_, true)) {
    std::ranges::sort(available_candidates_, {}, [](const Candidate* candidate) {
      return std::tuple(candidate->is_suspected, candidate->owners.size(),
                        get_candidate_id(&candidate->message));
    });
  }
  WitnessCandidates one_way_candidates;
  WitnessCandidates silent_candidates;
  for (const Candidate* candidate : available_candidates_) {
    if (candidate->owners.size() >= max_ledger_count) continue;
    const proto::WitnessCandidate* message = &candidate->message;
    if (owner.silent_witnesses.contains(get_candidate_id(message))) {
      silent_candidates.push_back(message);
    } else {
      (!candidate->is_suspected && is_mutual(message, owner) ? members : one_way_candidates)
          .push_back(message);
    }
  }
  absl::c_copy(one_way_candidates, std::back_inserter(members));
  absl::c_copy(silent_candidates, std::back_inserter(members));
  return members;
}

WitnessSelection WitnessPlanner::complete_members(const WitnessCandidates& members,
                                                  const Owner& owner) {
  WitnessSelection selection = select_witnesses(owner.node, members);
  const auto is_remote_node = [&](const proto::WitnessCandidate* member) {
    return member->failure_domain() != owner.node.failure_domain() &&
           !member->witness().is_tie_breaker();
  };
  if (selection.tolerance == FaultTolerance::failure_domain &&
      std::cmp_equal(absl::c_count_if(selection.members, is_remote_node), max_witness_count)) {
    return selection;
  }
  selection = select_witnesses(owner.node, rank_candidates(members, owner, busy_ledger_count));
  if (selection.tolerance == FaultTolerance::failure_domain) return selection;
  WitnessSelection unlimited =
      select_witnesses(owner.node, rank_candidates(members, owner, SIZE_MAX));
  return unlimited.tolerance > selection.tolerance || selection.members.empty() ? unlimited
                                                                                : selection;
}

bool WitnessPlanner::is_mutual(const proto::WitnessCandidate* witness, const Owner& owner) const {
  const auto candidate = candidates_.find(to_incarnation_id(owner.node.incarnation()));
  return candidate != candidates_.end() &&
         candidate->second.owners.contains(get_candidate_id(witness));
}

// Each replacement adds a mutual pair, or else evens out the ledgers, so the replacements end.
void WitnessPlanner::replace_one_way_member(WitnessSelection& selection, const Owner& owner) {
  const auto count_ledgers = [this](const proto::WitnessCandidate* witness) {
    return get_candidate(witness).owners.size();
  };
  WitnessCandidates busiest_first = selection.members;
  std::ranges::stable_sort(busiest_first, std::greater(), count_ledgers);
  for (const proto::WitnessCandidate* member : busiest_first) {
    if (is_mutual(member, owner)) continue;
    WitnessCandidates others = selection.members;
    std::erase(others, member);
    const WitnessSelection changed = complete_members(others, owner);
    WitnessCandidates added = changed.members;
    std::erase_if(added, [&](const auto* other) { return absl::c_linear_search(others, other); });
    if (changed.tolerance == selection.tolerance &&
        changed.members.size() == selection.members.size() && added.size() == 1 &&
        !get_candidate(added[0]).is_suspected &&
        (is_mutual(added[0], owner) || count_ledgers(added[0]) + 2 <= count_ledgers(member))) {
      selection = changed;
      return;
    }
  }
}

void WitnessPlanner::set_witnesses(const IncarnationId& owner,
                                   const proto::WitnessSet& previous_set,
                                   const proto::WitnessSet& set) {
  are_available_candidates_sorted_ = false;
  for (const proto::Witness& witness : previous_set.witnesses()) {
    const auto candidate = candidates_.find(to_incarnation_id(witness.incarnation()));
    if (candidate != candidates_.end()) candidate->second.owners.erase(owner);
  }
  for (const proto::Witness& witness : set.witnesses()) {
    const auto candidate = candidates_.find(to_incarnation_id(witness.incarnation()));
    if (candidate != candidates_.end()) candidate->second.owners.insert(owner);
  }
}

}  // namespace ipsecgw
