// The environment of all logic that runs in a controller, real or simulated.
#pragma once

#include "control_plane/store/cluster_state.h"
#include "control_plane/store/peer_address_rules.h"
#include "control_plane/store/store.h"
#include "shared/common/event_loop.h"
#include "shared/common/random.h"
#include "shared/crypto/master_key.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Every member outlives the logic, and is used only on loop.
struct ControllerContext {
  EventLoop& loop;
  RandomSource& random;  // Background tasks use it too.
  Transport& transport;
  Store& store;
  ClusterState& state;  // Fed by the watch of store.
  const MasterKey& master_key;
  PeerAddressRules peer_address_rules{};
  std::size_t configured_controller_count = 1;
  bool is_store_reachable = true;  // By the latest probe, which is at most a second old.
  // It is the scheduler of a large cluster, and leaves IKE to the others if enough of them run.
  bool is_dedicated_scheduler = false;
  Revision reported_revision = 0;  // The highest that another process says it has seen.
  // The latest times since which it has heard each quorum of controller/quorum_tracker.h.
  TimePoint commit_quorum_time = TimePoint::max();
  TimePoint recovery_quorum_time = TimePoint::max();
  // Whether this controller has stopped hearing a member. It is for status reports only.
  std::function<bool(const IncarnationId&)> is_member_silent = [](const auto&) { return false; };

  // Whether the mirror lacks writes that it cannot read now. They may have deleted a tunnel or
  // replaced its key, so the controller then only keeps up what already runs.
  [[nodiscard]] bool is_mirror_outdated() const {
    return !is_store_reachable && reported_revision > state.get_revision();
  }
};

// The right to run the scheduler. When the holder's logic is constructed, the state
// includes the takeover, and so every write of earlier holders. The lease can be lost at any time
// without the holder knowing, so each of its transactions must include condition.
struct Lease {
  Epoch epoch = 0;  // From 1.
  StoreCondition condition;

  [[nodiscard]] Transaction create_transaction() const { return {.conditions = {condition}}; }
};

inline constexpr std::uint32_t scheduler_lease_index = 256;  // Its key in the store.

}  // namespace ipsecgw
