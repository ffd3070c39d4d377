#include "shared/ledger/witness_tracker.h"

#include <absl/algorithm/container.h>

#include "proto/membership.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {

std::uint64_t get_witness_set_id(const proto::WitnessSet& set) {
  std::uint64_t id = set.generation();
  if (id == 0) return 0;
  for (const proto::Witness& witness : set.witnesses()) {
    id = hash_words({id, witness.incarnation().high(), witness.incarnation().low()});
  }
  return id;
}

WitnessTracker::WitnessTracker(Duration failure_timeout, TimePoint current_time)
    : liveness_(failure_timeout, current_time) {}

std::vector<NodeAddress> WitnessTracker::set_members(std::uint64_t plan_version,
                                                     const proto::WitnessSet& current,
                                                     const proto::WitnessSet& next,
                                                     const proto::WitnessSet& stored) {
  const std::uint64_t previous_next_id = std::exchange(next_id_, get_witness_set_id(next));
  current_id_ = get_witness_set_id(current);
  if (witnesses_.empty()) last_answer_time_ = liveness_.get_observed_time();
  for (Witness& witness : witnesses_) witness.is_current = witness.is_next = false;
  for (const proto::Witness& member : current.witnesses()) {
    find_or_add_witness(member).is_current = true;
  }
  for (const proto::Witness& member : next.witnesses()) {
    find_or_add_witness(member).is_next = true;
  }
  std::vector<NodeAddress> former_witnesses;
  std::erase_if(witnesses_, [&](const Witness& witness) {
    if (witness.is_member() || contains_witness(stored, witness.address.incarnation)) return false;
    former_witnesses.push_back(witness.address);
    return true;
  });
  for (const proto::Witness& member : stored.witnesses()) find_or_add_witness(member);
  for (Witness& witness : witnesses_) {
    // An earlier acknowledgement may be from before a retirement.
    if (witness.is_current || !witness.is_next || next_id_ == previous_next_id) continue;
    witness.first_plan_version = plan_version;
    witness.has_answered = false;
    witness.received = {};
  }
  return former_witnesses;
}

WitnessTracker::Witness* WitnessTracker::find_witness(const IncarnationId& incarnation) {
  const auto witness = std::ranges::find(
      witnesses_, incarnation, [](const Witness& member) { return member.address.incarnation; });
  return witness == witnesses_.end() ? nullptr : &*witness;
}

WitnessTracker::Witness& WitnessTracker::find_or_add_witness(const proto::Witness& member) {
  const NodeAddress address = to_node_address(member);
  for (Witness& witness : witnesses_) {
    if (witness.address == address) return witness;
  }
  return witnesses_.emplace_back(Witness{.address = address,
                                         .is_tie_breaker = member.is_tie_breaker(),
                                         .last_receive_time = liveness_.get_observed_time()});
}

void WitnessTracker::record_acknowledgement(const IncarnationId& sender,
                                            const Acknowledgement& acknowledgement) {
  Witness* witness = find_witness(sender);
  if (witness == nullptr || acknowledgement.plan_version < witness->first_plan_version) return;
  witness->has_answered = true;
  last_answer_time_ = witness->last_receive_time = liveness_.get_observed_time();
  witness->received.merge_numbers(acknowledgement.received);
}

template <typename QuorumFunction, typename Predicate>
bool WitnessTracker::has_quorum(WitnessSetKind kind, QuorumFunction get_quorum,
                                Predicate predicate) const {
  std::size_t member_count = 0;
  std::size_t match_count = 0;
  for (const Witness& witness : witnesses_) {
    if (kind == WitnessSetKind::current ? witness.is_current : witness.is_next) {
      ++member_count;
      if (predicate(witness)) ++match_count;
    }
  }
  return get_set_id(kind) != 0 && match_count >= get_quorum(member_count);
}

bool WitnessTracker::has_write_quorum(WitnessSetKind kind, UpdateNumber number) const {
  return has_quorum(kind, get_write_quorum,
                    [number](const Witness& witness) { return witness.received.contains(number); });
}

bool WitnessTracker::has_responsive_quorum(WitnessSetKind kind) const {
  return has_quorum(kind, get_write_quorum,
                    [this](const Witness& witness) { return !is_silent(witness); });
}

bool WitnessTracker::has_contacted_members(WitnessSetKind kind) const {
  return has_quorum(kind, std::identity(),
                    [](const Witness& witness) { return witness.has_answered; });
}

bool WitnessTracker::can_regain_quorum(std::span<const IncarnationId> evicted) const {
  return has_quorum(WitnessSetKind::current, get_write_quorum, [&](const Witness& witness) {
    return !is_silent(witness) || !absl::c_linear_search(evicted, witness.address.incarnation);
  });
}

}  // namespace ipsecgw
