// The entry point of the tunnel lifecycle in one controller.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "control_plane/shard/remote_access/admin_submitter.h"
#include "control_plane/store/controller_context.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// Runs the control shards whose leases this controller holds: it places their tunnels on nodes and
// runs their IKE sessions. With or without a shard, it answers IKE_SA_INIT and routes every other
// IKE message to the controller that holds the tunnel's shard.
//
// All durable state is in the store, so the host may be destroyed or paused at any point.
class ShardHost {
 public:
  // context.state must have had its first update. Must not be called from a table listener.
  // submit_request asks for the tunnels of remote users.
  ShardHost(ControllerContext& context, AdminSubmitter submit_request);
  ~ShardHost();

  // Resumes every tunnel of the shard from its records. context.state must include the revision
  // that granted lease. lease.epoch must be above that of every earlier call for the shard, whose
  // lease it replaces. A table listener may call it.
  void start_shard(ShardIndex shard_index, Lease lease);

  // Does nothing unless the shard is running. A table listener may call it.
  void stop_shard(ShardIndex shard_index);

  // Names the other controllers, which get every placement and session that this one publishes.
  void set_peers(const std::set<IncarnationId>& peers);

  // Handles TunnelStatuses, SteerAcknowledgement, route table requests, IkeDatagram and
  // ShardMessage. Ignores the rest.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // A SignInAcceptor. It needs no lease.
  [[nodiscard]] Expected<Transaction> accept_sign_in(const proto::TunnelRecord& tunnel,
                                                     const proto::AssignmentRecord& assignment,
                                                     const proto::ShardMessage& handshake);

  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ipsecgw
