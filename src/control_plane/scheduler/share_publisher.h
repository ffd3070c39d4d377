// Divides tenants' shared commitments between workers, computes the fair rates of their peak rates,
// and tells the nodes.
#pragma once

#include "control_plane/placement/fair_rate_controller.h"
#include "control_plane/scheduler/demand_tracker.h"
#include "control_plane/scheduler/incremental_job.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// It stores nothing. Its periodic work visits each worker of such a tenant, and only the tunnels
// that DemandTracker tracks.
class SharePublisher {
 public:
  // It starts a division itself when a tunnel moves whose tenant uses its shared rates.
  SharePublisher(ControllerContext& context, ReservationTable& reservations);

  void handle_demand(const proto::NodeDemand& demand);

  // Runs in later tasks, and updates each TunnelReservation::share. One that is running is followed
  // by another, which does not call on_completion.
  void start_division(Task on_completion);

 private:
  // One tenant's tunnels on one worker.
  struct Part {
    std::string tenant;
    std::size_t tier = 0;
    std::int64_t tunnel_count = 0;
    std::int64_t reported_tunnel_count = 0;
    Demand demand;
    TwoWayRate unlisted_excess;  // A part of demand, as are tracked_excesses.
    std::vector<std::pair<TunnelIndex, TwoWayRate>> tracked_excesses;
    TwoWayRate arriving_excess;  // The part of tracked_excesses that the worker has not listed.
    std::optional<TwoWayRate> committed;
    std::optional<proto::FairRates> fair_rates;
  };
  using Parts = std::map<WorkerId, Part>;
  struct FairRateControllers {
    FairRateController inbound;
    FairRateController outbound;
  };
  struct WorkerPlan {
    std::vector<Part> parts;
    Rate unlisted_shares;
    Rate inherited;  // The own commitments of tunnels that fail over to the worker.
  };

  void collect_inherited_rates();
  void plan_tenant(const std::string& tenant, const SharedCommitment& commitment);
  [[nodiscard]] Parts list_parts(const std::string& tenant) const;
  void divide_commitment(const std::string& tenant, const SharedCommitment& commitment,
                         Parts& parts);
  [[nodiscard]] std::optional<proto::FairRates> update_fair_rates(
      const std::string& tenant, const SharedCommitment& commitment);
  void update_tunnel_shares(const WorkerId& worker, const Part& part);
  [[nodiscard]] proto::WorkerShares make_worker_shares(const WorkerId& worker);
  void send_shares(const OwnerId& owner);

  ControllerContext& context_;
  ReservationTable& reservations_;
  const NodePool& pool_;
  DemandTracker demands_{reservations_};
  std::map<std::string, FairRateControllers> controllers_;
  std::map<WorkerId, WorkerPlan> plans_;
  std::set<OwnerId> recipients_;  // Nodes that get shares, or still have some.
  IncrementalJob job_{context_.loop};
  bool is_division_requested_ = false;
  Subscription assignment_subscription_;
};

}  // namespace ipsecgw
