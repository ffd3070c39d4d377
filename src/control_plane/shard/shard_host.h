// The entry point of the tunnel lifecycle in one controller.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "control_plane/store/admin_submitter.h"
#include "control_plane/store/controller_context.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// Runs the control shards that this controller holds: it places their tunnels on nodes and
// runs their IKE sessions. With or without a shard, it answers IKE_SA_INIT and routes every other
// IKE message to the controller that holds the tunnel's shard.
//
// The nodes hold what runs, so the host may be destroyed or paused at any point.
class ShardHost {
 public:
  // context.state must have had its first update. Must not be called from a table listener.
  // submit_request asks for the tunnels of remote users.
  ShardHost(ControllerContext& context, AdminSubmitter submit_request, Duration failure_timeout);
  ~ShardHost();

  // Defers failovers until the nodes have said what they run. See InventoryAuditor.
  void start_first_audit();
  // Resumes every tunnel of the shard from its records. Another controller may run it too.
  void start_shard(ShardIndex shard_index);
  // Does nothing unless the shard is running.
  void stop_shard(ShardIndex shard_index);
  // Whether stop_shard() would interrupt an IKE exchange, which the device must then repeat.
  [[nodiscard]] bool is_shard_busy(ShardIndex shard_index) const;
  // For a change outside the mirror's tables: of the front ends' liveness, or of the store's.
  void schedule_unconverged_tunnels();

  // Names the other controllers, which get every placement and session that this one publishes.
  // Call it after each change of the context's quorum times too.
  void set_peers(const std::set<IncarnationId>& peers);

  // Handles TunnelStatuses, NodeStatus, SteerAcknowledgement, route table requests, IkeDatagram and
  // ShardMessage. Ignores the rest.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // A SignInAcceptor. It needs no shard.
  [[nodiscard]] Expected<Transaction> accept_sign_in(const proto::TunnelRecord& tunnel,
                                                     const proto::AssignmentRecord& assignment,
                                                     const proto::ShardMessage& handshake);

  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ipsecgw
