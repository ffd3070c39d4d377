#include "shared/ledger/witness_rule.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

// Returns the largest unit that contains only one of the two. A controller's rack is unknown.
FaultTolerance get_separation(const proto::WitnessCandidate& first,
                              const proto::WitnessCandidate& second) {
  if (first.failure_domain() != second.failure_domain()) return FaultTolerance::failure_domain;
  if (first.rack() != second.rack() && !first.rack().empty() && !second.rack().empty()) {
    return FaultTolerance::rack;
  }
  return first.witness().name() != second.witness().name() ? FaultTolerance::process
                                                           : FaultTolerance::none;
}

class WitnessSetBuilder {
 public:
  WitnessSetBuilder(const proto::WitnessCandidate& owner,
                    std::span<const proto::WitnessCandidate* const> candidates)
      : owner_(owner), candidates_(candidates) {}

  // Adds candidates that no unit shares with the owner or a member, until the set has max_count.
  // Those farthest from the owner go first.
  void add_members(FaultTolerance unit, bool is_tie_breaker, std::size_t max_count) {
    for (const FaultTolerance distance :
         {FaultTolerance::failure_domain, FaultTolerance::rack, FaultTolerance::process}) {
      if (distance < unit) return;
      for (const proto::WitnessCandidate* candidate : candidates_) {
        if (members.size() >= max_count) return;
        if (candidate->witness().is_tie_breaker() == is_tie_breaker &&
            get_separation(owner_, *candidate) == distance && is_separate(*candidate, unit)) {
          members.push_back(candidate);
        }
      }
      // A nearer member would be needed for a seal quorum after the loss of the owner's unit.
      if (members.size() >= 2) return;
    }
  }

  // With this third member, the set also survives the owner's failure together with a witness's.
  void add_member_of_own_domain() {
    const auto member = absl::c_find_if(candidates_, [&](const proto::WitnessCandidate* candidate) {
      return get_separation(owner_, *candidate) == FaultTolerance::rack;
    });
    if (member != candidates_.end()) members.push_back(*member);
  }

  WitnessCandidates members;

 private:
  [[nodiscard]] bool is_separate(const proto::WitnessCandidate& candidate,
                                 FaultTolerance unit) const {
    return absl::c_all_of(members, [&](const proto::WitnessCandidate* member) {
      return get_separation(*member, candidate) >= unit;
    });
  }

  const proto::WitnessCandidate& owner_;
  std::span<const proto::WitnessCandidate* const> candidates_;
};

}  // namespace

WitnessSelection select_witnesses(const proto::NodeDescriptor& owner,
                                  std::span<const proto::WitnessCandidate* const> candidates) {
  proto::WitnessCandidate location;
  location.mutable_witness()->set_name(owner.name());
  location.set_failure_domain(owner.failure_domain());
  location.set_rack(owner.rack());
  WitnessCandidates others;
  absl::c_copy_if(candidates, std::back_inserter(others), [&](const auto* candidate) {
    return candidate->witness().name() != owner.name();
  });

  WitnessSetBuilder builder(location, others);
  for (const FaultTolerance unit :
       {FaultTolerance::failure_domain, FaultTolerance::rack, FaultTolerance::process}) {
    builder.members.clear();
    builder.add_members(unit, /*is_tie_breaker=*/false, max_witness_count);
    if (builder.members.size() == 1) builder.add_members(unit, /*is_tie_breaker=*/true, 2);
    if (builder.members.size() < 2) continue;
    if (unit == FaultTolerance::failure_domain && builder.members.size() == 2) {
      builder.add_member_of_own_domain();
    }
    return {std::move(builder.members), unit};
  }
  return {std::move(builder.members)};
}

proto::WitnessSet make_witness_set(std::uint64_t generation, const WitnessCandidates& members) {
  proto::WitnessSet set;
  set.set_generation(generation);
  for (const proto::WitnessCandidate* member : members) *set.add_witnesses() = member->witness();
  return set;
}

bool contains_witness(const proto::WitnessSet& set, const IncarnationId& witness) {
  return absl::c_any_of(set.witnesses(), [&](const proto::Witness& member) {
    return to_incarnation_id(member.incarnation()) == witness;
  });
}

NodeAddress to_node_address(const proto::Witness& witness) {
  return {to_incarnation_id(witness.incarnation()), to_endpoint(witness.endpoint())};
}

bool has_same_members(const proto::WitnessSet& first, const proto::WitnessSet& second) {
  return (first.generation() == 0) == (second.generation() == 0) &&
         absl::c_is_permutation(first.witnesses(), second.witnesses(),
                                [](const auto& left, const auto& right) {
                                  return to_incarnation_id(left.incarnation()) ==
                                         to_incarnation_id(right.incarnation());
                                });
}

}  // namespace ipsecgw
