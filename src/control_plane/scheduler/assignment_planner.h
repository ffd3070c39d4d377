// The decisions that change where tunnels run: admission, move, drain and repair.
#pragma once

#include "control_plane/placement/placement_policy.h"
#include "control_plane/placement/reservation_table.h"
#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// Fails if a node that is not draining lacks the capacity for its commitments and failure reserve.
[[nodiscard]] Expected<void> check_failure_reserve(const NodePool& pool);

// Each method updates the reservations and returns what the caller must store. A method that fails
// changes nothing. Only repair_tunnel() ever exceeds a worker's capacity.
class AssignmentPlanner {
 public:
  AssignmentPlanner(const ClusterState& state, ReservationTable& reservations, std::uint64_t seed)
      : AssignmentPlanner(state, reservations, reservations.get_pool(), seed) {}
  // With another pool than that of reservations, only plan_evacuation() may be called.
  AssignmentPlanner(const ClusterState& state, ReservationTable& reservations, const NodePool& pool,
                    std::uint64_t seed);

  [[nodiscard]] Expected<proto::AssignmentRecord> admit_tunnel(const proto::TunnelRecord& record,
                                                               const std::string& frontend_group,
                                                               bool allows_transit);

  // Keeps the tunnel's worker and fallback where they have capacity. A decrease always succeeds.
  [[nodiscard]] Expected<proto::AssignmentRecord> change_commitment(TunnelIndex index,
                                                                    const Rate& rate);

  // An empty node_name means any node but the present one.
  [[nodiscard]] Expected<Change> move_tunnel(TunnelIndex index, const std::string& node_name);

  // Selects a new fallback, and first a new worker if the present one is draining.
  // The pool must not hold tunnel, and stays unchanged.
  [[nodiscard]] Expected<TunnelReservation> plan_evacuation(TunnelReservation tunnel,
                                                            CapacityCheck check);
  // Applies such a plan. worker must be active.
  [[nodiscard]] Change set_assignment(TunnelIndex index, const WorkerId& worker,
                                      const WorkerId& fallback);

  // Moves a tunnel of a hot worker to one that has capacity for its load, possibly on the same
  // node.
  [[nodiscard]] Expected<Change> rebalance_tunnel(TunnelIndex index);

  // Returns nullopt unless worker, which is active, and a fallback have capacity for the tunnel.
  [[nodiscard]] std::optional<Change> move_to_worker(TunnelIndex index, const WorkerId& worker);

  // The caller has checked that fallback has the capacity, and is in another failure domain.
  [[nodiscard]] Change set_fallback(TunnelIndex index, const WorkerId& fallback);

  // Moves a tunnel to its original domain or, if that is unknown, to the least used one. Returns
  // nullopt if that has no capacity for it, or would then have as many tunnels per node as the
  // present domain has now.
  [[nodiscard]] std::optional<Change> fail_back_tunnel(TunnelIndex index);

  // Returns the owners whose tunnels repair_tunnel() may be able to improve.
  [[nodiscard]] std::vector<OwnerId> list_owners_to_repair() const;

  // Follows a failover, and replaces a worker or fallback that has failed, is draining or has no
  // capacity. Returns nullopt if nothing needs or allows a change.
  [[nodiscard]] std::optional<Change> repair_tunnel(TunnelIndex index);

  // For a deficit that repair_tunnel() has left, because the free capacity is in pieces too small
  // for the tunnel. Takes its standby or the tunnel itself off the worker that has the deficit, and
  // gives smaller tunnels other fallbacks to make room. Never adds to a deficit.
  [[nodiscard]] std::vector<Change> relieve_deficit(TunnelIndex index);
  // For deficits that relieve_deficit() has left. It ends all of them, or changes nothing.
  [[nodiscard]] std::vector<Change> recover_reserve();

 private:
  [[nodiscard]] bool has_deficit(const WorkerId& worker) const;
  // Both take a reservation that is not in the table. They insert it unless the result is empty.
  [[nodiscard]] std::vector<Change> claim_any_fallback(TunnelIndex index,
                                                       const TunnelReservation& tunnel);
  [[nodiscard]] std::vector<Change> claim_fallback(TunnelIndex index,
                                                   const TunnelReservation& tunnel);

  // These take a reservation that is not in the table.
  [[nodiscard]] Expected<TunnelReservation> place_tunnel(
      TunnelReservation tunnel, PlacementPolicy::NodeFilter is_candidate,
      CapacityCheck check = CapacityCheck::enforce);
  [[nodiscard]] Expected<TunnelReservation> replace_fallback(TunnelReservation tunnel);
  [[nodiscard]] Expected<TunnelReservation> keep_or_replace_fallback(TunnelReservation tunnel);
  [[nodiscard]] Expected<TunnelReservation> admit_increase(TunnelReservation tunnel);
  [[nodiscard]] bool has_usable_fallback(const TunnelReservation& tunnel) const;
  void set_worker(TunnelReservation& tunnel, const WorkerId& worker) const;
  void repair_worker(TunnelReservation& tunnel);
  void repair_fallback(TunnelReservation& tunnel);
  [[nodiscard]] Change reassign_tunnel(TunnelIndex index, TunnelReservation tunnel);

  const ClusterState& state_;
  ReservationTable& reservations_;
  const NodePool& pool_;
  PlacementPolicy policy_;
};

}  // namespace ipsecgw
