// Takes a failed owner to the state SEALED or LOST.
#pragma once

#include <optional>
#include <set>

#include "control_plane/membership/node_records.h"
#include "control_plane/store/controller_context.h"
#include "shared/common/liveness_timings.h"

namespace ipsecgw {

// The state only tells the shards whether to wait for the counters. Those stay on the witnesses,
// from which each tunnel's next worker claims them. Witnesses answer again until the outcome is
// stored.
class LedgerSealer {
 public:
  // Times are those of the scheduler's LivenessMonitor. context must outlive this object, and its
  // state must show owner as FAILED in each call.
  LedgerSealer(ControllerContext& context, const OwnerId& owner, const LivenessTimings& timings,
               Duration current_time);

  [[nodiscard]] std::uint64_t get_witness_generation() const { return witness_set_.generation(); }

  // Asks the witnesses that have not answered, unless it did so recently.
  void send_requests(Duration current_time);
  void handle_response(const IncarnationId& witness, const proto::SealResponse& response);

  // Returns the next write, or nullopt while a seal quorum may still answer.
  [[nodiscard]] std::optional<Transaction> plan_transaction(const OwnersByName& live_owners,
                                                            Duration current_time) const;

 private:
  [[nodiscard]] bool has_seal_quorum() const;
  [[nodiscard]] bool can_reach_seal_quorum(const OwnersByName& live_owners) const;
  [[nodiscard]] bool has_cluster_restarted(const OwnersByName& live_owners) const;
  [[nodiscard]] Transaction plan_outcome(proto::OwnerState state) const;

  ControllerContext& context_;
  OwnerId owner_;
  proto::WitnessSet witness_set_;
  Duration request_interval_;
  Duration next_request_time_;
  Duration loss_deadline_;
  Duration restart_loss_deadline_;
  std::set<IncarnationId> sealed_witnesses_;
  std::set<IncarnationId> witnesses_without_ledger_;
};

}  // namespace ipsecgw
