// The scheduler's authority over which data nodes and front ends are members: joining, witness
// sets, failure detection, sealing, and the deletion of records that nothing names.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// The only writer of the nodes, frontends and frontend_groups tables. Others learn
// its decisions from those tables, and must treat an owner without a record as failed.
class Membership {
 public:
  // context must outlive this object, which may be destroyed at any time.
  Membership(ControllerContext& context, Lease lease, Duration failure_timeout);
  ~Membership();

  // Handles NodeStatus, FrontendStatus and SealResponse, and ignores other kinds.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // Returns the names of the nodes that should be drained because their links lose packets.
  [[nodiscard]] std::set<std::string> list_lossy_nodes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns whether a witness set of a live, failed or sealed owner names the node. A draining
// node may stop once this is false and it has no tunnels. Scans every node record.
[[nodiscard]] bool is_in_any_witness_set(const ClusterState& state, const std::string& node_name);

}  // namespace ipsecgw
