// Inspection and repair of the store. endpoints are the client endpoints of all its members.
#pragma once

#include <optional>

#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

enum class StoreMemberState { leader, follower, learner, no_quorum, standby, unreachable };

[[nodiscard]] std::string_view get_state_name(StoreMemberState state);

struct StoreMemberReport {
  Endpoint endpoint;
  std::string name;  // Empty if the member is unreachable.
  StoreMemberState state = StoreMemberState::unreachable;
  std::string problem;
  bool needs_operator = false;  // The member is in standby and will not leave it by itself.
  std::optional<proto::etcd::StatusResponse> etcd_status;
  std::optional<std::uint32_t> generation;

  [[nodiscard]] bool is_in_quorum() const { return state <= StoreMemberState::follower; }
};

[[nodiscard]] StoreMemberReport inspect_store_member(StoreClient& client, const Endpoint& endpoint);

// Also reports each member whose data is corrupt, and appends etcd's voters that endpoints omits.
[[nodiscard]] std::vector<StoreMemberReport> inspect_store(StoreClient& client,
                                                           const std::vector<Endpoint>& endpoints);

// Lets the members in standby start without the lost members of request. Returns the store's new
// generation when they have a quorum.
[[nodiscard]] Expected<std::uint32_t> recover_quorum(StoreClient& client,
                                                     const std::vector<Endpoint>& endpoints,
                                                     const proto::StandbyRequest& request);

// Removes a stopped member, so that it no longer counts toward the size of a quorum.
[[nodiscard]] Expected<void> remove_store_member(StoreClient& client,
                                                 const std::vector<Endpoint>& endpoints,
                                                 const std::string& name);

}  // namespace ipsecgw
