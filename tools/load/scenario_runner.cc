#include "load/scenario_runner.h"

#include <numeric>

#include "fault/network_namespace.h"
#include "fault/process_wrapper.h"
#include "load/event_runner.h"
#include "load/move_observer.h"
#include "load/pool_capacity.h"
#include "load/process_metrics.h"
#include "load/progress.h"
#include "load/router_transport.h"
#include "load/run_monitor.h"
#include "load/usage_check.h"
#include "shared/common/file.h"

namespace ipsecgw::load {
namespace {

using peer::SimulatedTunnel;

// After the last probes have passed, late packets and duplicates get this long to arrive.
constexpr Duration late_packet_timeout = 250ms;

// The first VNI of a run is in this range.
constexpr Vni min_vni = 1U << 22;
constexpr Vni vni_range_size = 1U << 23;

std::string get_tenant_prefix(Vni first_vni) { return fmt::format("load-{:x}-", first_vni); }

TunnelIds list_tunnel_ids(const scenario::Plan& plan) {
  TunnelIds ids(plan.tunnels.size());
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

void record_error(Synchronized<RunRecord>& shared_record, const Expected<void>& result) {
  if (result) return;
  shared_record.access_value(
      [&](RunRecord& record) { record.errors.push_back(result.error().to_string()); });
}

// The phases of a run on a cluster that is ready.
class RunPhases {
 public:
  RunPhases(const RunContext& context, std::uint64_t seed) : context_(context), seed_(seed) {}

  Expected<void> run_phases() {
    RETURN_IF_ERROR(open_initial_tunnels());
    RETURN_IF_ERROR(context_.barrier.wait_for_all_parts("connected", context_.stop_token));
    RETURN_IF_ERROR(run_traffic());
    RETURN_IF_ERROR(finish_checks());
    if (context_.scenario.compares_usage) RETURN_IF_ERROR(compare_usage(context_));
    return context_.barrier.wait_for_all_parts("finished", context_.stop_token);
  }

  void restore_cluster() {
    print_progress("Removing the run's tenants from the cluster");
    record_error(context_.record, revert_process_changes(context_, changes_.copy_value()));
    record_error(context_.record, lifecycle_.delete_all_resources());
  }

 private:
  Expected<void> open_initial_tunnels() {
    TunnelIds ids = context_.all_tunnel_ids;
    std::erase_if(ids, [this](TunnelId id) { return !get_group(id).is_initially_open; });
    print_progress("Creating {} tenants and connecting {} tunnels over IKEv2",
                   context_.plan.tenant_count, ids.size());
    const TimePoint start_time = Clock::now();
    RETURN_IF_ERROR(lifecycle_.create_tenants_and_networks());
    // Tunnels with an initial node go first, because a full pool has no room for a move.
    const auto first_unpinned = std::stable_partition(ids.begin(), ids.end(), [this](TunnelId id) {
      return get_group(id).initial_node.has_value();
    });
    std::size_t admitted_count = 0;
    for (const TunnelIds& part :
         {TunnelIds(ids.begin(), first_unpinned), TunnelIds(first_unpinned, ids.end())}) {
      ASSIGN_OR_RETURN(const TunnelIds admitted_ids, lifecycle_.open_tunnels(part));
      RETURN_IF_ERROR(lifecycle_.move_to_initial_nodes(admitted_ids));
      admitted_count += admitted_ids.size();
    }
    print_progress("{} tunnels are up after {:.1f} s, and {} were refused", admitted_count,
                   to_seconds(Clock::now() - start_time), ids.size() - admitted_count);
    return {};
  }

  [[nodiscard]] const scenario::TunnelGroup& get_group(TunnelId id) const {
    return context_.scenario.groups[context_.plan.tunnels[id].group_index];
  }

  Expected<void> record_min_node_packet_rate(std::span<const NodeStatus> nodes) {
    ASSIGN_OR_RETURN(const std::vector<std::string> tunnel_nodes, context_.api.list_tunnel_nodes());
    context_.placements.update_tunnel_nodes({}, tunnel_nodes);
    std::map<std::string, double> packet_rates =
        sum_node_packet_rates(context_.plan, context_.all_tunnel_ids, tunnel_nodes);
    double min_rate = packet_rates[nodes.front().name];
    for (const NodeStatus& node : nodes) min_rate = std::min(min_rate, packet_rates[node.name]);
    context_.record.access_value(
        [&](RunRecord& record) { record.min_node_packets_per_second = min_rate; });
    return {};
  }

  Expected<void> run_traffic() {
    const scenario::Scenario& scenario = context_.scenario;
    ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, context_.api.list_nodes());
    if (nodes.empty()) return make_error(ErrorCode::unavailable, "the cluster has no data node");
    if (context_.cluster.is_local()) RETURN_IF_ERROR(record_min_node_packet_rate(nodes));

    const std::optional<double> committed_ratio = compute_committed_ratio(
        nodes, scenario.cluster.nodes_per_failure_domain, lifecycle_.sum_commitments());
    const TimePoint start_time = Clock::now();
    context_.record.access_value([&](RunRecord& record) {
      record.start_time = start_time;
      record.committed_capacity_ratio = committed_ratio;
      record.observation_end_time = start_time + scenario.duration;
    });
    // On one machine no network adds a delay, so all of it is the gateway's.
    context_.generator.set_measurement_window(
        {start_time + scenario.measurement.begin, start_time + scenario.measurement.end},
        /*is_baseline=*/!context_.cluster.is_local());
    RunMonitor monitor(context_, lifecycle_, nodes.front().capacity, start_time);
    RETURN_IF_ERROR(monitor.take_next_sample());
    set_load_factor(1);

    std::optional<MoveObserver> move_observer;
    if (scenario.cluster.get_pool_options().max_node_count > 0) move_observer.emplace(context_);
    const EventRunner events(context_, lifecycle_, changes_, start_time, seed_);
    const auto get_end_time = [](const RunRecord& record) { return record.observation_end_time; };
    while (!events.is_finished() ||
           monitor.get_next_sample_time() <= context_.record.access_value(get_end_time)) {
      RETURN_IF_ERROR(monitor.take_next_sample());
    }
    RETURN_IF_ERROR(sleep_until(context_.stop_token, context_.record.access_value(get_end_time)));
    set_load_factor(0);
    return {};
  }

  void set_load_factor(double factor) {
    context_.generator.apply_command(context_.all_tunnel_ids,
                                     [factor](SimulatedTunnel& tunnel, TimePoint time) {
                                       tunnel.set_load_factor(time, factor);
                                     });
  }

  // Checks that every open tunnel still works in both directions, and finalizes the histories.
  Expected<void> finish_checks() {
    Generator& generator = context_.generator;
    const TimePoint probe_time = Clock::now();
    TunnelIds probing_ids = context_.all_tunnel_ids;
    RETURN_IF_ERROR(apply_paced_command(
        context_, probing_ids,
        [](SimulatedTunnel& tunnel, TimePoint time) { tunnel.schedule_probes(time, time); }));
    RETURN_IF_ERROR(wait_until(context_.stop_token, Clock::now() + checker::outage_limit, [&] {
      probing_ids = generator.filter_tunnels(probing_ids, &SimulatedTunnel::is_probing);
      return probing_ids.empty();
    }));
    generator.apply_command(context_.all_tunnel_ids, [&](SimulatedTunnel& tunnel, TimePoint) {
      tunnel.cancel_probes();
      if (tunnel.is_acknowledged()) tunnel.get_checker().check_reachability(probe_time);
    });

    Duration max_wan_delay{};
    for (const scenario::TunnelGroup& group : context_.scenario.groups) {
      if (group.wan) max_wan_delay = std::max(max_wan_delay, group.wan->get_max_delay());
    }
    RETURN_IF_ERROR(
        sleep_until(context_.stop_token, Clock::now() + max_wan_delay + late_packet_timeout));
    generator.apply_command(context_.all_tunnel_ids, [](SimulatedTunnel& tunnel, TimePoint) {
      tunnel.get_checker().finalize_history();
    });
    return {};
  }

  const RunContext& context_;
  const std::uint64_t seed_;
  TunnelLifecycle lifecycle_{context_};
  Synchronized<ProcessChanges> changes_;
};

Expected<void> require_loopback(const peer::GatewayEndpoints& gateway) {
  const IpPrefix loopback = IpPrefix::parse("127.0.0.0/8").value();
  for (const Endpoint& endpoint : {gateway.ike, gateway.nat_t, gateway.vxlan}) {
    if (loopback.contains(endpoint.address)) continue;
    return make_error(ErrorCode::failed_precondition,
                      "simulated peers reach only {}, but the gateway listens on {}",
                      loopback.to_string(), endpoint.to_string());
  }
  return {};
}

Expected<void> run_on_cluster(const LocalCluster& cluster, const scenario::Scenario& scenario,
                              const RunOptions& options, const std::stop_token& stop_token,
                              Synchronized<RunRecord>& shared_record) {
  // Random VNIs and names keep the run apart from whatever else the cluster has.
  const Vni first_vni = min_vni + SecureRandom().generate_integer<Vni>() % vni_range_size;
  scenario::Plan plan;
  ASSIGN_OR_RETURN(const ApiClientConfig api_config, cluster.get_api_config());
  GatewayApi api(api_config, plan, get_tenant_prefix(first_vni));
  ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, api.list_nodes());
  plan = scenario::make_plan(scenario, options.seed, first_vni, find_max_node_packet_rate(nodes));
  const TunnelIds all_ids = list_tunnel_ids(plan);

  ASSIGN_OR_RETURN(const peer::GatewayEndpoints gateway, api.get_gateway_endpoints());
  RETURN_IF_ERROR(require_loopback(gateway));
  ASSIGN_OR_RETURN(const LocalClusterOptions cluster_options, cluster.get_options());
  const CorePartition cores = partition_cores(cluster_options);
  const auto create_transport = [&] {
    return create_socket_transport(/*is_loopback_only=*/!cluster_options.uses_direct_path());
  };
  ASSIGN_OR_RETURN(const auto generator, Generator::start(scenario, plan, gateway, options.seed,
                                                          cores.edge, create_transport));
  // Requests and samples would delay the packets on any other core.
  const ScopedCoreAffinity affinity(cores.control_plane);

  const RunContext context{scenario, plan,       all_ids,       TestedCluster(cluster),
                           api,      *generator, shared_record, stop_token};
  RunPhases phases(context, options.seed);
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, cluster.list_processes());
  shared_record.access_value([&](RunRecord& record) {
    sample_memory(processes, 0s, record.idle_memory);
    record.initial_controller_counts = fetch_controller_counts(processes);
  });
  Expected<void> result = phases.run_phases();
  shared_record.access_value([&](RunRecord& record) {
    record.generator = generator->collect_results();
    record.final_controller_counts =
        cluster.list_processes().map(fetch_controller_counts).value_or(std::nullopt);
    record.gateway_drops = cluster.list_processes().map(fetch_drop_counts).value_or(DropCounts());
  });
  if (options.state_directory) phases.restore_cluster();
  return result;
}

// Returns the first of as many VNIs as the part can have networks. Parts do not overlap.
Vni compute_first_vni(const scenario::Part& part, std::uint64_t seed) {
  return static_cast<Vni>(min_vni + peer::RandomEngine(seed)() % vni_range_size) +
         part.index * (2 * scenario::max_tunnel_count / part.count);
}

Expected<void> run_on_deployment(const DeploymentOptions& deployment,
                                 const scenario::Scenario& scenario, std::uint64_t seed,
                                 const std::stop_token& stop_token,
                                 Synchronized<RunRecord>& shared_record) {
  RETURN_IF_ERROR(raise_open_file_limit());  // Each peer has a socket.
  const PartBarrier barrier(deployment.api, seed, deployment.part);
  RETURN_IF_ERROR(barrier.wait_for_all_parts("started", stop_token));

  const Vni first_vni = compute_first_vni(deployment.part, seed);
  const std::uint64_t part_seed = seed + deployment.part.index;
  scenario::Plan plan;
  GatewayApi api(deployment.api, plan, get_tenant_prefix(first_vni), deployment.frontend_group);
  ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, api.list_nodes());
  plan = scenario::make_plan(scenario, part_seed, first_vni, find_max_node_packet_rate(nodes));
  for (auto& planned : plan.networks) planned.network.vtep_address = deployment.local_address;
  for (auto& tunnel : plan.tunnels) tunnel.config.network.vtep_address = deployment.local_address;
  const TunnelIds all_ids = list_tunnel_ids(plan);

  ASSIGN_OR_RETURN(const peer::GatewayEndpoints gateway, api.get_gateway_endpoints());
  const EcmpGroup next_hops(deployment.next_hops);
  const auto create_transport = [&] {
    return create_router_transport(deployment.local_address, gateway, next_hops);
  };
  ASSIGN_OR_RETURN(const auto generator, Generator::start(scenario, plan, gateway, part_seed,
                                                          /*cores=*/{}, create_transport));

  ASSIGN_OR_RETURN(const std::vector<LocalProcess> members, api.list_active_nodes());
  const RunContext context{scenario, plan,       all_ids,       TestedCluster(members),
                           api,      *generator, shared_record, stop_token,
                           barrier};
  RunPhases phases(context, seed);
  Expected<void> result = phases.run_phases();
  const std::size_t final_node_count = api.list_active_nodes().value_or(members).size();
  shared_record.access_value([&](RunRecord& record) {
    record.generator = generator->collect_results();
    record.min_node_count = std::min(members.size(), final_node_count);
  });
  phases.restore_cluster();
  return result;
}

Expected<void> copy_logs(const std::filesystem::path& state_directory,
                         const std::filesystem::path& log_directory) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(state_directory));
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, cluster.list_processes());
  std::error_code error;
  std::filesystem::create_directories(log_directory, error);
  for (auto process = processes.begin(); process != processes.end() && !error; ++process) {
    std::filesystem::copy_file(process->log_path, log_directory / (process->name + ".log"),
                               std::filesystem::copy_options::overwrite_existing, error);
  }
  if (!error) return {};
  return make_error(ErrorCode::internal, "cannot copy the logs to {}: {}", log_directory.string(),
                    error.message());
}

Expected<std::filesystem::path> create_state_directory() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "ipsecgw-load-XXXXXX";
  if (error) return make_error(ErrorCode::not_found, "TMPDIR: {}", error.message());
  if (mkdtemp(path.data()) == nullptr) return make_system_error("create " + path);
  return path;
}

Expected<LocalCluster> start_cluster(const std::filesystem::path& state_directory,
                                     const std::filesystem::path& executable,
                                     const scenario::Scenario& scenario) {
  LocalClusterOptions options = scenario.cluster;
  const bool has_faults =
      std::ranges::any_of(scenario.events, scenario::requires_fault_environment);
  if (has_faults || options.uses_direct_path()) RETURN_IF_ERROR(fault::enter_network_namespace());
  if (options.uses_direct_path()) {
    options.gateway_address = IpAddress::parse("127.1.0.1").value();
    options.vxlan_address = IpAddress::parse("127.1.0.2").value();
  }
  if (has_faults) {
    RETURN_IF_ERROR(fault::prepare_link_faults());
    ASSIGN_OR_RETURN(options.wrapper,
                     fault::write_process_wrapper(state_directory, executable.parent_path()));
  }
  if (std::ranges::any_of(scenario.events, scenario::delays_syncs)) {
    RETURN_IF_ERROR(fault::prepare_sync_delays(state_directory, executable.parent_path()));
  }
  print_progress("Starting {} data nodes, {} front ends, {} controllers and etcd in {}",
                 options.node_count, options.frontend_count, options.controller_count,
                 state_directory.string());
  return LocalCluster::start(state_directory, executable, options);
}

void run_in_directory(const std::filesystem::path& directory, const scenario::Scenario& scenario,
                      const RunOptions& options, const std::stop_token& stop_token,
                      Synchronized<RunRecord>& record) {
  const bool owns_cluster = !options.state_directory;
  const Expected<LocalCluster> cluster =
      owns_cluster ? start_cluster(directory, options.gateway_executable, scenario)
                   : LocalCluster::open(directory);
  record_error(record, cluster.and_then([&](const LocalCluster& ready_cluster) {
    return run_on_cluster(ready_cluster, scenario, options, stop_token, record);
  }));
  if (owns_cluster && cluster) record_error(record, cluster->stop());
  if (options.log_directory) record_error(record, copy_logs(directory, *options.log_directory));
  if (owns_cluster) std::filesystem::remove_all(directory);
}

}  // namespace

RunRecord run_scenario(const scenario::Scenario& scenario, const RunOptions& options,
                       const std::stop_token& stop_token) {
  Synchronized<RunRecord> record;
  record.access_value([&](RunRecord& value) { value = {options.seed, Clock::now()}; });
  if (options.deployment) {
    record_error(
        record, run_on_deployment(*options.deployment, scenario, options.seed, stop_token, record));
    return record.copy_value();
  }
  const Expected<std::filesystem::path> directory =
      options.state_directory ? *options.state_directory : create_state_directory();
  record_error(record, directory.map([&](const std::filesystem::path& path) {
    run_in_directory(path, scenario, options, stop_token, record);
  }));
  return record.copy_value();
}

}  // namespace ipsecgw::load
