// The latest demand of each tunnel whose tenant has a shared commitment or peak rate.
#pragma once

#include "control_plane/placement/reservation_table.h"

namespace ipsecgw {

// As in proto::TunnelDemand.
struct Demand {
  TwoWayRate excess;
  bool is_shed = false;
  bool is_capped = false;
  bool is_arriving = false;  // The tunnel moves or has just moved, and its demand is known.
};

class DemandTracker {
 public:
  void handle_report(const WorkerId& worker, const proto::WorkerDemand& report);
  // For a worker without shares, which stops reporting.
  void remove_report(const WorkerId& worker) { reports_.erase(worker); }

  // Call it for each tunnel in each division. No report covers all the traffic of a tunnel that
  // moves or fails over, so that one keeps at least its last demand.
  [[nodiscard]] Demand update_demand(TunnelIndex index, const TunnelReservation& tunnel,
                                     bool is_moving, TimePoint current_time);
  // Whether the last division found traffic above the tunnel's own commitment.
  [[nodiscard]] bool has_demand(TunnelIndex index) const {
    return previous_entries_.contains(index);
  }
  // Returns the tenant's traffic on worker that is within its tunnels' own commitments.
  [[nodiscard]] TwoWayRate get_committed_traffic(const WorkerId& worker,
                                                 const std::string& tenant) const;
  // Returns, by tenant, the sum of the forwarded rates in the reports since the last call. Only a
  // worker's latest one counts, so reports that were delayed do not look like a burst.
  [[nodiscard]] absl::flat_hash_map<std::string, TwoWayRate> take_forwarded_traffic();
  // Forgets the tunnels that this division has not visited, and the workers that have failed.
  void finish_division(const NodePool& pool);

 private:
  struct Report {
    absl::flat_hash_map<TunnelIndex, Demand> demands;
    absl::flat_hash_map<std::string, TwoWayRate> committed_traffic;
    absl::flat_hash_map<std::string, TwoWayRate> forwarded_traffic;
  };
  struct Entry {
    Demand demand;
    WorkerId worker;
    TimePoint hold_end_time;
  };

  std::map<WorkerId, Report> reports_;
  absl::flat_hash_map<TunnelIndex, Entry> previous_entries_;
  absl::flat_hash_map<TunnelIndex, Entry> entries_;
};

}  // namespace ipsecgw
