// Workers' latest reports on the tenants that have a shared commitment or a peak rate.
#pragma once

#include "control_plane/placement/reservation_table.h"

namespace ipsecgw {

// As in proto::TunnelDemand.
struct Demand {
  [[nodiscard]] static Demand from_proto(const proto::TunnelDemand& demand) {
    return {to_two_way_rate(demand.excess()), demand.is_shed()};
  }
  [[nodiscard]] double get_bit_rate() const { return excess.get_mean().bits_per_second; }
  void add_demand(const Demand& other) {
    excess += other.excess;
    is_shed |= other.is_shed;
  }

  TwoWayRate excess;
  bool is_shed = false;
};

struct TrackedDemand {
  Demand demand;
  WorkerId worker;         // Its fallback, if the assigned one has failed.
  bool is_listed = false;  // By the report of that worker.
};

// It tracks a tunnel by itself only while a report lists it, or while it changes workers.
class DemandTracker {
 public:
  using Reports = std::map<WorkerId, proto::TenantDemand>;

  // reservations must outlive this object.
  explicit DemandTracker(const ReservationTable& reservations) : reservations_(reservations) {}

  // Replaces the worker's previous report.
  void handle_report(const WorkerId& worker, const proto::WorkerDemand& report);
  void remove_report(const WorkerId& worker);
  [[nodiscard]] const Reports& get_reports(const std::string& tenant) const;

  // For a tunnel that moves or fails over from source. One that is not listed takes the mean of
  // such tunnels along.
  void track_departure(TunnelIndex index, const WorkerId& source);
  // Returns the tenant's tracked tunnels, and once with no demand each that is no longer tracked.
  // No report covers all the traffic of one that changes workers, so it keeps at least its last
  // demand.
  [[nodiscard]] std::map<TunnelIndex, TrackedDemand> update_demands(const std::string& tenant,
                                                                    TimePoint current_time);
  // Forgets the workers that have failed, and the tenants that no longer have shared rates.
  void remove_stale_entries();

 private:
  struct Entry : TrackedDemand {
    TimePoint hold_end_time;
  };

  [[nodiscard]] const WorkerId& get_running_worker(const TunnelReservation& tunnel) const;
  // Returns null unless the tunnel exists and belongs to tenant.
  [[nodiscard]] const TunnelReservation* find_tunnel(TunnelIndex index,
                                                     const std::string& tenant) const;

  const ReservationTable& reservations_;
  std::map<std::string, Reports> reports_;  // By tenant. None is empty.
  std::map<WorkerId, std::vector<std::string>> reported_tenants_;
  std::map<std::string, std::map<TunnelIndex, Entry>> entries_;  // By tenant.
};

}  // namespace ipsecgw
