#pragma once

#include "load/generator_thread.h"
#include "load/stall_monitor.h"
#include "management/local_cluster/core_partition.h"
#include "scenario/plan.h"

namespace ipsecgw::load {

using peer::TunnelId;
using TunnelIds = std::vector<TunnelId>;

// Plays every peer and tenant network of a plan, on several threads. Thread-safe. Each method
// returns when the threads have done its work, and its callback runs on several of them at once.
class Generator {
 public:
  // plan outlives the result. The threads run on cores, or anywhere if that is empty.
  [[nodiscard]] static Expected<std::unique_ptr<Generator>> start(
      const scenario::Scenario& scenario, const scenario::Plan& plan,
      const peer::GatewayEndpoints& gateway, std::uint64_t seed, const CoreIndexes& cores,
      const HostTransportFactory& create_transport);

  // Returns the thread of the network's first host.
  [[nodiscard]] std::size_t get_thread_index(std::size_t network_index) const {
    return thread_indices_[plan_.networks[network_index].host_indices.front()];
  }
  // Returns the VTEP of each of the network's hosts.
  [[nodiscard]] std::vector<Endpoint> list_vtep_endpoints(std::size_t network_index) const;
  // Creates the network's tunnels, closed. It must precede every other call that names them.
  void add_network(std::size_t network_index, const MacAddress& gateway_mac);

  void apply_command(std::span<const TunnelId> ids, const peer::TunnelCommand& command);
  // Keeps the order of ids.
  [[nodiscard]] TunnelIds filter_tunnels(
      std::span<const TunnelId> ids,
      const std::function<bool(const peer::SimulatedTunnel&)>& predicate);

  // With is_baseline, later faults and moves are compared with the delays in window.
  void set_measurement_window(const checker::TimeRange& window, bool is_baseline = false);
  [[nodiscard]] GeneratorResults collect_results();
  // Later results cover only what follows. Finalize the history of every tunnel first.
  void reset_results();

 private:
  explicit Generator(const scenario::Plan& plan) : plan_(plan) {}

  void assign_hosts_to_threads(const std::vector<double>& host_loads, std::size_t thread_count);
  // Calls visit with each index of ids, on the thread of that tunnel.
  void visit_tunnels(std::span<const TunnelId> ids,
                     const std::function<void(peer::TunnelSet&, std::size_t index)>& visit);

  const scenario::Plan& plan_;
  std::vector<std::size_t> thread_indices_;  // By host index.
  std::vector<std::unique_ptr<GeneratorThread>> threads_;
  std::shared_ptr<checker::StallLog> stalls_ = std::make_shared<checker::StallLog>();
  std::optional<StallMonitor> stall_monitor_;
};

}  // namespace ipsecgw::load
