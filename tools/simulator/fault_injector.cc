#include "simulator/fault_injector.h"

namespace ipsecgw::simulator {
namespace {

// With more, the cluster makes no progress, and so visits no new state.
constexpr std::size_t max_active_fault_count = 5;
// Long enough for a message to outlive the move, failover or handshake to which it belongs.
constexpr Duration max_message_delay = 3s;

Duration sample_targeting_delay(Sampler& sampler) { return sampler.sample_log_uniform(50us, 20ms); }

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster),
      sampler_(cluster.sampler),
      kinds_(sampler_.sample_subset<FaultKind>({
          {"crash", &FaultInjector::start_crash},
          {"pause", &FaultInjector::start_pause},
          {"isolation", &FaultInjector::start_isolation},
          {"partition", &FaultInjector::start_partition},
          {"link stall", &FaultInjector::start_link_stall},
          {"message loss", &FaultInjector::start_message_loss},
          {"reordering", &FaultInjector::start_reordering},
          {"duplication", &FaultInjector::start_duplication},
          {"clock jump", &FaultInjector::start_clock_jump},
          {"store outage", &FaultInjector::start_store_outage},
          {"unknown outcomes", &FaultInjector::start_unknown_outcomes},
          {"watch lag", &FaultInjector::start_watch_lag},
      })),
      // Any length; a race with failure detection; longer than the timeout of an acquire.
      duration_ranges_(
          sampler_.sample_subset<DurationRange>({{1ms, 20s}, {250ms, 1500ms}, {2s, 4s}})),
      max_interval_(sampler_.sample_log_uniform(200ms, 2s)),
      targeting_probability_(sampler_.sample_value({0.0, 0.05, 0.3})) {
  watch_store();
  schedule_random_fault();
}

FaultInjector::~FaultInjector() {
  cluster_.trace.print_event("fault: all end");
  for (const auto& [number, end_fault] : active_faults_) end_fault();
}

void FaultInjector::watch_store() {
  const ClusterState& state = cluster_.store.get_state();
  const auto target_tunnel = [this, &state](TunnelIndex index, const auto*... /*entries*/) {
    const proto::PlacementRecord* placement = state.placements.find_record(index);
    if (placement == nullptr) return;
    Processes candidates{cluster_.find_shard_holder(get_shard_index(index)),
                         cluster_.find_node(placement->worker()),
                         cluster_.find_node(placement->standby())};
    for (const proto::Predecessor& predecessor : placement->predecessors()) {
      candidates.push_back(cluster_.find_node(predecessor.worker()));
    }
    schedule_targeted_fault(std::move(candidates));
  };
  const auto target_node = [this](const OwnerId& /*owner*/, const auto* /*previous*/,
                                  const auto* current) {
    if (current == nullptr) return;
    Process& node = cluster_.get_process(current->record.node().name());
    Processes others = list_witnesses(node);
    others.push_back(cluster_.find_scheduler());
    schedule_targeted_fault(sampler_.sample_bool() ? Processes{&node} : others);
    // An owner that returns just after its eviction races with its successor.
    if (current->record.state() < proto::OWNER_STATE_FAILED) return;
    for (const auto& fault : active_faults_) {
      if (sampler_.sample_bool(targeting_probability_))
        schedule_fault_end(fault.first, sample_targeting_delay(sampler_));
    }
  };
  const auto target_assignee = [this](TunnelIndex /*index*/, const auto* /*previous*/,
                                      const auto* current) {
    if (current != nullptr) schedule_targeted_fault({cluster_.find_node(current->record.worker())});
  };
  subscriptions_ = {
      state.placements.add_listener(target_tunnel), state.sessions.add_listener(target_tunnel),
      state.nodes.add_listener(target_node), state.assignments.add_listener(target_assignee)};
}

void FaultInjector::schedule_random_fault() {
  cluster_.loop.post_delayed_task(sampler_.sample_duration(max_interval_),
                                  scope_.bind_callback([this] {
                                    inject_fault(sample_targets());
                                    schedule_random_fault();
                                  }));
}

void FaultInjector::schedule_targeted_fault(Processes candidates) {
  std::erase(candidates, nullptr);
  if (candidates.empty() || !sampler_.sample_bool(targeting_probability_)) return;
  Process* target = sampler_.sample_element(candidates);
  cluster_.loop.post_delayed_task(sample_targeting_delay(sampler_),
                                  scope_.bind_callback([this, target] { inject_fault({target}); }));
}

void FaultInjector::inject_fault(const Processes& targets) {
  if (active_faults_.size() == max_active_fault_count) return;
  const FaultKind& kind = sampler_.sample_element(kinds_);
  const auto [min_duration, max_duration] = sampler_.sample_element(duration_ranges_);
  const Duration duration = sampler_.sample_log_uniform(min_duration, max_duration);
  last_targets_ = targets;
  const std::uint64_t number = ++fault_count_;
  cluster_.trace.print_event("fault {}: {} for {:.6f} s", number, kind.name, to_seconds(duration));
  cluster_.trace.count_event(fmt::format("faults: {}", kind.name));
  active_faults_[number] = (this->*kind.start_fault)(targets, duration);
  schedule_fault_end(number, duration);
}

void FaultInjector::schedule_fault_end(std::uint64_t number, Duration delay) {
  const auto end_fault = [this, number] {
    if (const auto fault = active_faults_.extract(number)) {
      cluster_.trace.print_event("fault {}: ends", number);
      fault.mapped()();
    }
  };
  cluster_.loop.post_delayed_task(delay, scope_.bind_callback(end_fault));
}

Processes FaultInjector::sample_targets() {
  if (!last_targets_.empty() && sampler_.sample_bool(0.2)) return last_targets_;
  const Processes& all = cluster_.get_processes();
  if (sampler_.sample_bool(0.7)) return {sampler_.sample_element(all)};
  return sampler_.sample_value<Processes>({
      all,
      sampler_.sample_subset(all),
      list_domain_processes(cluster_, sampler_.sample_element(all)->get_failure_domain()),
      list_processes(cluster_.controllers),
      list_processes(cluster_.frontends),
      list_processes(cluster_.nodes),
  });
}

// Takes none, all or some of each role, since each role's links carry another protocol.
Processes FaultInjector::sample_link_ends() {
  Processes ends;
  for (const Processes& role :
       {list_processes(cluster_.controllers), list_processes(cluster_.frontends),
        list_processes(cluster_.nodes)}) {
    if (sampler_.sample_bool(0.35)) continue;
    const Processes selection = sampler_.sample_bool() ? role : sampler_.sample_subset(role);
    ends.insert(ends.end(), selection.begin(), selection.end());
  }
  return ends;
}

Processes FaultInjector::list_witnesses(const Process& node) const {
  Processes witnesses;
  for (const auto& [owner, entry] : cluster_.store.get_state().nodes.get_entries()) {
    if (entry.record.node().name() != node.get_name()) continue;
    for (const proto::Witness& witness : entry.record.witness_set().witnesses()) {
      witnesses.push_back(
          &cluster_.get_process(witness.name().substr(witness.name().find('/') + 1)));
    }
  }
  return witnesses;
}

AddressSet FaultInjector::sample_store_clients() {
  const Processes clients = sampler_.sample_subset(list_processes(cluster_.controllers));
  cluster_.trace.print_event("fault: store clients {}", format_names(clients));
  return collect_addresses(clients);
}

Task FaultInjector::impair_links(const Processes& targets, LinkFault fault) {
  const Processes others = sample_link_ends();
  fault.sources = collect_addresses(targets);
  fault.destinations = collect_addresses(others);
  const bool includes_edge = sampler_.sample_bool(0.3);
  if (includes_edge) fault.destinations.insert(external_address);
  if (sampler_.sample_bool(0.3))
    fault.channel = sampler_.sample_value({Channel::control, Channel::datagram});
  const auto direction = sampler_.sample_value<std::string_view>({"<->", "<->", "->", "<-"});
  cluster_.trace.print_event(
      "fault: links {} {} {}{}{}", format_names(targets), direction, format_names(others),
      includes_edge ? ",edge" : "",
      !fault.channel ? ""
                     : (fault.channel == Channel::control ? ", control only" : ", datagrams only"));
  if (direction == "<->") return add_two_way_fault(cluster_.network, std::move(fault));
  if (direction == "<-") std::swap(fault.sources, fault.destinations);
  return cluster_.network.add_fault(std::move(fault));
}

Task FaultInjector::start_crash(const Processes& targets, Duration /*duration*/) {
  return crash_processes(cluster_, targets);
}

Task FaultInjector::start_pause(const Processes& targets, Duration /*duration*/) {
  return pause_processes(cluster_, targets);
}

Task FaultInjector::start_isolation(const Processes& targets, Duration /*duration*/) {
  return isolate_processes(cluster_, targets);
}

Task FaultInjector::start_partition(const Processes& targets, Duration /*duration*/) {
  return impair_links(targets, {.loss_ratio = 1});
}

Task FaultInjector::start_link_stall(const Processes& targets, Duration duration) {
  return impair_links(
      targets, {.release_time = cluster_.loop.get_time() + std::min(duration, max_message_delay)});
}

Task FaultInjector::start_message_loss(const Processes& targets, Duration /*duration*/) {
  return impair_links(targets, {.loss_ratio = sampler_.sample_value({0.05, 0.3, 0.7})});
}

Task FaultInjector::start_reordering(const Processes& targets, Duration /*duration*/) {
  return impair_links(targets, {.delay_ratio = sampler_.sample_value({0.1, 0.5, 1.0}),
                                .max_delay = sampler_.sample_log_uniform(2ms, max_message_delay)});
}

Task FaultInjector::start_duplication(const Processes& targets, Duration /*duration*/) {
  return impair_links(
      targets, {.duplication_ratio = sampler_.sample_value({0.2, 1.0}),
                .max_delay = sampler_.sample_value<Duration>({2ms, 300ms, max_message_delay})});
}

Task FaultInjector::start_clock_jump(const Processes& targets, Duration /*duration*/) {
  const Duration magnitude = sampler_.sample_log_uniform(100ms, 1000h);
  const Duration wall_offset = magnitude * sampler_.sample_value({-1, 1});
  const Duration monotonic_offset = magnitude * sampler_.sample_value({0, 0, 1});
  cluster_.trace.print_event("fault: clocks of {} jump by {:g} s (wall) and {:g} s (monotonic)",
                             format_names(targets), to_seconds(wall_offset),
                             to_seconds(monotonic_offset));
  for (Process* target : targets) {
    target->shift_wall_clock(wall_offset);
    target->advance_monotonic_clock(monotonic_offset);
  }
  return [targets, wall_offset] {
    for (Process* target : targets) target->shift_wall_clock(-wall_offset);
  };
}

Task FaultInjector::start_store_outage(const Processes& /*targets*/, Duration /*duration*/) {
  return cluster_.store.add_fault(
      {.clients = sample_store_clients(), .unknown_ratio = 1, .is_watch_stalled = true});
}

Task FaultInjector::start_unknown_outcomes(const Processes& /*targets*/, Duration /*duration*/) {
  return cluster_.store.add_fault(
      {.clients = sample_store_clients(),
       .unknown_ratio = sampler_.sample_value({0.1, 0.5, 1.0}),
       .max_apply_delay = sampler_.sample_value<Duration>({0s, 300ms, max_message_delay})});
}

Task FaultInjector::start_watch_lag(const Processes& /*targets*/, Duration /*duration*/) {
  return cluster_.store.add_fault({.clients = sample_store_clients(),
                                   .watch_lag = sampler_.sample_log_uniform(5ms, 2s),
                                   .is_watch_stalled = sampler_.sample_bool()});
}

}  // namespace ipsecgw::simulator
