#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// Acts as tenants, peers and operators do, at random, for as long as it exists. Each instance uses
// a random subset of the operations.
class Workload {
 public:
  // A steady workload suits AvailabilityMonitor: every tunnel sends both ways all the time, no peer
  // interrupts its own tunnel, and at most one node drains. A workload with fixed tunnels suits a
  // store that loses writes: it only creates its first tunnels, whose peers check liveness.
  enum class Kind { steady, unrestricted, fixed_tunnels };

  // Creates the first tunnels. simulation must outlive this object.
  Workload(Simulation& simulation, Kind kind);

  // Starts no further operation, and runs the simulation until every request has an outcome and
  // every drain is undone.
  void finish_operations();

 private:
  using Operation = void (Workload::*)();

  void schedule_operation();
  [[nodiscard]] TunnelOptions sample_tunnel_options();
  [[nodiscard]] std::optional<TunnelId> sample_tunnel();
  void command_peer(std::string_view description, const peer::TunnelCommand& command);
  // The gateway may refuse request.
  void submit_request(proto::AdminRequest request, Task on_outcome);

  void create_tunnel();
  void replace_tunnel();
  void move_tunnel();
  void drain_node();
  void change_tenant_rates();
  void rekey_child_sa();
  void rekey_ike_sa();
  void replay_esp_packets();
  void replay_ike_messages();
  void restart_peer();
  void rebind_nat();

  Simulation& simulation_;
  Cluster& cluster_;
  Sampler& sampler_;
  Kind kind_;
  std::vector<Operation> operations_;
  Duration max_interval_;
  std::set<std::string> draining_nodes_;
  std::size_t unanswered_request_count_ = 0;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::simulator
