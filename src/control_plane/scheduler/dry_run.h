#pragma once

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/frontend_usage_tracker.h"
#include "control_plane/scheduler/resource_model.h"

namespace ipsecgw {

// Decides requests as the scheduler would, on any controller, and stores nothing.
class DryRun {
 public:
  // If tenant is not empty, only its resources are loaded and capacity is not checked, so that
  // neither results nor their timing depend on other tenants.
  DryRun(const ModelContext& context, const PoolOptions& options, const std::string& tenant);

  void exclude_withdrawn_frontends(const FrontendUsageTracker& frontends);
  // Call it before load_next_record().
  void ignore_capacity();

  // Loads one record of the mirror. Call it until it returns false.
  [[nodiscard]] bool load_next_record();
  // A request that succeeds takes effect for the later ones.
  [[nodiscard]] Expected<void> check_request(const proto::AdminRequest& request);

 private:
  [[nodiscard]] Expected<proto::AssignmentRecord> reserve_capacity(
      const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints);
  void load_tunnel(const proto::TunnelRecord& tunnel);
  [[nodiscard]] Expected<void> reserve_shared_capacity(const std::string& tenant,
                                                       const SharedCommitment& commitment);
  [[nodiscard]] Error explain_refusal(Error refusal, std::size_t node_count) const;
  void release_capacity(TunnelIndex index);

  const ClusterState& state_;
  std::optional<ReservationTable> reservations_;
  std::optional<AssignmentPlanner> planner_;
  ResourceModel model_;
  std::vector<IncrementalJob::Phase> load_phases_;
};

}  // namespace ipsecgw
