// Divides tenants' shared commitments and peak rates between workers, and tells the nodes.
#pragma once

#include "control_plane/scheduler/demand_tracker.h"
#include "control_plane/scheduler/incremental_job.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// It stores nothing. A node's messages have at most one entry for each of its tunnels.
class SharePublisher {
 public:
  SharePublisher(ControllerContext& context, ReservationTable& reservations)
      : context_(context), reservations_(reservations), pool_(reservations.get_pool()) {}

  void handle_demand(const proto::NodeDemand& demand);

  // Runs in later tasks, and updates each TunnelReservation::share. Does nothing while one runs.
  void start_division(Task on_completion);
  void cancel_division() { job_.cancel(); }

 private:
  // One tenant's tunnels on one worker.
  struct Part {
    std::string tenant;
    std::size_t tier = 0;
    Demand demand;
    std::vector<std::pair<TunnelIndex, TwoWayRate>> excesses;
    TwoWayRate committed;
    std::optional<TwoWayRate> peak;
  };
  struct WorkerPlan {
    std::vector<Part> parts;
    Rate inherited;  // The own commitments of tunnels that fail over to the worker.
  };

  void collect_inherited_rates();
  void divide_commitment(const std::string& tenant, const SharedCommitment& commitment);
  void update_tunnel_shares(const Part& part);
  [[nodiscard]] proto::WorkerShares make_worker_shares(const WorkerId& worker);
  void send_shares(const OwnerId& owner);

  ControllerContext& context_;
  ReservationTable& reservations_;
  const NodePool& pool_;
  DemandTracker demands_;
  std::map<WorkerId, WorkerPlan> plans_;
  std::set<OwnerId> recipients_;  // Nodes that get shares, or still have some.
  IncrementalJob job_{context_.loop};
};

}  // namespace ipsecgw
