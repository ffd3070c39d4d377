#pragma once

#include "load/run_context.h"

namespace ipsecgw::load {

// The processes and tunnels that an action affected.
struct Targets {
  std::vector<LocalProcess> processes;
  TunnelIds tunnel_ids;
  TunnelIds hosted_tunnel_ids;  // Those on the nodes among processes.

  [[nodiscard]] std::vector<std::string> get_process_names() const;
  [[nodiscard]] bool has_process(const std::string& name) const;
};

// Returns the planned packet rate of ids by node name. tunnel_nodes is indexed by TunnelId.
[[nodiscard]] std::map<std::string, double> sum_node_packet_rates(
    const scenario::Plan& plan, std::span<const TunnelId> ids,
    std::span<const std::string> tunnel_nodes);

// Resolves the selectors of one event against the state of the run.
class TargetSelector {
 public:
  using TunnelFilter = std::function<bool(const peer::SimulatedTunnel&)>;
  using ProcessFilter = std::function<bool(const LocalProcess&)>;

  // previous_targets are those of the event that triggered this one.
  TargetSelector(const RunContext& context, std::uint64_t seed, Targets previous_targets)
      : context_(context), engine_(seed), previous_targets_(std::move(previous_targets)) {}

  // Each fails if fewer targets than the selector's count are eligible.
  [[nodiscard]] Expected<TunnelIds> select_tunnels(const scenario::TunnelSelector& selector,
                                                   const TunnelFilter& is_eligible);
  // The result also has the acknowledged tunnels that depend on the processes, slowest first: those
  // on a node, or all of them for any other role.
  [[nodiscard]] Expected<Targets> select_processes(const scenario::ProcessSelector& selector,
                                                   const ProcessFilter& is_eligible);
  // As select_processes(), without the tunnels. packet_rates, by name, decide which is the busiest.
  [[nodiscard]] Expected<std::vector<LocalProcess>> choose_processes(
      const scenario::ProcessSelector& selector, const ProcessFilter& is_eligible,
      std::map<std::string, double> packet_rates = {});

  // Orders by packet rate, lowest first, and equal rates at random.
  void sort_by_packet_rate(TunnelIds& ids);

  [[nodiscard]] std::uint64_t sample_seed() { return engine_(); }

 private:
  [[nodiscard]] bool matches_selector(const scenario::ProcessSelector& selector,
                                      const LocalProcess& process) const;

  const RunContext& context_;
  peer::RandomEngine engine_;
  Targets previous_targets_;
};

}  // namespace ipsecgw::load
