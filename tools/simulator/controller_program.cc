#include "simulator/controller_program.h"

#include "data_plane/node/testing/memory_node.h"

namespace ipsecgw::simulator {

ControllerProgram::ControllerProgram(Process& process, Network& network, SimulatedStore& store,
                                     RandomSource& random, MasterKey& master_key,
                                     const RoleOptions& options)
    : transport_(network.get_control_network().create_transport(
          process, {IncarnationId::generate(random), Role::controller, process.get_name(),
                    process.get_failure_domain()})),
      store_(store.connect_client(process, get_incarnation())),
      context_{process, random, *transport_, *store_, state_, master_key},
      bootstrap_(process, random, *store_, state_, master_key,
                 [this, options, &process, &network](const auto& generation) {
                   IPSECGW_CHECK(generation.has_value(), "{}", generation.error().to_string());
                   // Indexes are dense, so that tenants often reuse each other's.
                   controller_.emplace(context_, options, PoolOptions{.tunnel_index_bits = 1});
                   const Endpoint endpoint{process.get_address(), MemoryNode::witness_port};
                   witness_socket_ = network.get_datagram_network().open_socket(
                       process, endpoint,
                       [this](auto datagrams) { tie_breaker_host_->handle_datagrams(datagrams); });
                   tie_breaker_host_.emplace(process, get_incarnation(), *witness_socket_,
                                             context_.random, options.failure_timeout);
                   tie_breaker_.emplace(context_, endpoint, *tie_breaker_host_,
                                        options.failure_timeout);
                 }) {}

}  // namespace ipsecgw::simulator
