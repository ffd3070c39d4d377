// The commands for a local cluster.
#include "data_plane/packet_io/packet_thread.h"
#include "management/cli/connection.h"
#include "management/cli/text_output.h"
#include "management/deployment/deployment_files.h"
#include "management/local_cluster/local_cluster.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/units.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw::cli {
namespace {

// Returns options with the given arguments in place of their fields.
Expected<LocalClusterOptions> override_options(LocalClusterOptions options,
                                               FieldReader& arguments) {
  const auto override_field = [&](auto& field, std::string_view name, auto parser) {
    if (const auto value = arguments.read_optional(name, parser)) field = *value;
  };
  using CountParser = IntegerParser<std::uint32_t>;
  override_field(options.node_count, "nodes", CountParser{1, 1000});
  override_field(options.controller_count, "controllers", CountParser{1, 9});
  override_field(options.frontend_count, "frontends", CountParser{1, 32});
  override_field(options.workers_per_node, "workers", CountParser{1, 64});
  override_field(options.nodes_per_failure_domain, "nodes_per_failure_domain",
                 CountParser{1, 1000});
  override_field(options.node_bits_per_second, "node_rate", parse_bit_rate);
  override_field(options.node_packets_per_second, "node_packet_rate", parse_packet_rate);
  override_field(options.node_cpu_limit, "node_cpu_limit", parse_cpu_limit);
  override_field(options.frontend_bits_per_second, "frontend_rate", parse_bit_rate);
  override_field(options.frontend_packets_per_second, "frontend_packet_rate", parse_packet_rate);
  override_field(options.failure_timeout, "failure_timeout", parse_failure_timeout);
  override_field(options.batch_interval, "batch_interval", parse_batch_interval);
  override_field(options.node_batch_interval, "node_batch_interval", parse_batch_interval);
  override_field(options.ledger_interval, "ledger_interval", parse_batch_interval);
  override_field(options.uses_ledger_hedging, "ledger_hedging", parse_boolean);
  override_field(options.uses_vxlan_gro, "vxlan_gro", parse_boolean);
  override_field(options.mtu, "mtu", CountParser{1500, 65535});
  override_field(options.gateway_address, "gateway_address", IpAddress::parse);
  override_field(options.vxlan_address, "vxlan_address", IpAddress::parse);
  read_scaling_options(arguments, options);
  override_field(options.edge, "edge", EnumParser<LocalEdge>{local_edge_names});
  override_field(options.accepts_raw_esp, "raw_esp", parse_boolean);
  if (options.edge != LocalEdge::sockets && !(options.gateway_address && options.vxlan_address)) {
    arguments.reject_field("edge", "needs --gateway-address and --vxlan-address");
  }
  RETURN_IF_ERROR(arguments.get_status());
  return options;
}

Expected<Output> describe_cluster(const LocalCluster& cluster) {
  ASSIGN_OR_RETURN(const ApiClientConfig api, cluster.get_api_config());
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, cluster.list_processes());
  Json status{{"state_directory", cluster.get_state_directory().string()},
              {"api_endpoints", api.endpoints},
              {"dashboard_url", api.endpoints.front()},
              {"token_file", (cluster.get_state_directory() / "credentials/api-token").string()},
              {"exited_processes", Json::array()}};
  Json running_processes = Json::array();
  for (const LocalProcess& process : processes) {
    if (!process.pid) {
      status["exited_processes"].push_back(process.name);
      continue;
    }
    running_processes.push_back({{"name", process.name},
                                 {"role", get_process_role_name(process.role)},
                                 {"pid", *process.pid},
                                 {"failure_domain", process.failure_domain},
                                 {"metrics_endpoint", process.metrics_endpoint.to_string()},
                                 {"log_file", process.log_path.string()}});
  }
  std::string text = format_table(running_processes, {"name", "role", "pid", "metrics_endpoint"}) +
                     "\n" + format_fields(status, {"state_directory"});
  status["processes"] = std::move(running_processes);
  return Output{std::move(status), std::move(text)};
}

Expected<Output> start_cluster(FieldReader& arguments) {
  const TimePoint start_time = Clock::now();
  ASSIGN_OR_RETURN(const std::filesystem::path directory, read_state_directory(arguments));
  const auto stored_options = LocalCluster::open(directory).and_then(&LocalCluster::get_options);
  ASSIGN_OR_RETURN(const LocalClusterOptions options,
                   override_options(stored_options.value_or(LocalClusterOptions{}), arguments));
  fmt::print(stderr, "Starting the cluster in {} (nodes: {}, controllers: {}, front ends: {})\n",
             directory.string(), options.node_count, options.controller_count,
             options.frontend_count);
  ASSIGN_OR_RETURN(
      const LocalCluster cluster,
      LocalCluster::start(directory, std::filesystem::read_symlink("/proc/self/exe"), options));
  fmt::print(stderr, "Ready in {:.1f} s\n", to_seconds(Clock::now() - start_time));
  return describe_cluster(cluster);
}

Expected<Output> get_cluster_status(FieldReader& arguments) {
  return read_state_directory(arguments).and_then(LocalCluster::open).and_then(describe_cluster);
}

Expected<Output> show_cluster(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json cluster, client->get_resource("/v1/cluster"));
  return Output{cluster, format_fields(cluster, {"is_ready", "unready_reasons"})};
}

Expected<Output> stop_cluster(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const std::filesystem::path directory, read_state_directory(arguments));
  const Json status{{"state_directory", directory.string()}, {"processes", Json::array()}};
  const Expected<LocalCluster> cluster = LocalCluster::open(directory);
  if (!cluster && cluster.error().code == ErrorCode::not_found) {
    return Output{status, fmt::format("{} has no local cluster.\n", directory.string())};
  }
  RETURN_IF_ERROR(cluster.and_then(&LocalCluster::stop));
  return Output{status,
                fmt::format("Stopped. The configuration stays in {}.\n", directory.string())};
}

Command make_node_command(std::string name, std::string description,
                          Expected<void> (LocalCluster::*operation)(std::string_view) const) {
  const auto handler = [operation](FieldReader& arguments) -> Expected<Output> {
    ASSIGN_OR_RETURN(const LocalCluster cluster,
                     read_state_directory(arguments).and_then(LocalCluster::open));
    RETURN_IF_ERROR((cluster.*operation)(arguments.read_required("node", parse_string)));
    return Output{};
  };
  return {std::move(name),
          std::move(description),
          {{"NODE", "", "Name of a data node", Arity::required}},
          handler,
          "node-5"};
}

Expected<Output> generate_deployment(FieldReader& arguments) {
  const std::string inventory_path = arguments.read_required("inventory", parse_string);
  const std::string directory = arguments.read_required("output_dir", parse_string);
  if (directory.empty()) arguments.reject_field("output_dir", "is empty");
  RETURN_IF_ERROR(arguments.get_status());
  ASSIGN_OR_RETURN(FieldReader file, FieldReader::load_yaml_file(inventory_path));
  ASSIGN_OR_RETURN(const Inventory inventory, read_inventory(file));
  ASSIGN_OR_RETURN(const auto api_endpoints, write_deployment_files(inventory, directory));
  const Json result{{"output_directory", directory},
                    {"machine_count", inventory.machines.size()},
                    {"api_endpoints", api_endpoints}};
  return Output{result,
                format_fields(result, {"output_directory", "machine_count", "api_endpoints"})};
}

}  // namespace

CommandGroup make_cluster_commands() {
  const Command up{
      "up",
      "Start a cluster on this machine. An omitted option keeps the value of the last start.",
      {{"--nodes", "COUNT", "Data nodes (default: 4)"},
       {"--max-nodes", "COUNT", "Let the pool grow to this size (default: 0, a fixed pool)"},
       {"--min-nodes", "COUNT", "Let it shrink to this size (default: --nodes)"},
       {"--target-utilization", "SHARE", "Load of each worker to aim for (default: 85%)"},
       {"--scale-in-delay", "DURATION", "Time for which spare nodes are kept (default: 10min)"},
       {"--node-start-delay", "DURATION", "Emulated boot time of an added node (default: 0)"},
       {"--overcommit", "RATIO", "Commitments per unit of running capacity (default: 1)"},
       {"--placement", "BASIS", "load (default), or commitments: no rebalancing"},
       {"--controllers", "COUNT", "Controllers (default: 3)"},
       {"--frontends", "COUNT", "Front ends (default: 2)"},
       {"--gateway-address", "ADDRESS", "Address for UDP 500 and 4500 (default: loopback)"},
       {"--vxlan-address", "ADDRESS", "Address for UDP 4789 (default: loopback)"},
       {"--edge", "NAME", "Edge back end: sockets (default), or as root xdp or xdp-generic"},
       {"--raw-esp", "on|off", "Accept ESP without UDP encapsulation, as root (default: off)"},
       {"--workers", "COUNT", "Packet threads of each node (default: 1)"},
       {"--nodes-per-failure-domain", "COUNT", "Nodes that count as one machine (default: 1)"},
       {"--node-rate", "RATE", "Bit rate that each node can commit"},
       {"--node-packet-rate", "RATE", "Packet rate that each node can commit"},
       {"--node-cpu-limit", "SHARE", "Share of a core that each worker may use"},
       {"--frontend-rate", "RATE", "Bit rate that each front end can commit"},
       {"--frontend-packet-rate", "RATE", "Packet rate that each front end can commit"},
       {"--failure-timeout", "DURATION", "Silence after which a process counts as failed"},
       {"--batch-interval", "DURATION", "Time between batches under load (default: 200us)"},
       {"--node-batch-interval", "DURATION", "Overrides --batch-interval on nodes"},
       {"--ledger-interval", "DURATION", "Time between ledger rounds under load (default: 500us)"},
       {"--ledger-hedging", "on|off", "Send rounds to a quorum of witnesses only (default: off)"},
       {"--vxlan-gro", "on|off", "Receive runs of VXLAN datagrams as one (default: off)"},
       {"--mtu", "BYTES", "MTU between front ends and nodes (default: 9000)"}},
      start_cluster,
      "--nodes 6 --gateway-address 192.0.2.1 --vxlan-address 198.51.100.1"};
  return {"cluster",
          "Run a local cluster, prepare a deployment, or check any cluster",
          {up,
           {"generate",
            "Write credentials and role files for a list of machines",
            {{"--inventory", "FILE", "YAML list of the machines", Arity::required},
             {"--output-dir", "DIRECTORY", "Credentials that it already has are kept",
              Arity::required}},
            generate_deployment,
            "--inventory inventory.yaml --output-dir deployment"},
           {"status", "List the processes of the local cluster", {}, get_cluster_status},
           {"show", "Show readiness and members as the API reports them", {}, show_cluster},
           make_node_command("start-node", "Start a node's process, as the autoscaler does",
                             &LocalCluster::start_node),
           make_node_command("stop-node", "Stop a node's process without draining it",
                             &LocalCluster::stop_node),
           {"down", "Stop the local cluster and keep its configuration", {}, stop_cluster}}};
}

}  // namespace ipsecgw::cli
