// Decides the witness set of one owner, for all its workers, without a controller.
//
// It replaces a witness that is silent, has left the directory or is known to have failed. Every
// other change is the scheduler's proposal, which it takes unless a member has failed. The store
// only gets a report.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "shared/common/identifiers.h"
#include "shared/common/time.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {

// Sans-I/O and not thread-safe. One object serves one OwnerId.
class WitnessSelector {
 public:
  // Takes the directory, and the record if there is one. directive is not older than the last.
  void handle_directive(const proto::NodeDirective& directive);

  // A node whose owner has failed answers no poll, and without the store it stays in the directory.
  void handle_failure(const OwnerId& owner) { failed_owners_.insert(owner); }

  // settled_generation is that of the set to which every worker has moved, or else zero. Returns
  // whether the plan changed. Call it after each directive and each change of the arguments, and
  // at least once per failure_timeout.
  bool update_plan(std::uint64_t settled_generation,
                   const std::set<IncarnationId>& silent_witnesses, Duration failure_timeout,
                   TimePoint current_time);

  [[nodiscard]] const proto::WitnessPlan& get_plan() const { return plan_; }
  [[nodiscard]] const proto::WitnessSet& get_settled_set() const { return settled_set_; }
  // Sets the fields about the owner's own witnesses.
  void complete_status(proto::NodeStatus& status) const;

 private:
  struct Suspicion {
    TimePoint last_time;
    bool is_recent = true;
  };

  void update_suspicions(Duration failure_timeout, TimePoint current_time);
  [[nodiscard]] std::optional<proto::WitnessSet> select_target();
  [[nodiscard]] WitnessSelection select_repair(bool skips_suspected_domains) const;
  [[nodiscard]] WitnessCandidates list_healthy_members(const proto::WitnessSet& set) const;
  [[nodiscard]] bool is_eviction_pending() const;
  [[nodiscard]] bool has_remote_seal_quorum(const WitnessCandidates& members) const;
  [[nodiscard]] bool has_other_node() const;
  [[nodiscard]] bool has_failed(const proto::Witness& witness) const;
  [[nodiscard]] bool has_failed_owner(const IncarnationId& witness) const;
  [[nodiscard]] bool is_evicted(const IncarnationId& witness) const;
  [[nodiscard]] bool is_suspected(const IncarnationId& witness) const;

  proto::NodeRecord record_;
  Revision join_revision_ = 0;
  std::uint64_t directory_id_ = 0;  // Zero until the first directory.
  std::map<IncarnationId, proto::WitnessCandidate> directory_;
  google::protobuf::RepeatedPtrField<proto::Witness> tie_breakers_;  // Those of directory_.
  std::set<OwnerId> failed_owners_;  // Each is kept until a directory lacks it.

  std::set<IncarnationId> silent_witnesses_;
  std::map<IncarnationId, Suspicion> suspicions_;

  proto::WitnessPlan plan_;
  std::uint64_t last_generation_ = 0;
  int target_change_count_ = 0;  // In the window that ends at change_window_end_time_.
  TimePoint change_window_end_time_;
  proto::WitnessSet settled_set_;
  std::set<IncarnationId> used_witnesses_;  // The members of every set that a worker may be on.
  std::uint64_t completed_proposal_generation_ = 0;
  // The target is a repair, which a witness that is no longer suspected may improve.
  bool is_target_provisional_ = false;
};

}  // namespace ipsecgw
