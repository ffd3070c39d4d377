#include "simulator/scale_run.h"

#include "checker/promises.h"
#include "control_plane/controller/recovery_meter.h"
#include "control_plane/membership/membership.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/scheduler/testing/admin_requests.h"
#include "data_plane/packet_io/cpu_throttle.h"
#include "simulator/convergence.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

using peer::SimulatedTunnel;

constexpr std::size_t frontend_count = 4;
constexpr std::size_t creations_per_millisecond = 20;
// The other tunnels carry only probes, because packets are most of a simulation's cost.
constexpr std::size_t tunnels_per_sending_tunnel = 100;
constexpr std::size_t nodes_per_drained_node = 8;
constexpr std::size_t nodes_per_drain_request = 50;

ClusterOptions make_cluster_options(const ScaleOptions& options) {
  return {.seed = options.seed,
          .is_verbose = options.is_verbose,
          .frontend_count = frontend_count,
          .node_count = options.node_count,
          .domain_count = options.node_count / ScaleOptions::nodes_per_domain,
          .node = {.ledger = {.checkpoint_delay = 1s}},  // Convergence waits for a checkpoint.
          .store_latency = 1250us};  // A transaction of etcd takes about 2.5 ms.
}

class ScaleRun {
 public:
  ScaleRun(const ScaleOptions& options, std::function<void(const PhaseCost&)> report_phase)
      : options_(options),
        report_phase_(std::move(report_phase)),
        simulation_(make_cluster_options(options)) {
    simulation_.ledger_monitor.stop_checks();  // Its work would count as the cluster's.
    cluster_.network.add_message_observer(
        [this](auto& /*sender*/, auto& /*recipient*/, const proto::ControlMessage& message) {
          ++cost_.message_count;
          cost_.message_byte_count += message.ByteSizeLong();
        });
    cluster_.network.add_datagram_observer([this](auto& /*datagram*/) { ++cost_.datagram_count; });
    cluster_.store.add_commit_observer([this](auto& /*writer*/, const Transaction& transaction) {
      for (const StoreWrite& write : transaction.writes) {
        ++cost_.store_write_count;
        cost_.store_byte_count += write.key.size() + (write.value ? write.value->size() : 0);
      }
    });
  }

  RunResult run_phases() {
    const Processes nodes = list_processes(cluster_.nodes);
    run_phase("create and connect", [&] { connect_tunnels(); });
    simulation_.run_for(1s);
    run_phase("idle", [&] { simulation_.run_for(1s); });
    inject_crash("node crash", {nodes.front()});
    inject_crash("domain crash",
                 list_domain_processes(cluster_, nodes.back()->get_failure_domain()));
    if (Process* scheduler = cluster_.find_scheduler()) {
      inject_crash("scheduler crash", {scheduler});
    }
    const auto drained_nodes = std::span(nodes).last(nodes.size() / nodes_per_drained_node);
    run_phase("drain", [&] { drain_nodes({drained_nodes.begin(), drained_nodes.end()}); });
    run_phase("probe every tunnel", [&] { simulation_.wait_for_convergence(); });
    if (!cluster_.trace.has_violation()) check_histories();
    return cluster_.trace.get_result();
  }

 private:
  void run_phase(std::string name, const Task& run_steps) {
    if (cluster_.trace.has_violation()) return;
    cost_ = {.name = std::move(name)};
    const WallTime start_time = cluster_.loop.get_wall_time();
    const Duration start_cpu_time = read_thread_cpu_time();
    run_steps();
    cost_.virtual_time = cluster_.loop.get_wall_time() - start_time;
    cost_.cpu_time = read_thread_cpu_time() - start_cpu_time;
    for (const auto& [step, time] : recovery_meter_.get_step_times()) {
      if (time > start_time) cost_.failover_steps[step] = time - start_time;
    }
    report_phase_(cost_);
  }

  void wait_until(std::string_view goal, const std::function<bool()>& is_reached) {
    simulation_.wait_until([&]() -> Expected<void> {
      if (is_reached()) return {};
      return make_error(ErrorCode::unavailable, "{} is incomplete", goal);
    });
  }

  void connect_tunnels() {
    for (std::size_t index = 0; index < options_.tunnel_count; ++index) {
      const double packet_rate = index % tunnels_per_sending_tunnel == 0 ? 2 : 0;
      fleet_.create_tunnel(
          {.packets_per_second = {packet_rate, packet_rate},
           .commitment = {.bits_per_second = 1'000'000, .packets_per_second = 250}});
      if (index % creations_per_millisecond == 0) simulation_.run_for(1ms);
    }
    wait_until("the setup of the tunnels", [this] {
      return fleet_.get_open_tunnels().size() == options_.tunnel_count &&
             std::ranges::all_of(fleet_.get_open_tunnels(),
                                 [this](TunnelId id) { return fleet_.is_acknowledged(id); });
    });
  }

  // The phase lasts until the cluster is redundant again. The targets then restart.
  void inject_crash(std::string name, const Processes& targets) {
    const TimePoint fault_time = cluster_.loop.get_time();
    for (const TunnelId id : fleet_.get_open_tunnels()) {
      fleet_.apply_command(id, &SimulatedTunnel::record_fault);
    }
    for (const TunnelId id : list_hosted_tunnels(targets)) {
      fleet_.apply_command(
          id, [](SimulatedTunnel& tunnel, TimePoint time) { tunnel.probe_after_fault(time, 0s); });
    }
    for (const Process* target : targets) ++crash_counts_[target->get_name()];
    const Task restart_targets = crash_processes(cluster_, targets);
    run_phase(std::move(name),
              [this] { wait_until("the recovery", [this] { return has_recovered(); }); });
    simulation_.run_for(std::max<Duration>(
        fault_time + checker::min_fault_observation_time - cluster_.loop.get_time(), 0s));
    restart_targets();
    simulation_.wait_until([this] { return check_membership(cluster_); });
  }

  [[nodiscard]] bool has_recovered() const {
    if (cluster_.find_scheduler() == nullptr) return false;
    for (ShardIndex index = 0; index < shard_count; ++index) {
      if (cluster_.find_shard_holder(index) == nullptr) return false;
    }
    return std::ssize(state_.nodes.get_entries()) ==
           std::ranges::count_if(cluster_.nodes, &Process::is_running);
  }

  void drain_nodes(const Processes& nodes) {
    const std::vector<TunnelId> ids = list_hosted_tunnels(nodes);
    std::vector<std::string> names;
    for (const Process* node : nodes) {
      names.push_back(node->get_name());
      if (names.size() < nodes_per_drain_request && node != nodes.back()) continue;
      fleet_.apply_change(make_set_draining(std::exchange(names, {}), /*is_draining=*/true), [] {});
    }
    std::map<TunnelIndex, TunnelId> unmoved_ids;
    for (const TunnelId id : ids) unmoved_ids[get_tunnel_index(id)] = id;
    // Each peer rekeys at the instant at which the scheduler stores its move.
    const Subscription subscription =
        state_.assignments.add_listener([&](TunnelIndex index, const auto*... /*entries*/) {
          const auto entry = unmoved_ids.extract(index);
          if (!entry) return;
          fleet_.apply_command(entry.mapped(), [](SimulatedTunnel& tunnel, TimePoint time) {
            tunnel.rekey_child_sa(time);
            tunnel.schedule_probes(time, time + checker::probe_interval);
          });
        });
    wait_until("the drain", [&] {
      const OwnersByName owners = index_live_owners(state_);
      return std::ranges::none_of(nodes, [&](const Process* node) {
        const auto owner = owners.find(node->get_name());
        return owner == owners.end() || state_.is_owner_referenced(owner->second) ||
               is_in_any_witness_set(state_, node->get_name());
      });
    });
  }

  [[nodiscard]] TunnelIndex get_tunnel_index(TunnelId id) const {
    return state_.get_tunnels_by_name().at(TunnelFleet::get_tunnel_name(id));
  }

  [[nodiscard]] std::vector<TunnelId> list_hosted_tunnels(const Processes& processes) const {
    std::vector<TunnelId> ids;
    for (const TunnelId id : fleet_.get_open_tunnels()) {
      const auto* placement = state_.placements.find_record(get_tunnel_index(id));
      if (placement != nullptr &&
          std::ranges::count(processes, cluster_.find_node(placement->worker())) > 0) {
        ids.push_back(id);
      }
    }
    return ids;
  }

  void check_histories() {
    for (const TunnelId id : fleet_.get_open_tunnels()) {
      fleet_.apply_command(id, [](SimulatedTunnel& tunnel, TimePoint time) {
        tunnel.set_load_factor(time, 0);
        tunnel.cancel_probes();
      });
    }
    simulation_.run_for(100ms);
    for (const TunnelId id : fleet_.get_open_tunnels()) {
      fleet_.apply_command(id, [](SimulatedTunnel& tunnel, TimePoint /*time*/) {
        tunnel.get_checker().finalize_history();
      });
    }
    Trace& trace = cluster_.trace;
    const checker::Findings& findings = fleet_.get_findings();
    for (const checker::PromiseResult& promise : checker::evaluate_promises(findings)) {
      if (promise.verdict == checker::Verdict::violated) {
        trace.report_violation(promise.id, "{}", promise.evidence);
      }
    }
    if (findings.other_losses.count > 0) {
      trace.report_violation("P4", "{} packets were lost outside of faults",
                             findings.other_losses.count);
    }
    for (const auto& [name, count] : recovery_meter_.get_eviction_counts()) {
      if (count > crash_counts_[name]) {
        trace.report_violation("membership", "{} was evicted while it ran", name);
      }
    }
    trace.record_outage(findings.max_outage.value.value_or(0s));
    trace.count_event("delivered packets", findings.delivered.packet_count);
    trace.count_event("rekeys", findings.rekey_count);
    trace.count_event("rekeys during moves", recovery_meter_.get_overlapping_rekey_count());
  }

  const ScaleOptions options_;
  const std::function<void(const PhaseCost&)> report_phase_;
  PhaseCost cost_;
  Simulation simulation_;
  Cluster& cluster_ = simulation_.cluster;
  TunnelFleet& fleet_ = simulation_.fleet;
  const ClusterState& state_ = cluster_.store.get_state();
  RecoveryMeter recovery_meter_{cluster_.loop, state_};
  std::map<std::string, std::uint64_t> crash_counts_;
};

}  // namespace

RunResult run_at_scale(const ScaleOptions& options,
                       const std::function<void(const PhaseCost&)>& report_phase) {
  return ScaleRun(options, report_phase).run_phases();
}

}  // namespace ipsecgw::simulator
