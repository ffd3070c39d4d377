// Takes a failed owner to the state SEALED, and from either state to LOST.
#pragma once

#include <optional>
#include <set>

#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// The state only tells the shards whether to wait for the counters. Those stay on the witnesses,
// from which each tunnel's next worker claims them. Witnesses answer again until the outcome is
// stored.
//
// It waits for no witness that the scheduler has stopped hearing. That one may only be paused, but
// replacing the child SAs takes less time than finding out.
class LedgerSealer {
 public:
  // The references must outlive this object. The state must show owner as FAILED or SEALED in each
  // call.
  LedgerSealer(ControllerContext& context, const MemberReports& reports, const OwnerId& owner);

  [[nodiscard]] std::uint64_t get_witness_generation() const { return witness_set_.generation(); }

  // Asks the witnesses that have not answered, unless it did so recently.
  void send_requests();
  void handle_response(const IncarnationId& witness, const proto::SealResponse& response);

  // Returns the next write, if the state is to change.
  [[nodiscard]] std::optional<Transaction> plan_transaction(const OwnersByName& live_owners) const;

 private:
  [[nodiscard]] bool has_seal_quorum() const;
  [[nodiscard]] bool can_reach_seal_quorum(const OwnersByName& live_owners) const;
  [[nodiscard]] bool is_unreachable(const proto::Witness& witness,
                                    const OwnersByName& live_owners) const;
  [[nodiscard]] bool is_sealed() const;
  [[nodiscard]] bool has_cluster_restarted(const OwnersByName& live_owners) const;
  [[nodiscard]] Transaction plan_outcome(proto::OwnerState state) const;

  ControllerContext& context_;
  const MemberReports& reports_;
  OwnerId owner_;
  proto::WitnessSet witness_set_;
  Duration next_request_time_{};  // On reports_.liveness.
  std::set<IncarnationId> sealed_witnesses_;
  std::set<IncarnationId> witnesses_without_ledger_;
};

}  // namespace ipsecgw
