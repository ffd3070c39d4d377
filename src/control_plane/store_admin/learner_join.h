// Replaces the local member's data with a copy from the other members.
//
// The copy is made by a learner with a new member ID, so that the others forget the votes and
// acknowledgements of a disk that may be old. The former member keeps its data and its place in the
// membership until that copy has been verified. The learner therefore cannot have the peer endpoint
// yet, and receives Raft messages on the client endpoint.
#pragma once

#include "control_plane/store_admin/data_directory.h"
#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

struct JoinSource {
  Endpoint member;  // It has a quorum and intact data. If possible, it is not the leader.
  std::uint64_t cluster_id = 0;
  proto::StoreGeneration generation;
  bool keeps_local_data = false;  // It belongs to a store that no repair has given up.
  // The disk has no space for a second copy. Every other voter's data is verified instead.
  bool discards_local_data = false;
};

// Moves the local voter from the URL of its learner to its peer endpoint, unless it is there.
[[nodiscard]] Expected<void> set_peer_url(const StoreConfig& config, StoreClient& client,
                                          const Endpoint& quorum_member);

// Makes sure that the leader's data is intact, and that etcd has no other learner. Fails with
// failed_precondition or resource_exhausted if only the operator can make a join possible.
[[nodiscard]] Expected<JoinSource> prepare_join(const StoreConfig& config, StoreClient& client,
                                                const proto::StoreDisk& disk,
                                                const Endpoint& quorum_member);

// Runs a learner until it has replaced the local member. The client endpoint must be free. It may
// be interrupted anywhere. DataDirectory::resolve_staged_copies() must follow, also after a
// failure.
[[nodiscard]] Expected<void> join_as_learner(const StoreConfig& config, StoreClient& client,
                                             const proto::StoreDisk& disk,
                                             const JoinSource& source);

}  // namespace ipsecgw
