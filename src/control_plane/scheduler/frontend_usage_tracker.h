// What is committed on each front end, and what it carries. Every controller has one, for reports.
#pragma once

#include "control_plane/placement/shared_commitment.h"
#include "control_plane/scheduler/frontend_load_meter.h"

namespace ipsecgw {

struct FrontendUsage {
  const proto::FrontendRecord* record = nullptr;  // Valid until the next update of the state.
  Rate committed;    // Its even part of the group's commitments after the worst single failure.
  TrafficRate load;  // Both directions together.
  double committed_utilization = 0;
  double utilization = 0;
};

// Keeps running totals for each group, so no report visits the tunnels.
class FrontendUsageTracker {
 public:
  explicit FrontendUsageTracker(ControllerContext& context);

  void handle_status(const IncarnationId& frontend, const proto::FrontendStatus& status) {
    meter_.handle_status(frontend, status);
  }

  // See FrontendLoadMeter::is_ready().
  [[nodiscard]] bool is_ready(const IncarnationId& frontend) const {
    return meter_.is_ready(frontend);
  }
  // By name.
  [[nodiscard]] std::map<std::string, FrontendUsage> list_usages() const;
  [[nodiscard]] std::vector<std::string> list_groups_with_tunnels() const;
  // Returns the total of the tenants' shared commitments that apply now.
  [[nodiscard]] Rate sum_shared_commitments() const;

 private:
  void count_tunnel(const Stored<proto::TunnelRecord>* tunnel, bool is_added);
  [[nodiscard]] Rate get_current_rate(const SharedCommitment& commitment) const;

  ControllerContext& context_;
  FrontendLoadMeter meter_{context_};
  absl::flat_hash_map<Vni, std::pair<std::string, Rate>> networks_;  // Their groups and totals.
  std::map<std::string, Rate> group_totals_;
  std::map<std::string, SharedCommitment> shared_commitments_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
