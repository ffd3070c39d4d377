// Turns the nodes' load summaries into a smoothed load for each tunnel.
#pragma once

#include "control_plane/placement/reservation_table.h"
#include "proto/load.pb.h"
#include "shared/common/time.h"

namespace ipsecgw {

// The load is kept in the tunnel's reservation, so it follows a reassignment at once, and no later
// decision counts on capacity that an unfinished move has taken. Nothing is stored. A summary costs
// time only for the tunnels that have their own load (ReservationTable::WorkerLoads).
class LoadTracker {
 public:
  explicit LoadTracker(ReservationTable& reservations) : reservations_(reservations) {}

  // Ignores a summary that is a duplicate, is overtaken, or is not from an active node.
  void handle_summary(const proto::NodeLoad& summary, TimePoint current_time);

  // Whether every node that was active at the takeover has reported since, or has failed. Until
  // then the loads are too low.
  [[nodiscard]] bool is_complete() const;

 private:
  struct LastSummary {
    std::uint64_t sequence_number = 0;
    TimePoint time;
    std::uint64_t departure_count = 0;
  };

  // What one summary covers.
  struct Coverage {
    // By worker index, the tunnels with their own load that ran there during the whole interval.
    std::vector<std::vector<TunnelIndex>> indexes;
    bool has_moving_tunnels = false;
    double weight = 1;  // Of the summary, against the earlier ones.
  };

  [[nodiscard]] Coverage collect_measured_tunnels(const PoolNode& node);
  void update_loads(const WorkerId& worker, const proto::WorkerLoad& summary, Coverage& coverage);

  ReservationTable& reservations_;
  const std::vector<OwnerId> initial_owners_ = reservations_.get_pool().list_owners();
  std::map<OwnerId, LastSummary> last_summaries_;
};

}  // namespace ipsecgw
