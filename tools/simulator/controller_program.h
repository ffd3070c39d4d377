#pragma once

#include "control_plane/controller/cluster_bootstrap.h"
#include "control_plane/controller/controller.h"
#include "control_plane/membership/tie_breaker.h"
#include "simulator/simulated_store.h"

namespace ipsecgw::simulator {

// The production controller, wired as controller_process.cc wires it, without the REST server.
class ControllerProgram {
 public:
  // Every reference must outlive this object.
  ControllerProgram(Process& process, Network& network, SimulatedStore& store, RandomSource& random,
                    MasterKey& master_key, const RoleOptions& options);

  [[nodiscard]] const IncarnationId& get_incarnation() const {
    return transport_->get_local_member().incarnation;
  }
  // Returns null until the store is loaded.
  [[nodiscard]] Controller* get_controller() { return controller_ ? &*controller_ : nullptr; }
  [[nodiscard]] const ClusterState& get_state() const { return state_; }

 private:
  ClusterState state_;
  std::unique_ptr<Transport> transport_;
  std::shared_ptr<Store> store_;
  ControllerContext context_;
  ClusterBootstrap bootstrap_;
  std::optional<Controller> controller_;
  std::unique_ptr<DatagramOutput> witness_socket_;
  std::optional<TieBreakerHost> tie_breaker_host_;
  std::optional<TieBreaker> tie_breaker_;
};

}  // namespace ipsecgw::simulator
