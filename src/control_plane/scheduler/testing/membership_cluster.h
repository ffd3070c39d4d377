#pragma once

#include <map>

#include "control_plane/membership/membership.h"
#include "control_plane/scheduler/testing/simulated_node.h"
#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {

// Membership with simulated nodes and front ends, on virtual time.
class MembershipCluster {
 public:
  struct Frontend {
    explicit Frontend(EventLoop& event_loop) : timer(event_loop) {}

    std::unique_ptr<Transport> transport;
    proto::FrontendStatus status;      // Sent periodically.
    bool hears_joining_owners = true;  // Except the silent_owners of status.
    Timer timer;
  };

  MembershipCluster();

  // Takes the lease and replaces the running Membership, as a takeover does.
  void start_scheduler();
  // Each replaces any process of that name. The default failure_domain is the name.
  SimulatedNode& start_node(const std::string& name, const std::string& failure_domain = "");
  Frontend& start_frontend(const std::string& name, const std::string& failure_domain = "");
  // Starts "node-0" and so on, in the domains "rack-0" and so on, and waits until they are stable.
  [[nodiscard]] bool start_pool(std::size_t node_count, std::size_t domain_count);

  // Returns whether, within timeout, exactly the running nodes are active, with running witnesses
  // and no change in progress.
  [[nodiscard]] bool wait_until_stable(Duration timeout = 2s);
  [[nodiscard]] bool wait_for_state(const OwnerId& owner, proto::OwnerState expected_state,
                                    Duration timeout);

  // Commits sa_count ledger entries on the node, each with its SA ID as the inbound mark, and
  // stores a placement that names its owner.
  OwnerId place_tunnel(const std::string& name, SaId sa_count = 1);
  void drain_node(const std::string& name);
  void report_from_frontends(const OwnerId& owner);

  [[nodiscard]] const proto::NodeRecord& get_record(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> get_witness_names(const std::string& name) const;
  // Claims the ledger from the running nodes, and returns its inbound marks.
  [[nodiscard]] std::vector<std::uint64_t> get_sealed_marks(const OwnerId& owner) const;

  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork control_network;
  MemoryDatagramNetwork data_network{loop};
  TestController controller{loop, store, control_network, 1};
  const ClusterState& state = controller.state;
  std::map<std::string, std::unique_ptr<SimulatedNode>> nodes;
  std::map<std::string, std::unique_ptr<Frontend>> frontends;

 private:
  [[nodiscard]] bool is_stable() const;

  std::uint16_t process_count_ = 0;
  TunnelIndex tunnel_count_ = 0;
  std::unique_ptr<Membership> membership_;
};

}  // namespace ipsecgw
