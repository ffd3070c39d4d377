#pragma once

#include <map>

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/frontend_usage_tracker.h"
#include "control_plane/scheduler/resource_model.h"

namespace ipsecgw {

// Decides requests as the scheduler would, on any controller, and stores nothing.
class DryRun {
 public:
  // If tenant is not empty, only its resources are loaded, so that the duration does not depend on
  // other tenants. Capacity is then checked only as far as it limits the tenant's default quota.
  DryRun(const ModelContext& context, const PoolOptions& options, const std::string& tenant);

  void exclude_withdrawn_frontends(const FrontendUsageTracker& frontends);
  void set_withdrawn_frontends(const std::set<IncarnationId>& incarnations);

  // Loads one record of the mirror. Call it until it returns false.
  [[nodiscard]] bool load_next_record();
  // A request that succeeds takes effect for the later ones.
  [[nodiscard]] Expected<void> check_request(const proto::AdminRequest& request);
  // Returns the machines that could lift the refusal of the latest request, if any.
  [[nodiscard]] const std::optional<Shortage>& get_shortage() const { return shortage_; }

 private:
  [[nodiscard]] Expected<proto::AssignmentRecord> reserve_capacity(
      const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints);
  [[nodiscard]] Expected<void> check_headroom(const proto::TunnelRecord& tunnel,
                                              const AdmissionConstraints& constraints);
  void load_tunnel(const proto::TunnelRecord& tunnel);
  [[nodiscard]] Expected<void> reserve_shared_capacity(const std::string& tenant,
                                                       const SharedCommitment& commitment);
  [[nodiscard]] Error explain_refusal(Error refusal, const Shortage& shortage);
  void release_capacity(TunnelIndex index);

  const ClusterState& state_;
  // Only in a tenant's dry run: its commitments, and their totals now and in the store.
  bool is_for_tenant_;
  std::map<TunnelIndex, Rate> tenant_rates_;
  Rate tenant_total_;
  Rate stored_tenant_total_;
  std::optional<ReservationTable> reservations_;
  std::optional<AssignmentPlanner> planner_;
  std::optional<Shortage> shortage_;
  ResourceModel model_;
  std::vector<IncrementalJob::Phase> load_phases_;
};

}  // namespace ipsecgw
