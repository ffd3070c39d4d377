#pragma once

#include "load/process_changes.h"
#include "load/run_context.h"

namespace ipsecgw::load {

// The processes and tunnels that an action affected.
struct Targets {
  std::vector<LocalProcess> processes;
  TunnelIds tunnel_ids;
  TunnelIds hosted_tunnel_ids;  // Those on the nodes among processes.
  // Those that may be on these nodes too: they have failed over, and the API cannot say where to.
  TunnelIds unlocated_tunnel_ids;
  // The tunnels that were up at selection_time, and that depended on none of processes.
  TunnelIds independent_tunnel_ids;
  TimePoint selection_time;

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
  TargetSelector(const RunContext& context, Synchronized<ProcessChanges>& changes,
                 std::uint64_t seed, Targets previous_targets)
      : context_(context),
        changes_(changes),
        engine_(seed),
        previous_targets_(std::move(previous_targets)) {}

  // Each fails if fewer targets than the selector's count are eligible.
  [[nodiscard]] Expected<TunnelIds> select_tunnels(const scenario::TunnelSelector& selector,
                                                   const TunnelFilter& is_eligible);
  // The result also has the acknowledged tunnels that depend on the processes, slowest first: those
  // on a node, or all of them for any other role. It needs no API on a local cluster.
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
  struct Placement {
    std::vector<std::string> tunnel_nodes;  // See GatewayApi::list_tunnel_nodes().
    bool is_cached = false;
  };

  // Asks the API for the tunnels of node_names, or of all nodes if that is empty. Uses the cache if
  // the API is unavailable.
  [[nodiscard]] Expected<Placement> find_placement(const std::vector<std::string>& node_names);
  // Whether events have stopped every controller, or stopped or slowed a quorum of the store.
  [[nodiscard]] Expected<bool> is_control_plane_down();
  [[nodiscard]] Expected<std::map<std::string, double>> measure_node_packet_rates();
  // Removes the candidates that are not witnesses of node_name. Those that were witnesses at the
  // first selection come first, so that faults in turn exhaust the original set.
  [[nodiscard]] Expected<void> keep_witnesses(std::vector<LocalProcess>& candidates,
                                              const std::string& node_name);
  [[nodiscard]] bool matches_selector(const scenario::ProcessSelector& selector,
                                      const LocalProcess& process) const;

  const RunContext& context_;
  Synchronized<ProcessChanges>& changes_;
  peer::RandomEngine engine_;
  Targets previous_targets_;
};

}  // namespace ipsecgw::load
