// The reservation of every tunnel, and the pool on which they are held.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cmath>

#include "control_plane/placement/node_pool.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

[[nodiscard]] proto::AssignmentRecord make_assignment_record(const TunnelReservation& tunnel);

// Loaded from the mirror. Afterwards assignments and draining flags change only through this
// object, ahead of the mirror, while it follows the mirror's nodes and the progress of moves.
class ReservationTable {
 public:
  // Each is called from a listener of the mirror.
  struct Callbacks {
    std::function<void()> on_node_change;      // A node or its capacity has come or gone.
    std::function<void()> on_move_completion;  // The source of a move is free again.
  };

  // Of one tenant's tunnels on one worker.
  struct TunnelCounts {
    std::int32_t assigned_count = 0;
    std::int32_t fallback_count = 0;
  };
  // Of the tunnels that are assigned to one worker. A tunnel has its own load while summaries name
  // it and while it moves. The others have equal parts of one total, so no summary visits them.
  struct WorkerLoads {
    absl::btree_set<TunnelIndex> own_load_tunnels;
    std::size_t other_tunnel_count = 0;
    Load other_load = 0;

    [[nodiscard]] Load get_other_tunnel_load() const {
      return other_tunnel_count == 0
                 ? 0
                 : std::floor(other_load / static_cast<double>(other_tunnel_count));
    }
  };
  using TenantWorkers = absl::btree_map<WorkerId, TunnelCounts>;

  ReservationTable(const ClusterState& state, const PoolOptions& options, Callbacks callbacks);
  ReservationTable(const ReservationTable&) = delete;
  ReservationTable& operator=(const ReservationTable&) = delete;

  // Inserts the reservation that the stored assignment and placement of a tunnel imply.
  void load_tunnel(const proto::TunnelRecord& record);

  // A reservation is changed by extracting it and inserting another.
  void insert_tunnel(TunnelIndex index, TunnelReservation tunnel);
  TunnelReservation extract_tunnel(TunnelIndex index);
  // Returns null if there is none. The result is valid until the next change.
  [[nodiscard]] const TunnelReservation* find_tunnel(TunnelIndex index) const;

  [[nodiscard]] Load get_load(const TunnelReservation& tunnel) const;
  // The result is valid until the next change.
  [[nodiscard]] const WorkerLoads& get_worker_loads(const WorkerId& worker) const;
  // These record what a summary of the worker says. set_load() gives the tunnel its own load, and
  // merge_load() adds that to other_load again.
  void set_load(TunnelIndex index, Load load);
  void merge_load(TunnelIndex index);
  void set_other_load(const WorkerId& worker, Load load);
  void measure_link_load(const proto::NodeLoad& summary) { pool_.measure_link_load(summary); }
  void set_share(TunnelIndex index, const Rate& share);
  void set_unlisted_shares(const WorkerId& worker, const Rate& shares) {
    pool_.set_unlisted_shares(worker, shares);
  }
  void set_shared_commitment(const std::string& tenant, const SharedCommitment& commitment);
  void set_wall_time(WallTime time) { pool_.set_wall_time(time); }

  // Frees the sources of the tunnel's move if the mirror shows that it is complete.
  void release_sources(TunnelIndex index);

  // The tunnels whose worker or fallback each owner has. The zero owner has those with no fallback.
  [[nodiscard]] const auto& get_tunnels_by_owner() const { return tunnels_by_owner_; }
  // Omits those for which owner has only the fallback.
  [[nodiscard]] std::vector<TunnelIndex> list_assigned_tunnels(const OwnerId& owner) const;
  // The result is valid until the next change.
  [[nodiscard]] const absl::btree_set<TunnelIndex>& get_tenant_tunnels(
      const std::string& tenant) const;
  // Likewise. It includes failed workers.
  [[nodiscard]] const TenantWorkers& get_tenant_workers(const std::string& tenant) const;
  [[nodiscard]] const auto& get_tunnels_with_shares() const { return tunnels_with_shares_; }

  // The tunnels that have an original_domain.
  [[nodiscard]] const auto& get_displaced_tunnels() const { return displaced_tunnels_; }

  // Counts one for each tunnel, and one for each source that an unfinished move still holds.
  [[nodiscard]] std::size_t get_reservation_count() const { return reservation_count_; }
  [[nodiscard]] std::size_t get_source_count() const {
    return reservation_count_ - tunnels_.size();
  }
  [[nodiscard]] const NodePool& get_pool() const { return pool_; }
  void set_draining(const std::string& name, bool is_draining) {
    pool_.set_draining(name, is_draining);
  }
  void set_frontend_withdrawn(const proto::FrontendRecord& record, bool is_withdrawn) {
    pool_.set_frontend_withdrawn(record, is_withdrawn);
  }
  void set_retiring(const std::string& name, bool is_retiring) {
    pool_.set_retiring(name, is_retiring);
  }

 private:
  struct TenantEntry {
    absl::btree_set<TunnelIndex> tunnels;
    TenantWorkers workers;
  };

  // It keeps the total load of the worker.
  void separate_load(TunnelIndex index, TunnelReservation& tunnel);
  // increment is 1 or -1.
  static void count_tunnel(TenantWorkers& workers, const TunnelReservation& tunnel, int increment);
  [[nodiscard]] const TenantEntry& get_tenant_entry(const std::string& tenant) const;
  // Returns whether the pool changed.
  bool update_node(const OwnerId& owner);

  const ClusterState& state_;
  Callbacks callbacks_;
  NodePool pool_;
  absl::flat_hash_map<TunnelIndex, TunnelReservation> tunnels_;
  std::map<OwnerId, absl::btree_set<TunnelIndex>> tunnels_by_owner_;
  absl::flat_hash_map<std::string, TenantEntry> tenants_;
  std::map<WorkerId, WorkerLoads> worker_loads_;
  absl::btree_set<TunnelIndex> tunnels_with_shares_;
  absl::btree_set<TunnelIndex> displaced_tunnels_;
  std::size_t reservation_count_ = 0;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
