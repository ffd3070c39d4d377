// The records of one tunnel, and the placement decisions that follow from them alone.
#pragma once

#include <memory>
#include <optional>

#include "control_plane/store/cluster_state.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

// A view of the mirror that is valid until its next update. An absent record is null.
struct TunnelRecords {
  [[nodiscard]] static std::optional<TunnelRecords> find(const ClusterState& state,
                                                         TunnelIndex index);

  // Returns the epoch of the placement, or that which the first placement will have.
  [[nodiscard]] Epoch get_epoch() const;
  // Returns the lineage that the placement's target is expected to have. Requires a placement.
  [[nodiscard]] TenureId get_lineage() const;
  // Returns the origin of a child SA whose nonce is chosen now. A wrong guess costs only a rekey.
  [[nodiscard]] SaOrigin get_child_origin() const;
  // Returns the revision of the last change of the tunnel or its endpoint.
  [[nodiscard]] Revision get_settings_revision() const;
  // Returns null unless the tunnel is a remote user's. A deleted one can outlive its endpoint.
  [[nodiscard]] const Stored<proto::RemoteEndpointRecord>* find_endpoint() const;

  // Requires a placement whose owner has a record.
  [[nodiscard]] const proto::NodeDescriptor& get_target_node() const;
  // Returns null unless the placement has a standby whose owner is active.
  [[nodiscard]] const proto::NodeDescriptor* find_standby_node() const;
  // Returns the worker that should hold the tunnel, or nullopt if no candidate's owner is active.
  [[nodiscard]] std::optional<WorkerId> choose_target() const;

  // Returns the next placement. Its predecessors are all tenures that may have started
  // since the last recorded activation.
  [[nodiscard]] proto::PlacementRecord create_acquire(const WorkerId& target) const;

  // Returns true if the tunnel is active on its assigned worker, whose owner is active.
  [[nodiscard]] bool is_placement_converged() const;

  // Returns the stored child SAs of another lineage, which no worker will use.
  [[nodiscard]] std::vector<SaId> list_lost_sa_ids() const;

  const ClusterState& state;
  TunnelIndex index;
  const Stored<proto::TunnelRecord>& tunnel;
  // An empty record stands in for the network of a deleted tunnel, and for an absent session.
  const Stored<proto::NetworkRecord>& network;
  const proto::SessionRecord& session;
  const proto::AssignmentRecord* assignment;
  const proto::PlacementRecord* placement;  // implied_acquire, if that is set.
  // The acquire by the stored placement's standby, which its owner's failure record stands for.
  // Every mirror that has that record derives the same one, so it needs no publication.
  std::shared_ptr<const proto::PlacementRecord> implied_acquire;
};

[[nodiscard]] inline Epoch get_standby_epoch(const proto::PlacementRecord& placement) {
  return placement.epoch() + 1;
}

// Returns LOST if the record of the owner is absent or damaged.
[[nodiscard]] proto::OwnerState get_owner_state(const ClusterState& state,
                                                const proto::WorkerId& worker);

}  // namespace ipsecgw
