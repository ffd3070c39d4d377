#include "simulator/simulation.h"

#include <malloc.h>

#include "simulator/convergence.h"

namespace ipsecgw::simulator {
namespace {

constexpr Duration poll_interval = 100ms;
// IKE gives up a request after 143 s, and waits 180 s for the deletion of a replaced SA.
constexpr Duration liveness_timeout = 400s;
constexpr std::uint64_t max_steps_at_same_time = 10'000'000;

void check_incidents(Trace& trace, std::string_view promise, const checker::IncidentLog& log,
                     std::string_view description) {
  for (const checker::Incident& incident : log.examples) {
    trace.report_violation(
        promise, "{} ({} number {} of tunnel t{})", description,
        incident.direction == checker::Direction::inbound ? "inbound" : "outbound", incident.number,
        incident.tunnel);
  }
}

}  // namespace

Simulation::Simulation(const ClusterOptions& options)
    : cluster(options),
      fleet(cluster),
      replayer(cluster),
      store_monitor_(cluster),
      transfer_monitor_(cluster) {
  wait_until([this] { return check_membership(cluster); });
}

void Simulation::run_for(Duration duration) {
  const auto has_violation = [this] {
    check_step();
    return cluster.trace.has_violation();
  };
  cluster.loop.run_until(has_violation, duration);
}

void Simulation::wait_until(const std::function<Expected<void>()>& check) {
  const TimePoint deadline = cluster.loop.get_time() + liveness_timeout;
  while (!cluster.trace.has_violation()) {
    const Expected<void> result = check();
    if (result) return;
    cluster.trace.print_event("waiting: {}", result.error().message);
    if (cluster.loop.get_time() >= deadline)
      cluster.trace.report_violation("liveness", "{}", result.error().message);
    run_for(poll_interval);
  }
}

void Simulation::wait_for_convergence() {
  const TimePoint start_time = cluster.loop.get_time();
  const auto schedule_probes = [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.schedule_probes(time, start_time);
  };
  wait_until([&] {
    Expected<void> result = check_convergence(cluster, fleet);
    for (const TunnelId id : fleet.get_open_tunnels()) {
      if (fleet.has_delivered_since(id, start_time)) continue;
      fleet.apply_command(id, schedule_probes);
      if (result) result = make_error(ErrorCode::unavailable, "tunnel t{} carries no packets", id);
    }
    return result;
  });
}

std::size_t Simulation::measure_heap() {
  fleet.clear_timeline();
  ledger_monitor.stop_checks();
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd - ike_monitor_.get_heap_size();
}

RunResult Simulation::finish_run() {
  run_for(
      std::max<Duration>(cluster.network.get_last_arrival_time() - cluster.loop.get_time(), 0s));
  wait_for_convergence();
  replayer.replay_esp_packets();
  run_for(poll_interval);
  while (!fleet.get_open_tunnels().empty()) fleet.delete_tunnel(*fleet.get_open_tunnels().begin());
  wait_for_convergence();

  Trace& trace = cluster.trace;
  trace.count_event("runs");
  trace.count_event("steps", step_count_);
  trace.count_event("virtual seconds", std::llround(trace.get_elapsed_seconds()));
  trace.count_event("delivered packets", fleet.get_findings().delivered.packet_count);
  trace.count_event("rekeys", fleet.get_findings().rekey_count);
  return trace.get_result();
}

void Simulation::check_step() {
  Trace& trace = cluster.trace;
  const checker::Findings& findings = fleet.get_findings();
  check_incidents(trace, "P1", findings.sequence_reuses, "a sequence number or IV was used twice");
  check_incidents(trace, "P2", findings.duplicate_deliveries, "a packet was delivered twice");
  check_incidents(trace, "P6", findings.misdeliveries, "a packet was altered or misdelivered");

  ++step_count_;
  const TimePoint current_time = cluster.loop.get_time();
  if (std::exchange(last_step_time_, current_time) != current_time) steps_at_same_time_ = 0;
  if (++steps_at_same_time_ == max_steps_at_same_time) {
    trace.report_violation("liveness", "{} tasks ran while no time passed", steps_at_same_time_);
  }
}

}  // namespace ipsecgw::simulator
