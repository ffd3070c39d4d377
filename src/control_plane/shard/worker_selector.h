#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/shard/tunnel_records.h"

namespace ipsecgw {

// Chooses a worker where the scheduler's choice has failed and the scheduler has made no new one,
// as it cannot without the store. The result depends only on the mirror, so controllers agree.
class WorkerSelector {
 public:
  // The least loaded of this many nodes, which a hash of the tunnel samples, gets the tunnel.
  static constexpr std::ptrdiff_t sample_count = 4;

  // state must outlive this object.
  explicit WorkerSelector(const ClusterState& state);

  // Returns the standby that the placement should name, or a WorkerId of zero if there is none: the
  // fallback that the scheduler has chosen for this owner, or else a worker in another failure
  // domain if there is one. Of those it prefers the present standby, and then the fallback.
  // Requires a placement whose owner has a record.
  [[nodiscard]] WorkerId select_standby(const TunnelRecords& records) const;
  // Returns a worker for a tunnel that has no candidate left, or nullopt if no node is usable.
  [[nodiscard]] std::optional<WorkerId> select_replacement(TunnelIndex index) const;

 private:
  // Of the tunnels that a worker runs or is the standby of.
  struct WorkerLoad {
    std::int64_t bits_per_second = 0;  // Committed.
    std::int64_t tunnel_count = 0;
  };

  void update_loads(TunnelIndex index, const Stored<proto::PlacementRecord>* placement);
  // excluded_domain may be null.
  [[nodiscard]] std::optional<WorkerId> select_worker(TunnelIndex index,
                                                      const std::string* excluded_domain) const;

  struct Contribution {
    std::array<WorkerId, 2> workers;
    std::int64_t bits_per_second = 0;
  };

  const ClusterState& state_;
  absl::flat_hash_map<TunnelIndex, Contribution> contributions_;
  std::map<WorkerId, WorkerLoad> loads_;  // Without zeros.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
