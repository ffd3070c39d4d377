// Builds the commands to data nodes from the mirror.
#pragma once

#include "control_plane/shard/tunnel_context.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

template <typename Command>
[[nodiscard]] Command create_command(TunnelIndex tunnel_index, const WorkerId& worker,
                                     Epoch epoch) {
  Command command;
  command.set_tunnel_index(tunnel_index);
  command.set_epoch(epoch);
  *command.mutable_worker() = to_proto(worker);
  return command;
}

// Requires a record of the worker's owner.
[[nodiscard]] IncarnationId get_node_incarnation(const ClusterState& state, const WorkerId& worker);

// Returns the witness sets from which the counters of a failed owner are claimed.
[[nodiscard]] proto::WitnessSets list_witness_sets(const proto::NodeRecord& failed_owner);

// A part that the target already holds can be left out. It then has version 0, which a node
// ignores.
struct AcquireContent {
  bool includes_spec = false;
  bool includes_sa_set = false;
  bool is_steered = false;                     // Some front end has switched to the target.
  const proto::SaSet* other_sa_set = nullptr;  // Instead of the mirror's.
  std::uint64_t lost_record_id = 0;
};

// Sends the placement and content to the placement's target. Requires a placement whose owner is
// active. Returns false if content includes an unreadable SA set, which it sends as an empty one.
[[nodiscard]] bool send_acquire(const TunnelContext& context, AcquireContent content);

// Has the placement's target encrypt ip_packet for the device. Drops it if that worker has failed.
void send_host_packet(const TunnelContext& context, ByteSpan ip_packet);

// Tells worker to discard what it holds of the tunnel for epochs below epoch. Does nothing unless
// its owner is active, because a failed owner wipes all its keys.
void send_discard(ShardServices& services, TunnelIndex tunnel_index, const WorkerId& worker,
                  Epoch epoch);

// Sends a discard if the mirror proves that no acquire will need the counters of status.worker().
// This is how a lost discard is repeated, and how one that an earlier controller owed is sent.
void discard_if_obsolete(ShardServices& services, const proto::TunnelStatus& status);

// Sends the spec, the SA set and proposal to the placement's standby, whose owner is active.
void send_standby_copy(const TunnelContext& context, const proto::SaSet* proposal);

// Tells worker to wipe its standby copy for epoch, if the mirror shows that it is not needed.
void wipe_copy_if_obsolete(ShardServices& services, TunnelIndex tunnel_index,
                           const WorkerId& worker, Epoch epoch);

// Returns the target and the predecessors: every worker that may hold the tunnel's counters.
[[nodiscard]] std::vector<WorkerId> list_holders(const proto::PlacementRecord& placement);

}  // namespace ipsecgw
