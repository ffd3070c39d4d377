#include "simulator/single_faults.h"

#include <fmt/format.h>

#include "shared/common/liveness_timings.h"
#include "simulator/availability_monitor.h"
#include "simulator/eviction_monitor.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

using ProcessNames = std::vector<std::string>;
using SingleFaultKind = SingleFault::Kind;

constexpr std::size_t topology_site_count = 3;
// Long enough for an evicted node to return too early, and for its new tunnels to miss P3.
constexpr Duration single_fault_duration = 2 * checker::outage_limit;

struct TopologyMember {
  std::string name;
  Role role = Role::node;
  std::size_t site = 0;
};

// In the order in which a Cluster starts them. The first controller is made the scheduler.
std::vector<TopologyMember> list_members(const Topology& topology, std::size_t scheduler_site) {
  std::vector<TopologyMember> members;
  for (std::size_t index = 0; index < topology_site_count; ++index) {
    members.push_back({fmt::format("controller{}", index), Role::controller,
                       (scheduler_site + index) % topology_site_count});
  }
  for (std::size_t site = 0; site < topology.node_counts.size(); ++site) {
    members.push_back({fmt::format("frontend{}", site), Role::frontend, site});
  }
  std::size_t node_count = 0;
  for (std::size_t site = 0; site < topology.node_counts.size(); ++site) {
    for (std::size_t count = topology.node_counts[site]; count > 0; --count) {
      members.push_back({fmt::format("node{}", node_count++), Role::node, site});
    }
  }
  return members;
}

class SingleFaultEnumerator {
 public:
  // base has the topology, the scheduler's site and the state of the store.
  SingleFaultEnumerator(const SingleFault& base, std::vector<SingleFault>& faults)
      : base_(base), members_(list_members(base.topology, base.scheduler_site)), faults_(faults) {}

  void add_site_faults() {
    for (std::size_t site = 0; site < topology_site_count; ++site) {
      // P3 covers the loss of only one failure domain.
      add_losses(list_names(site), base_.topology.domains != Topology::Domains::processes);
      for (std::size_t peer = site + 1; peer < topology_site_count; ++peer) {
        add_cuts(list_names(site), list_names(peer));
        if (peer < base_.topology.node_counts.size()) {
          add_cuts(list_names(site, Role::node), list_names(peer, Role::node));
        }
      }
    }
  }

  // The scheduler's sites share the processes, so each has its faults once.
  void add_process_faults() {
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const bool is_scheduler = index == 0;
      if (!is_scheduler && index % topology_site_count != base_.scheduler_site) continue;
      const ProcessNames target{members_[index].name};
      ProcessNames others;
      for (const TopologyMember& other : members_) {
        if (other.name != target.front()) others.push_back(other.name);
      }
      add_losses(target, /*must_resume=*/true);
      add_fault(SingleFaultKind::one_way_cut, target, others, /*must_resume=*/true);
      add_fault(SingleFaultKind::one_way_cut, others, target, /*must_resume=*/true);
      for (std::size_t peer = index + 1; peer < members_.size() && base_.has_store; ++peer) {
        add_fault(SingleFaultKind::cut, target, {members_[peer].name}, /*must_resume=*/true);
      }
    }
  }

 private:
  [[nodiscard]] ProcessNames list_names(std::size_t site, std::optional<Role> role = {}) const {
    ProcessNames names;
    for (const TopologyMember& member : members_) {
      if (member.site == site && role.value_or(member.role) == member.role)
        names.push_back(member.name);
    }
    return names;
  }

  void add_losses(const ProcessNames& targets, bool must_resume) {
    for (const auto kind :
         {SingleFaultKind::crash, SingleFaultKind::pause, SingleFaultKind::isolation}) {
      add_fault(kind, targets, {}, must_resume);
    }
  }

  // Only the scheduler decides which side of a partial cut stays.
  void add_cuts(const ProcessNames& first, const ProcessNames& second) {
    add_fault(SingleFaultKind::cut, first, second, base_.has_store);
    // The side with fewer nodes is evicted. A site without nodes costs nobody its membership.
    if (!faults_.back().evictable_sets.empty() && first.size() != second.size() &&
        second.size() > 1) {
      faults_.back().evictable_sets = {first.size() < second.size() ? first : second};
    }
    add_fault(SingleFaultKind::one_way_cut, first, second, base_.has_store);
    add_fault(SingleFaultKind::one_way_cut, second, first, base_.has_store);
  }

  void add_fault(SingleFaultKind kind, const ProcessNames& targets, const ProcessNames& peers,
                 bool must_resume) {
    SingleFault& fault = faults_.emplace_back(base_);
    fault.kind = kind;
    fault.targets = targets;
    fault.peers = peers;
    fault.must_resume = must_resume;
    // Where nothing names the sites, a cut can cost owners on both sides their write quorum.
    const bool is_between_domains = base_.topology.domains != Topology::Domains::processes;
    if (must_resume && (is_between_domains || targets.size() == 1 || peers.size() == 1)) {
      fault.evictable_sets = {targets, peers};
    }
  }

  const SingleFault& base_;
  std::vector<TopologyMember> members_;
  std::vector<SingleFault>& faults_;
};

ClusterOptions make_topology_options(const SingleFault& fault, std::uint64_t seed) {
  const Topology& topology = fault.topology;
  Sampler sampler(seed);
  ClusterOptions options{.seed = sampler.sample_bits(),
                         .controller_count = topology_site_count,
                         .frontend_count = topology.node_counts.size(),
                         .node_count = 0,
                         .direct_path_ratio = sampler.sample_value({0.0, 1.0}),
                         .has_zones = topology.domains == Topology::Domains::zones,
                         .node = {.ledger = {.checkpoint_delay = 20ms}},
                         .link_latency = sampler.sample_log_uniform(50us, 2ms)};
  for (const TopologyMember& member : list_members(topology, fault.scheduler_site)) {
    if (member.role == Role::node) ++options.node_count;
    options.failure_domains.push_back(topology.domains == Topology::Domains::processes
                                          ? member.name
                                          : fmt::format("site{}", member.site));
  }
  return options;
}

void elect_first_controller(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  const auto check_scheduler = [&]() -> Expected<void> {
    if (cluster.find_scheduler() == &cluster.controllers.front()) return {};
    return make_error(ErrorCode::unavailable, "the first controller is not the scheduler");
  };
  if (check_scheduler()) return;
  const Task restart = crash_processes(cluster, {&cluster.controllers[1], &cluster.controllers[2]});
  simulation.wait_until(check_scheduler);
  restart();
}

Processes find_processes(const Cluster& cluster, const ProcessNames& names) {
  Processes processes;
  for (const std::string& name : names) processes.push_back(&cluster.get_process(name));
  return processes;
}

Task start_single_fault(Cluster& cluster, const SingleFault& fault) {
  const Processes targets = find_processes(cluster, fault.targets);
  const LinkFault link_fault{
      .sources = collect_addresses(targets),
      .destinations = collect_addresses(find_processes(cluster, fault.peers)),
      .loss_ratio = 1};
  cluster.trace.print_event("fault: {}", fault.to_string());
  switch (fault.kind) {
    case SingleFaultKind::crash:
      return crash_processes(cluster, targets);
    case SingleFaultKind::pause:
      return pause_processes(cluster, targets);
    case SingleFaultKind::isolation:
      return isolate_processes(cluster, targets);
    case SingleFaultKind::cut:
      return add_two_way_fault(cluster.network, link_fault);
    case SingleFaultKind::one_way_cut:
      break;
  }
  return [end_loss = cluster.network.add_fault(link_fault),
          end_stall = cluster.network.add_fault({.sources = link_fault.destinations,
                                                 .destinations = link_fault.sources,
                                                 .channel = Channel::control,
                                                 .loss_ratio = 1})] {
    end_loss();
    end_stall();
  };
}

}  // namespace

std::string SingleFault::to_string() const {
  constexpr std::array kind_names{"crash of", "pause of", "isolation of", "cut between",
                                  "one-way cut from"};
  return fmt::format("{}, scheduler in site {}, store {}: {} {}{}{}", topology.name, scheduler_site,
                     has_store ? "up" : "down", kind_names.at(static_cast<std::size_t>(kind)),
                     fmt::join(targets, ","),
                     peers.empty() ? "" : (kind == Kind::cut ? " and " : " to "),
                     fmt::join(peers, ","));
}

std::vector<SingleFault> list_single_faults() {
  using Domains = Topology::Domains;
  const std::array<Topology, 6> topologies{{{"two nodes", Domains::sites, {1, 1}},
                                            {"two equal domains", Domains::sites, {3, 3}},
                                            {"two unequal domains", Domains::sites, {4, 3}},
                                            {"two sites", Domains::processes, {4, 3}},
                                            {"three sites", Domains::processes, {3, 3, 3}},
                                            {"three zones", Domains::zones, {2, 2, 2}}}};
  std::vector<SingleFault> faults;
  for (const Topology& topology : topologies) {
    for (const bool has_store : {true, false}) {
      for (std::size_t site = 0; site < topology_site_count; ++site) {
        const SingleFault base{topology, site, has_store};
        SingleFaultEnumerator enumerator(base, faults);
        enumerator.add_site_faults();
        enumerator.add_process_faults();
      }
    }
  }
  return faults;
}

RunResult run_single_fault(const SingleFault& fault, std::uint64_t seed, bool is_verbose) {
  ClusterOptions options = make_topology_options(fault, seed);
  options.is_verbose = is_verbose;
  Simulation simulation(options);
  Cluster& cluster = simulation.cluster;
  elect_first_controller(simulation);
  // Until then, a new controller excuses every silence.
  simulation.run_for(LivenessTimings(options.node.ledger.failure_timeout).reconnection_timeout);
  for (std::size_t count = 0; count < options.node_count; ++count) {
    // Witnesses report a worker with steady traffic sooner.
    const double packet_rate = cluster.sampler.sample_value({10, 10, 10, 50});
    simulation.fleet.create_tunnel(
        {.profile = {.uses_pfs = false}, .packets_per_second = {packet_rate, packet_rate}});
  }
  simulation.wait_for_convergence();

  std::optional<AvailabilityMonitor> monitor;
  if (fault.must_resume) monitor.emplace(cluster, simulation.fleet);
  cluster.trace.count_event(fault.must_resume ? "single faults under P3"
                                              : "single faults beyond P3");
  Task end_store_fault = [] {};
  if (!fault.has_store) {
    end_store_fault =
        cluster.store.add_fault({.clients = collect_addresses(list_processes(cluster.controllers)),
                                 .unknown_ratio = 1,
                                 .is_watch_stalled = true});
  }
  simulation.run_for(cluster.sampler.sample_duration(2s));
  std::optional<EvictionMonitor> evictions;
  if (!fault.evictable_sets.empty()) {
    std::vector<Processes> sets;
    for (const ProcessNames& names : fault.evictable_sets)
      sets.push_back(find_processes(cluster, names));
    evictions.emplace(cluster, std::move(sets));
  }
  const Task end_fault = start_single_fault(cluster, fault);
  simulation.run_for(single_fault_duration);
  cluster.trace.print_event("fault: ends");
  end_fault();
  // A scheduler that regains both at once acts on its old reports, as after overlapping faults.
  if (!fault.has_store) simulation.run_for(1s);
  end_store_fault();
  simulation.wait_for_convergence();
  monitor.reset();
  RunResult result = simulation.finish_run();
  if (!result.violation.empty()) result.violation += fmt::format(" ({})", fault.to_string());
  return result;
}

}  // namespace ipsecgw::simulator
