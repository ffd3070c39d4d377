#include "shared/ledger/witness_selector.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

// A silent witness is tried again after this many times failure_timeout. A try stalls nothing.
constexpr int suspicion_timeout_factor = 10;
// Each try of a dead candidate takes failure_timeout, so the owner gives up on a domain early.
constexpr int max_suspicions_per_domain = 2;
// A worker reports only the silence of its members, and workers learn of a plan at different times,
// so each new target can cause the next. This bounds the changes within one failure_timeout.
constexpr int max_target_change_count = 16;

IncarnationId get_witness_id(const proto::Witness& witness) {
  return to_incarnation_id(witness.incarnation());
}

}  // namespace

void WitnessSelector::handle_directive(const proto::NodeDirective& directive) {
  if (directive.has_record()) {
    record_ = directive.record();
    if (join_revision_ == 0) join_revision_ = directive.revision();
  }
  proto::WitnessDirectory directory;
  if (directive.witness_directory_id() == 0 || directive.witness_directory_id() == directory_id_ ||
      !directory.ParseFromString(directive.witness_directory())) {
    return;
  }
  directory_id_ = directive.witness_directory_id();
  directory_.clear();
  tie_breakers_.Clear();
  std::set<OwnerId> failed_owners = std::exchange(failed_owners_, {});
  for (proto::WitnessCandidate& candidate : *directory.mutable_candidates()) {
    const IncarnationId incarnation = get_witness_id(candidate.witness());
    if (candidate.witness().is_tie_breaker()) *tie_breakers_.Add() = candidate.witness();
    failed_owners_.insert(failed_owners.extract(to_owner_id(candidate.owner())));
    directory_.emplace(incarnation, std::move(candidate));
  }
}

bool WitnessSelector::update_plan(std::uint64_t settled_generation,
                                  const std::set<IncarnationId>& silent_witnesses,
                                  Duration failure_timeout, TimePoint current_time) {
  silent_witnesses_ = silent_witnesses;
  update_suspicions(failure_timeout, current_time);
  proto::WitnessPlan plan = plan_;
  if (settled_generation != 0 && settled_generation == plan.target().generation()) {
    settled_set_ = plan.target();
    used_witnesses_.clear();
    if (has_same_members(settled_set_, record_.proposed_witness_set())) {
      completed_proposal_generation_ = record_.proposed_witness_set().generation();
    }
  }
  if (current_time >= change_window_end_time_) target_change_count_ = 0;
  if (auto target = target_change_count_ < max_target_change_count ? select_target() : std::nullopt;
      target && !has_same_members(*target, plan.target())) {
    if (target_change_count_++ == 0) change_window_end_time_ = current_time + failure_timeout;
    target->set_generation(++last_generation_);
    // Workers that have not left the settled set then stay, and copy nothing.
    *plan.mutable_target() = has_same_members(*target, settled_set_) ? settled_set_ : *target;
  }
  for (const proto::WitnessSet* set : {&std::as_const(settled_set_), &plan.target()}) {
    for (const proto::Witness& witness : set->witnesses()) {
      used_witnesses_.insert(get_witness_id(witness));
    }
  }
  plan.clear_evicted_witnesses();
  for (const IncarnationId& witness : used_witnesses_) {
    if (is_evicted(witness)) *plan.add_evicted_witnesses() = to_proto(witness);
  }
  *plan.mutable_stored() = record_.witness_set();
  plan.set_join_revision(join_revision_);
  *plan.mutable_tie_breakers() = tie_breakers_;
  if (plan.SerializeAsString() == plan_.SerializeAsString()) return false;
  plan.set_version(plan_.version() + 1);
  plan_ = std::move(plan);
  return true;
}

void WitnessSelector::update_suspicions(Duration failure_timeout, TimePoint current_time) {
  for (const IncarnationId& witness : silent_witnesses_) suspicions_[witness] = {current_time};
  for (auto& [witness, suspicion] : suspicions_) {
    suspicion.is_recent =
        current_time - suspicion.last_time < suspicion_timeout_factor * failure_timeout;
  }
  std::erase_if(suspicions_, [this](const auto& entry) {
    return !entry.second.is_recent && !directory_.contains(entry.first);
  });
}

// Returns nullopt to keep the target.
std::optional<proto::WitnessSet> WitnessSelector::select_target() {
  const auto is_healthy = [this](const proto::WitnessSet& set) {
    return absl::c_none_of(set.witnesses(), std::bind_front(&WitnessSelector::has_failed, this));
  };
  const proto::WitnessSet& proposal = record_.proposed_witness_set();
  if (proposal.generation() != 0 && proposal.generation() != completed_proposal_generation_ &&
      is_healthy(proposal)) {
    is_target_provisional_ = false;
    return proposal;
  }
  const proto::WitnessSet& target = plan_.target();
  const bool is_target_healthy = is_healthy(target);
  if (directory_id_ == 0 || (is_target_healthy && !is_target_provisional_)) return std::nullopt;

  WitnessSelection repair = select_repair(/*skips_suspected_domains=*/true);
  if (repair.tolerance == FaultTolerance::none) {
    repair = select_repair(/*skips_suspected_domains=*/false);
  }
  is_target_provisional_ =
      repair.tolerance != FaultTolerance::failure_domain &&
      absl::c_any_of(suspicions_, [](const auto& entry) { return entry.second.is_recent; });
  if (is_target_healthy &&
      repair.tolerance <=
          select_witnesses(record_.node(), list_healthy_members(target)).tolerance) {
    return std::nullopt;
  }
  // It may be this failure domain that is cut off, and a claimant could not reach a set within it.
  if (!has_remote_seal_quorum(repair.members) && is_eviction_pending()) return settled_set_;
  // It may be this node that is cut off, and without witnesses it could not fail over.
  if (repair.members.empty() && has_other_node()) {
    return settled_set_.generation() != 0 ? std::optional(settled_set_) : std::nullopt;
  }
  return make_witness_set(/*generation=*/1, repair.members);
}

WitnessSelection WitnessSelector::select_repair(bool skips_suspected_domains) const {
  std::map<std::string_view, int> suspicion_counts;
  for (const auto& [incarnation, candidate] : directory_) {
    if (is_suspected(incarnation)) ++suspicion_counts[candidate.failure_domain()];
  }
  // Each owner has its own order, which spreads the ledgers.
  const proto::Id128& owner = record_.node().incarnation();
  std::map<std::pair<TimePoint, std::uint64_t>, const proto::WitnessCandidate*> ranking;
  for (const auto& [incarnation, candidate] : directory_) {
    if (candidate.is_draining() || is_suspected(incarnation) || has_failed_owner(incarnation) ||
        (skips_suspected_domains &&
         suspicion_counts[candidate.failure_domain()] >= max_suspicions_per_domain)) {
      continue;
    }
    const auto suspicion = suspicions_.find(incarnation);
    ranking[{suspicion == suspicions_.end() ? TimePoint::min() : suspicion->second.last_time,
             hash_words({owner.high(), owner.low(), incarnation.high, incarnation.low})}] =
        &candidate;
  }
  WitnessCandidates candidates = list_healthy_members(settled_set_);
  absl::c_copy(list_healthy_members(plan_.target()), std::back_inserter(candidates));
  for (const auto& [rank, candidate] : ranking) candidates.push_back(candidate);
  return select_witnesses(record_.node(), candidates);
}

WitnessCandidates WitnessSelector::list_healthy_members(const proto::WitnessSet& set) const {
  WitnessCandidates members;
  for (const proto::Witness& witness : set.witnesses()) {
    const auto candidate = directory_.find(get_witness_id(witness));
    if (candidate != directory_.end() && !has_failed(witness))
      members.push_back(&candidate->second);
  }
  return members;
}

// Whether the settled set outlasts this failure domain, and has a silent node that is still a
// member of the pool. That node reports this owner too, so one of the two will be evicted.
bool WitnessSelector::is_eviction_pending() const {
  WitnessCandidates members;
  bool has_silent_node = false;
  for (const proto::Witness& witness : settled_set_.witnesses()) {
    const auto candidate = directory_.find(get_witness_id(witness));
    if (candidate == directory_.end() || has_failed_owner(candidate->first)) continue;
    members.push_back(&candidate->second);
    has_silent_node |= !witness.is_tie_breaker() && is_suspected(candidate->first);
  }
  return has_silent_node && has_remote_seal_quorum(members);
}

bool WitnessSelector::has_remote_seal_quorum(const WitnessCandidates& members) const {
  const auto remote_count = absl::c_count_if(members, [this](const auto* member) {
    return member->failure_domain() != record_.node().failure_domain();
  });
  return std::cmp_greater_equal(remote_count, get_seal_quorum(members.size()));
}

bool WitnessSelector::has_other_node() const {
  return absl::c_any_of(directory_, [this](const auto& entry) {
    const proto::Witness& witness = entry.second.witness();
    return !witness.is_tie_breaker() && !entry.second.is_draining() &&
           witness.name() != record_.node().name();
  });
}

// A new scheduler's directory lacks the tie-breakers that it has not heard yet.
bool WitnessSelector::has_failed(const proto::Witness& witness) const {
  const IncarnationId incarnation = get_witness_id(witness);
  if (has_failed_owner(incarnation)) return true;
  return is_suspected(incarnation) || (!witness.is_tie_breaker() && is_evicted(incarnation));
}

bool WitnessSelector::has_failed_owner(const IncarnationId& witness) const {
  const auto candidate = directory_.find(witness);
  return candidate != directory_.end() && candidate->second.has_owner() &&
         failed_owners_.contains(to_owner_id(candidate->second.owner()));
}

bool WitnessSelector::is_evicted(const IncarnationId& witness) const {
  return directory_id_ != 0 && !directory_.contains(witness);
}

// The workers keep sending to a member that stays, so its silence ends with its next answer.
bool WitnessSelector::is_suspected(const IncarnationId& witness) const {
  if (contains_witness(settled_set_, witness) && contains_witness(plan_.target(), witness)) {
    return silent_witnesses_.contains(witness);
  }
  const auto suspicion = suspicions_.find(witness);
  return suspicion != suspicions_.end() && suspicion->second.is_recent;
}

void WitnessSelector::complete_status(proto::NodeStatus& status) const {
  if (settled_set_.generation() != 0) *status.mutable_witness_set() = settled_set_;
  for (const IncarnationId& witness : silent_witnesses_) {
    *status.add_silent_witnesses() = to_proto(witness);
  }
  for (const auto& [witness, suspicion] : suspicions_) {
    if (is_suspected(witness)) *status.add_suspected_witnesses() = to_proto(witness);
  }
  status.set_witness_directory_id(directory_id_);
}

}  // namespace ipsecgw
