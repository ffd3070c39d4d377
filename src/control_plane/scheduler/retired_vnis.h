// VTEPs know a network only by its VNI, and the data plane forwards without a controller. So the
// VNI of a deleted network is reserved for its tenant until every member has dropped the network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// Fails if network's VNI is reserved for another tenant, and a member is absent. It serves a
// controller that does not run the scheduler, and so assumes that the present members confirm.
[[nodiscard]] Expected<void> check_vni_releasable(const ClusterState& state,
                                                  const proto::NetworkRecord& network);

// Fails while a reservation would refuse network, even if the members are about to confirm. It
// assumes that an intact network with its VNI is deleted first. With is_tenant_new, so is any
// tenant that has the name of its tenant.
[[nodiscard]] Expected<void> check_vni_released(const ClusterState& state,
                                                const proto::NetworkRecord& network,
                                                bool is_tenant_new);

// Writes and deletes the RetiredVniRecords.
class RetiredVnis {
 public:
  // Must not be called from a listener of state.
  RetiredVnis(EventLoop& loop, const ClusterState& state, CommitQueue& commits);

  // deletion is the change that deletes the network.
  void retire_vni(Vni vni, const std::string& tenant, Change& deletion) const;
  // Nothing names the tenant of a damaged network without tunnels and endpoint. If the network of
  // vni is one, deletes it and retires vni.
  void retire_damaged_network(Vni vni);
  // Fails while network's VNI may be reserved for another tenant.
  [[nodiscard]] Expected<void> check_vni(const proto::NetworkRecord& network) const;

  void handle_subscription(const IncarnationId& frontend,
                           const proto::SteeringSubscription& subscription);

 private:
  void count_deleted_tunnels();
  void release_vnis();
  // revision is that of the record of vni, and members has those that are absent.
  void release_if_confirmed(Vni vni, Revision revision, std::set<std::string> members);

  const ClusterState& state_;
  CommitQueue& commits_;
  absl::flat_hash_map<Vni, int> deleted_tunnel_counts_;  // Those that still have a record.
  absl::flat_hash_map<IncarnationId, Revision> table_revisions_;
  std::map<Vni, std::set<std::string>> unconfirmed_members_;  // Each set only shrinks.
  Vni last_checked_vni_ = 0;
  Subscription
      tunnel_subscription_;  // From the first retired VNI on, because it scans the tunnels.
  Subscription vni_subscription_;
  Timer release_timer_;
};

}  // namespace ipsecgw
