// Moves each node record through its states:
//
//   absent -> JOINING -> ACTIVE -> FAILED -> SEALED, LOST or both in turn -> absent
//
// A JOINING owner holds no tunnel, so its record is deleted as soon as it fails.
#pragma once

#include <map>

#include "control_plane/membership/failure_detector.h"
#include "control_plane/membership/ledger_sealer.h"
#include "control_plane/membership/node_directives.h"
#include "control_plane/membership/pending_commits.h"
#include "control_plane/membership/witness_planner.h"
#include "control_plane/membership/witness_reports.h"

namespace ipsecgw {

class NodeRegistry {
 public:
  // The references must outlive this object. on_commit runs after each transaction.
  NodeRegistry(ControllerContext& context, Lease lease, const MemberReports& reports,
               NodeDirectives& directives, const HoldDown& hold_down, Task on_commit);

  // Starts every write that the state and the reports call for. Its cost is linear in the number
  // of nodes, plus one more such scan for each witness that it chooses.
  void reconcile_nodes(const Evictions& evictions);

  void handle_seal_response(const IncarnationId& witness, const proto::SealResponse& response);

 private:
  void evict_owners(const Evictions& evictions, const OwnersByName& live_owners);
  void seal_ledgers(const OwnersByName& live_owners);
  void admit_owners(const OwnersByName& live_owners);
  void update_capacities();
  void update_suspicions();
  void store_witness_sets();
  void propose_witness_sets();
  [[nodiscard]] std::ptrdiff_t count_witness_changes() const;
  void delete_unreferenced_owners();

  void add_eviction(Transaction& transaction, const OwnerId& owner) const;
  [[nodiscard]] bool may_take_name(const IncarnationId& candidate, const OwnerId& holder) const;
  void commit_record(const OwnerId& owner, proto::NodeRecord record);

  ControllerContext& context_;
  const ClusterState& state_;
  const MemberReports& reports_;
  NodeDirectives& directives_;
  const HoldDown& hold_down_;
  std::map<OwnerId, LedgerSealer> sealers_;
  std::map<OwnerId, proto::NodeRecord> unconfirmed_records_;
  std::optional<WitnessReports> witness_reports_;  // Valid during reconcile_nodes().
  SuspicionTimes suspicion_times_;
  Duration rebalance_time_;
  PendingCommits<OwnerId> commits_;
};

}  // namespace ipsecgw
