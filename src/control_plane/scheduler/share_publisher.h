// Divides tenants' shared commitments and peak rates between workers, and tells the nodes.
#pragma once

#include "control_plane/placement/burst_tracker.h"
#include "control_plane/placement/peak_debt.h"
#include "control_plane/scheduler/demand_tracker.h"
#include "control_plane/scheduler/incremental_job.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// It stores nothing. A node's messages have at most one entry for each of its tunnels.
class SharePublisher {
 public:
  // It starts a division itself when a tunnel that uses its tenant's rates is moved.
  SharePublisher(ControllerContext& context, ReservationTable& reservations);

  void handle_demand(const proto::NodeDemand& demand);

  // Runs in later tasks, and updates each TunnelReservation::share. One that is running is followed
  // by another, which does not call on_completion.
  void start_division(Task on_completion);
  void cancel_division() { job_.cancel(); }

 private:
  // One tenant's tunnels on one worker.
  struct Part {
    std::string tenant;
    std::size_t tier = 0;
    Demand demand;
    std::vector<std::pair<TunnelIndex, TwoWayRate>> excesses;
    std::vector<TunnelIndex> arriving_indexes;
    TwoWayRate committed;
    std::optional<TwoWayRate> peak;
    proto::TenantTotals totals;
  };
  struct TenantBursts {
    BurstTracker inbound;
    BurstTracker outbound;
    PeakDebt inbound_debt;
    PeakDebt outbound_debt;
  };
  struct WorkerPlan {
    std::vector<Part> parts;
    Rate inherited;  // The own commitments of tunnels that fail over to the worker.
  };

  void collect_inherited_rates();
  void divide_commitment(const std::string& tenant, const SharedCommitment& commitment);
  // demand includes the traffic within the tunnels' own commitments.
  [[nodiscard]] proto::TenantTotals update_totals(const std::string& tenant,
                                                  const SharedCommitment& commitment,
                                                  const TwoWayRate& demand);
  void update_tunnel_shares(const Part& part);
  [[nodiscard]] proto::WorkerShares make_worker_shares(const WorkerId& worker);
  void send_shares(const OwnerId& owner);

  ControllerContext& context_;
  ReservationTable& reservations_;
  const NodePool& pool_;
  DemandTracker demands_;
  absl::flat_hash_map<std::string, TwoWayRate> forwarded_traffic_;  // For the present division.
  std::map<std::string, TenantBursts> bursts_;
  std::map<WorkerId, WorkerPlan> plans_;
  std::set<OwnerId> recipients_;  // Nodes that get shares, or still have some.
  IncrementalJob job_{context_.loop};
  bool is_division_requested_ = false;
  Subscription assignment_subscription_;
};

}  // namespace ipsecgw
