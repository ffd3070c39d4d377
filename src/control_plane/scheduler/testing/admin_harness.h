// A TestControlPlane on virtual time, with blocking requests.
#pragma once

#include "control_plane/scheduler/testing/admin_requests.h"
#include "control_plane/scheduler/testing/simulated_fleet.h"
#include "control_plane/scheduler/testing/test_control_plane.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {

struct AdminHarness {
  using CountsByNode = std::map<std::string, int>;

  // Creates the tenant "acme" and its network "prod" with VNI 1.
  explicit AdminHarness(const PoolOptions& options = {});

  // Adds nodes "n0", "n1" and so on, and waits until every controller knows them.
  void add_nodes(int node_count, TestNodeOptions options = {});

  // Returns request with a new request ID.
  [[nodiscard]] proto::AdminRequest assign_request_id(proto::AdminRequest request);
  // Submits all requests at once, through the controllers in turn, and waits for their outcomes.
  // A request that has no ID gets a new one.
  std::vector<Expected<void>> run_requests(const std::vector<proto::AdminRequest>& requests);
  Expected<void> run_request(const proto::AdminRequest& request);
  // Requests tunnels with the next unused numbers, and returns how many were admitted.
  int create_tunnels(int tunnel_count, TestTunnelOptions options = {});

  // These read only the stored records, and share no arithmetic with the scheduler.
  [[nodiscard]] TunnelIndex get_index(std::uint32_t tunnel_number) const {
    return state.get_tunnels_by_name().at({"acme", fmt::format("t{}", tunnel_number)});
  }
  [[nodiscard]] std::string get_node_name(const proto::WorkerId& worker) const;
  [[nodiscard]] const proto::AssignmentRecord& get_assignment(const QualifiedName& tunnel) const;
  [[nodiscard]] CountsByNode count_tunnels_by_node() const;
  // Lists each assignment that names an unusable node, and each worker whose capacity is exceeded
  // now or after the loss of one failure domain.
  [[nodiscard]] std::vector<std::string> list_violations() const;

  VirtualEventLoop loop;
  SimulatedFleet fleet{loop, control_plane};
  TestControlPlane control_plane;
  const ClusterState& state = control_plane.get_state();
  SeededRandom random{99};
  std::vector<OwnerId> owners;
  std::uint32_t next_tunnel_number = 0;
};

[[nodiscard]] int count_successes(const std::vector<Expected<void>>& outcomes);
// Returns "ok", or the error as text.
[[nodiscard]] std::string format_outcome(const Expected<void>& outcome);

}  // namespace ipsecgw
