#include "simulator/store_outage_run.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "simulator/availability_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::size_t outage_node_count = 9;
// It includes the simulator's own record of each SA.
constexpr std::size_t max_heap_growth = std::size_t{1} << 20U;

class StoreOutageRun {
 public:
  StoreOutageRun(const ClusterOptions& options, Duration duration)
      : duration_(duration), simulation_(options) {}

  RunResult run() {
    create_tunnels();
    const AvailabilityMonitor monitor(cluster_, simulation_.fleet);
    // The controllers have divided the shards, and excuse no silence.
    simulation_.run_for(5s + sampler_.sample_duration(1s));
    if (sampler_.sample_bool(0.3)) hide_move();
    const TimePoint end_time = cluster_.loop.get_time() + duration_;
    const std::vector<Task> store_faults = stop_store();
    inject_faults();
    wait_with_bounded_heap(end_time);
    check_store_return(store_faults);
    for (Process* process : cluster_.get_processes()) {
      if (!process->is_running()) process->start_process();
    }
    return simulation_.finish_run();
  }

 private:
  using Placements = std::map<TunnelIndex, Epoch>;

  void create_tunnels() {
    for (std::size_t count = 0; count < 4; ++count) {
      TunnelOptions options{.packets_per_second = {5, 5}};
      peer::PeerProfile& profile = options.profile;
      profile.uses_pfs = false;
      profile.is_behind_nat = count % 2 == 0;
      profile.rekey_initiator = sampler_.sample_value(
          {peer::RekeyInitiator::peer, peer::RekeyInitiator::gateway, peer::RekeyInitiator::both});
      profile.lifetimes = {.child = std::clamp<Duration>(duration_ / 10, 2s, 1h),
                           .ike = std::clamp<Duration>(duration_ / 4, 5s, 4h)};
      profile.rekey_margin = std::max<Duration>(profile.lifetimes.child / 10, 8s);
      profile.liveness_interval = std::clamp<Duration>(duration_ / 20, 1s, 10s);
      simulation_.fleet.create_tunnel(options);
    }
    simulation_.wait_for_convergence();
  }

  // A controller moves a tunnel, and dies before the store or another controller hears of that. The
  // assignment is then as before, so only the nodes know where the tunnel is.
  void hide_move() {
    const ClusterState& state = cluster_.store.get_state();
    const QualifiedName name = TunnelFleet::get_tunnel_name(1);
    const TunnelIndex index = state.get_tunnels_by_name().at(name);
    Process* holder = cluster_.find_shard_holder(get_shard_index(index));
    ControllerProcess* scheduler = cluster_.find_scheduler();
    if (holder == scheduler) return;
    const auto move_tunnel = [&](const Process* node) {
      proto::AdminRequest request = make_move_tunnel(name, node->get_name());
      *request.mutable_request_id() = to_proto(RequestId::generate(sampler_));
      scheduler->get_program()->get_controller()->get_admin_client().submit_request(
          std::move(request), [](const auto& /*outcome*/) {});
    };
    const Process* source = cluster_.find_node(state.placements.find_record(index)->worker());
    const Task end_store_fault =
        cluster_.store.add_fault({.clients = {holder->get_address()}, .unknown_ratio = 1});
    const Task end_link_fault = cluster_.network.add_fault(
        {.sources = {holder->get_address()},
         .destinations = collect_addresses(list_processes(cluster_.controllers)),
         .loss_ratio = 1});
    move_tunnel(cluster_.find_node(state.placements.find_record(index)->standby()));
    simulation_.run_for(100ms);
    const Task restart = crash_processes(cluster_, {holder});
    move_tunnel(source);
    end_store_fault();
    end_link_fault();
    simulation_.run_for(checker::outage_limit);
    restart();
    simulation_.run_for(2 * checker::outage_limit);
  }

  // Each controller loses the store at another time, so their mirrors may differ.
  std::vector<Task> stop_store() {
    const bool is_slow = duration_ < 1h && sampler_.sample_bool(0.2);
    cluster_.trace.print_event("fault: the store is {}", is_slow ? "slow" : "down");
    cluster_.trace.count_event("faults: store outage under P3");
    std::vector<Task> end_faults;
    for (const Process& controller : cluster_.controllers) {
      StoreFault fault{.unknown_ratio = 1, .is_watch_stalled = true};
      if (is_slow) fault = {.watch_lag = 1s};
      fault.clients = {controller.get_address()};
      end_faults.push_back(cluster_.store.add_fault(std::move(fault)));
      simulation_.run_for(sampler_.sample_duration(300ms));
    }
    return end_faults;
  }

  void inject_faults() {
    using Fault = void (StoreOutageRun::*)();
    std::vector<Fault> faults{&StoreOutageRun::kill_node,       &StoreOutageRun::kill_node,
                              &StoreOutageRun::kill_node,       &StoreOutageRun::kill_frontend,
                              &StoreOutageRun::kill_controller, &StoreOutageRun::rebind_nat};
    if (sampler_.sample_bool()) faults.push_back(&StoreOutageRun::kill_controller);
    const Duration interval = std::max<Duration>(duration_ / 16, checker::outage_limit + 500ms);
    while (!faults.empty() && !cluster_.trace.has_violation()) {
      std::swap(sampler_.sample_element(faults), faults.back());
      (this->*faults.back())();
      faults.pop_back();
      simulation_.run_for(interval);
      check_standbys();
    }
  }

  // It is a tunnel's owner or standby, and leaves another node in its failure domain.
  void kill_node() {
    const ClusterState& state = get_mirror();
    Processes candidates;
    for (const auto& [index, entry] : state.placements.get_entries()) {
      for (const proto::WorkerId& worker : {entry.record.worker(), entry.record.standby()}) {
        Process* node = cluster_.find_node(worker);
        if (node != nullptr && std::ranges::any_of(cluster_.nodes, [&](const Process& other) {
              return &other != node && other.is_running() &&
                     other.get_failure_domain() == node->get_failure_domain();
            })) {
          candidates.push_back(node);
        }
      }
    }
    if (!candidates.empty())
      std::ignore = crash_processes(cluster_, {sampler_.sample_element(candidates)});
  }

  // If one restarts, it is afterwards the only one, so it must carry the traffic.
  void kill_frontend() {
    const Task restart = crash_processes(cluster_, {&cluster_.frontends.front()});
    if (sampler_.sample_bool(0.3)) return;
    simulation_.run_for(sampler_.sample_duration(2s));
    restart();
    simulation_.run_for(2 * checker::outage_limit);
    std::ignore = crash_processes(cluster_, {&cluster_.frontends.back()});
  }

  void kill_controller() {
    Processes running = list_processes(cluster_.controllers);
    std::erase_if(running, [](const Process* process) { return !process->is_running(); });
    std::ignore = crash_processes(cluster_, {sampler_.sample_element(running)});
  }

  void rebind_nat() {
    cluster_.trace.print_event("workload: the peer of t0 gets another NAT mapping");
    simulation_.fleet.apply_command(0, &peer::SimulatedTunnel::rebind_nat);
  }

  void check_standbys() {
    for (const auto& [index, entry] : get_mirror().placements.get_entries()) {
      const Process* owner = cluster_.find_node(entry.record.worker());
      const Process* standby = cluster_.find_node(entry.record.standby());
      if (!entry.record.is_active() || owner == nullptr || standby == nullptr ||
          !owner->is_running() || !standby->is_running() ||
          owner->get_failure_domain() == standby->get_failure_domain()) {
        cluster_.trace.report_violation(
            "standby", "tunnel index {} lacks a running owner and standby in two domains", index);
      }
    }
  }

  void wait_with_bounded_heap(TimePoint end_time) {
    const Duration remaining_time = std::max<Duration>(end_time - cluster_.loop.get_time(), 0s);
    if (duration_ < 1h) return simulation_.run_for(remaining_time);
    const std::size_t initial_size = simulation_.measure_heap();
    simulation_.run_for(remaining_time);
    const std::size_t growth = std::max(simulation_.measure_heap(), initial_size) - initial_size;
    cluster_.trace.count_event("heap growth in bytes", growth);
    if (growth > max_heap_growth) {
      cluster_.trace.report_violation("bounded memory", "the heap grew by {} bytes in {:g} s",
                                      growth, to_seconds(remaining_time));
    }
  }

  void check_store_return(const std::vector<Task>& store_faults) {
    // Every packet that a fault has lost is counted by then.
    simulation_.run_for(checker::loss_timeout + 1s);
    Placements placements = list_placements(get_mirror());
    const std::uint64_t loss_count = count_losses();
    // The scheduler may return a tunnel to its failure domain, as it does after any failover.
    const Subscription subscription = cluster_.store.get_state().assignments.add_listener(
        [&](TunnelIndex index, const auto* previous, const auto* current) {
          if (!previous->record.original_domain().empty() &&
              current->record.original_domain().empty()) {
            placements.erase(index);
          }
        });
    cluster_.trace.print_event("fault: the store returns");
    for (const Task& end_fault : store_faults) {
      end_fault();
      simulation_.run_for(sampler_.sample_duration(500ms));
    }
    constexpr Duration poll_interval = 100ms;
    for (Duration time{}; time < checker::loss_timeout + 3s; time += poll_interval) {
      simulation_.run_for(poll_interval);
      if (count_losses() == loss_count) continue;
      return cluster_.trace.report_violation("P4",
                                             "a packet of {:g} s ago was lost without a fault",
                                             to_seconds(checker::loss_timeout));
    }
    if (!std::ranges::includes(list_placements(cluster_.store.get_state()), placements)) {
      cluster_.trace.report_violation("convergence", "the store lacks the outage's placements");
    }
  }

  [[nodiscard]] const ClusterState& get_mirror() const {
    return std::ranges::find_if(cluster_.controllers, &Process::is_running)
        ->get_program()
        ->get_state();
  }

  [[nodiscard]] static Placements list_placements(const ClusterState& state) {
    Placements placements;
    for (const auto& [index, entry] : state.placements.get_entries())
      placements[index] = entry.record.epoch();
    return placements;
  }

  [[nodiscard]] std::uint64_t count_losses() const {
    const checker::Findings& findings = simulation_.fleet.get_findings();
    return findings.fault_losses.count + findings.move_losses.count + findings.other_losses.count;
  }

  const Duration duration_;
  Simulation simulation_;
  Cluster& cluster_ = simulation_.cluster;
  Sampler& sampler_ = cluster_.sampler;
};

}  // namespace

RunResult run_with_store_outage(ClusterOptions options, Duration duration) {
  options.controller_count = 3;
  options.frontend_count = 2;
  options.node_count = outage_node_count;
  options.domain_count = std::min<std::size_t>(options.domain_count, 4);
  // A witness drops deleted SAs at a checkpoint, and convergence needs one between two rekeys.
  if (duration < 1h) options.node.ledger.checkpoint_delay = 20ms;
  return StoreOutageRun(options, duration).run();
}

}  // namespace ipsecgw::simulator
