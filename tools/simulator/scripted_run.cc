#include "simulator/scripted_run.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "simulator/availability_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// The gateway rekeys only when a lifetime ends. By then the controllers have divided their leases.
constexpr Duration gateway_rekey_lifetime = 2s;
// Each outlasts an undisturbed operation, and ends before the next rekey of the gateway.
constexpr Duration planned_operation_time = 50ms;
constexpr Duration failover_time = 1500ms;
// Longer than a takeover, so that the target wakes without its leases.
constexpr Duration pause_duration = 1s;

TunnelOptions make_tunnel_options(const Script& script) {
  TunnelOptions options{
      .profile = {.uses_pfs = false, .rekey_initiator = peer::RekeyInitiator::gateway}};
  if (script.rekey && script.rekey->initiator != Initiator::peer) {
    peer::SaLifetimes& lifetimes = options.profile.lifetimes;
    (script.rekey->sa_kind == SaKind::child ? lifetimes.child : lifetimes.ike) =
        gateway_rekey_lifetime;
  }
  if (script.has_liveness_checks) options.profile.liveness_interval = 3ms;
  return options;
}

class ScriptedRun {
 public:
  ScriptedRun(const Script& script, bool is_verbose)
      : script_(script),
        simulation_({.seed = script.seed,
                     .is_verbose = is_verbose,
                     .node = {.ledger = {.checkpoint_delay = 10ms}},
                     .link_latency = step_interval,
                     .store_latency = step_interval}),
        tunnel_(fleet_.create_tunnel(make_tunnel_options(script))) {
    fleet_.disable_handshake_timeout();
  }

  ScriptResult run_to_end() {
    simulation_.wait_for_convergence();
    if (cluster_.trace.has_violation()) return {cluster_.trace.get_result()};
    source_ = cluster_.find_node(get_placement().worker());
    source_epoch_ = get_placement().epoch();
    // Two node failures exceed P3: each survivor has lost two of its three witnesses.
    const bool crashes_second_node = script_.operation >= Operation::failover && script_.fault &&
                                     script_.fault->target.starts_with("node") &&
                                     script_.fault->target != source_->get_name();
    AvailabilityMonitor monitor(cluster_, fleet_);
    if (crashes_second_node) monitor.allow_one_renegotiation();
    ProtocolSteps steps = run_operations();
    // Only now does a crashed process return, so the recovery cannot have depended on it.
    wait_for_completion();
    for (Process* process : cluster_.get_processes()) process->start_process();
    return {simulation_.finish_run(), std::move(steps)};
  }

 private:
  // The first tunnel of a cluster.
  static constexpr TunnelIndex tunnel_index = 1;

  [[nodiscard]] const proto::PlacementRecord& get_placement() const {
    return *state_.placements.find_record(tunnel_index);
  }

  [[nodiscard]] TimePoint get_rekey_time() const {
    const std::chrono::milliseconds deadline(
        state_.sessions.find_record(tunnel_index)->deadline_unix_milliseconds());
    const Duration remaining_time = WallTime(deadline) - cluster_.loop.get_wall_time();
    return cluster_.loop.get_time() +
           (remaining_time <= gateway_rekey_lifetime ? remaining_time : 1200ms);
  }

  void schedule_task(TimePoint time, Task task) {
    cluster_.loop.post_delayed_task(time - cluster_.loop.get_time(), std::move(task));
  }

  void set_load_factor(double factor) {
    fleet_.apply_command(tunnel_, [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.set_load_factor(time, factor);
    });
  }

  ProtocolSteps run_operations() {
    const TimePoint rekey_time = get_rekey_time();
    const TimePoint operation_time = rekey_time + script_.operation_offset;
    if (script_.rekey && script_.rekey->initiator != Initiator::gateway) {
      // The stored deadline is rounded down, so the gateway starts within 1 ms of rekey_time.
      schedule_task(rekey_time + (script_.rekey->initiator == Initiator::both ? 1ms : 0ms),
                    [this] { start_peer_rekey(); });
    }
    if (script_.operation) schedule_task(operation_time, [this] { start_operation(); });
    simulation_.run_for(std::min(rekey_time, operation_time) - 2ms - cluster_.loop.get_time());

    // For the duration of a planned operation, packets are in flight at every step.
    set_load_factor(200);
    cluster_.loop.post_delayed_task(15ms, [this] { set_load_factor(1); });
    if (script_.fault) schedule_task(script_.fault->time + 1ns, [this] { start_fault(); });
    const StepRecorder recorder(cluster_);
    const bool has_deferred_write =
        script_.operation == Operation::failover || script_.operation == Operation::standby_drain;
    simulation_.run_for(has_deferred_write ? failover_time : planned_operation_time);
    return recorder.get_steps();
  }

  void start_peer_rekey() {
    fleet_.apply_command(tunnel_, script_.rekey->sa_kind == SaKind::child
                                      ? &peer::SimulatedTunnel::rekey_child_sa
                                      : &peer::SimulatedTunnel::rekey_ike_sa);
  }

  void start_operation() {
    switch (*script_.operation) {
      case Operation::creation:
        fleet_.create_tunnel({});
        return;
      case Operation::deletion:
        return fleet_.delete_tunnel(tunnel_);
      case Operation::reconnection:
        return fleet_.apply_command(tunnel_, &peer::SimulatedTunnel::restart_peer);
      case Operation::move:
        return fleet_.apply_change(make_move_tunnel(TunnelFleet::get_tunnel_name(tunnel_), ""),
                                   [] {});
      case Operation::drain:
        return fleet_.apply_change(make_set_draining({source_->get_name()}, true), [] {});
      case Operation::standby_drain:
        return fleet_.apply_change(
            make_set_draining({cluster_.find_node(get_placement().standby())->get_name()}, true),
            [] {});
      case Operation::node_crash:
        cluster_.network.get_control_network().close_connections(source_->get_name());
        [[fallthrough]];
      case Operation::failover:
        return source_->crash_process();
    }
  }

  void start_fault() {
    const Processes targets{&cluster_.get_process(script_.fault->target)};
    if (script_.fault->kind == ScriptedFault::Kind::crash) {
      std::ignore = crash_processes(cluster_, targets);
    } else {
      cluster_.loop.post_delayed_task(pause_duration, pause_processes(cluster_, targets));
    }
  }

  void wait_for_completion() {
    if (script_.fault && script_.fault->kind == ScriptedFault::Kind::pause)
      simulation_.run_for(pause_duration);
    const TimePoint start_time = cluster_.loop.get_time();
    simulation_.wait_until([&]() -> Expected<void> {
      const auto make_pending_error = [](std::string_view subject) {
        return make_error(ErrorCode::unavailable, "{} is not complete", subject);
      };
      if (fleet_.get_pending_change_count() > 0)
        return make_pending_error("the change of configuration");
      if (script_.rekey && fleet_.get_findings().rekey_count == 0)
        return make_pending_error("the rekey");
      // A tunnel returns to its source if the target crashes, so only its epoch shows a transfer.
      if (script_.operation >= Operation::move &&
          (!get_placement().is_active() || get_placement().epoch() == source_epoch_)) {
        return make_pending_error("the transfer");
      }
      for (const TunnelId id : fleet_.get_open_tunnels()) {
        if (!fleet_.has_delivered_since(id, start_time))
          return make_pending_error("the recovery of traffic");
      }
      return {};
    });
  }

  const Script& script_;
  Simulation simulation_;
  Cluster& cluster_ = simulation_.cluster;
  TunnelFleet& fleet_ = simulation_.fleet;
  const ClusterState& state_ = cluster_.store.get_state();
  TunnelId tunnel_;
  Process* source_ = nullptr;
  Epoch source_epoch_ = 0;
};

}  // namespace

std::string Script::to_string() const {
  constexpr std::array initiator_names{"the peer", "the gateway", "both ends"};
  constexpr std::array operation_names{
      "creation", "deletion", "reconnection", "drain of the standby",
      "move",     "drain",    "failover",     "node crash"};
  std::string text = fmt::format("seed {}", seed);
  if (has_liveness_checks) text += ", liveness checks";
  if (rekey) {
    text += fmt::format(", {} SA rekey by {}", rekey->sa_kind == SaKind::child ? "child" : "IKE",
                        initiator_names.at(static_cast<std::size_t>(rekey->initiator)));
  }
  if (operation) {
    text +=
        fmt::format(", {} at {:+g} ms", operation_names.at(static_cast<std::size_t>(*operation)),
                    to_milliseconds(operation_offset));
  }
  if (fault) {
    text += fmt::format(", {} of {}", fault->kind == ScriptedFault::Kind::crash ? "crash" : "pause",
                        fault->target);
  }
  return text;
}

ScriptResult run_script(const Script& script, bool is_verbose) {
  return ScriptedRun(script, is_verbose).run_to_end();
}

}  // namespace ipsecgw::simulator
