// The commands for a local cluster.
#include <absl/strings/str_replace.h>

#include <thread>

#include "management/cli/connection.h"
#include "management/cli/progress_reporter.h"
#include "management/cli/text_output.h"
#include "management/deployment/deployment_files.h"
#include "management/local_cluster/local_cluster.h"
#include "shared/common/text.h"
#include "shared/common/units.h"

namespace ipsecgw::cli {
namespace {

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
    if (const auto& machine = process.machine) {
      running_processes.back().update({{"network_namespace", machine->network_namespace.string()},
                                       {"internal_link", machine->internal_link},
                                       {"edge_link", machine->edge_link}});
    }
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
  LocalClusterOptions options = stored_options.value_or(LocalClusterOptions{});
  read_process_options(arguments, options);
  read_edge_options(arguments, options);
  RETURN_IF_ERROR(arguments.get_status());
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
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ASSIGN_OR_RETURN(const Json cluster, client->get_resource("/v1/cluster"));
  return Output{cluster, format_fields(cluster, {"is_ready", "unready_reasons", "lost_nodes"})};
}

Expected<Output> show_capacity(FieldReader& arguments) {
  std::string path = fmt::format("/v1/capacity?gcm_only={}", arguments.has_field("gcm_only"));
  if (const auto size = arguments.read_optional("packet_size", parse_string))
    path += "&packet_size=" + encode_url_component(*size);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json capacity, client->get_resource(path));
  Json rows = capacity.at("frontend_groups");
  for (Json& row : rows) row["resource"] = "group " + row.at("name").get<std::string>();
  rows.insert(rows.begin(), capacity.at("nodes"))
      ->update({{"resource", "nodes"}, {"free_transit_rate", nullptr}});
  return Output{capacity, format_table(rows, {"resource", "committed_utilization", "free_rate",
                                              "free_transit_rate", "largest_tunnel_rate"})};
}

// Returns an empty string if the cluster is ready and has lost no node.
Expected<std::string> find_unready_reason(ApiClient& client) {
  const Expected<Json> cluster = client.get_resource("/v1/cluster");
  if (!cluster && cluster.error().code == ErrorCode::unavailable) return cluster.error().message;
  RETURN_IF_ERROR(cluster);
  if (cluster->at("is_ready") != true)
    return "not ready: " + format_value("unready_reasons", cluster->at("unready_reasons"));
  const Json& lost_nodes = cluster->at("lost_nodes");
  if (lost_nodes.empty()) return std::string();
  return fmt::format("node '{0}' is lost; start it, or run `cluster forget {0}`",
                     lost_nodes.front().get<std::string>());
}

// A member that has just stopped or hung still counts as ready, so one reading proves nothing.
Expected<Output> wait_for_cluster(FieldReader& arguments) {
  constexpr Duration poll_interval = 100ms;
  const Duration timeout = arguments.read_optional("timeout", parse_duration).value_or(10min);
  const Duration stable_time = arguments.read_optional("stable_for", parse_duration).value_or(3s);
  if (stable_time >= timeout) arguments.reject_field("timeout", "must exceed --stable-for");
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ProgressReporter progress;
  TimePoint ready_time = TimePoint::max();
  std::string last_reason = "no reading was early enough";
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;
       std::this_thread::sleep_for(poll_interval)) {
    const TimePoint request_time = Clock::now();
    ASSIGN_OR_RETURN(const std::string reason, find_unready_reason(*client));
    if (reason.empty()) {
      ready_time = std::min(ready_time, Clock::now());
      if (request_time - ready_time >= stable_time)
        return Output{{{"is_ready", true}}, "The cluster is ready.\n"};
    } else {
      ready_time = TimePoint::max();
      last_reason = reason;
      progress.report_progress("Waiting: " + reason);
    }
  }
  return make_error(ErrorCode::unavailable, "the cluster was not ready for {} within {}: {}",
                    format_duration(stable_time), format_duration(timeout), last_reason);
}

Expected<bool> is_listed_member(ApiClient& client, const std::string& name) {
  for (const char* path : {"/v1/frontends", "/v1/nodes"}) {
    ASSIGN_OR_RETURN(const Json members, client.get_resource(path));
    for (const Json& member : members.at("items")) {
      if (member.at("name") == name) return true;
    }
  }
  return false;
}

Expected<Output> confirm_frontends(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json result,
                   client->post_resource("/v1/cluster/confirm-frontends", Json::object()));
  return Output{result};
}

// A member that has just stopped is lost only after its eviction.
Expected<Output> forget_member(FieldReader& arguments) {
  constexpr Duration eviction_timeout = 4min;  // Exceeds three times the longest failure_timeout.
  constexpr Duration poll_interval = 250ms;
  const std::string name = arguments.read_required("name", parse_string);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ProgressReporter progress;
  for (const TimePoint deadline = Clock::now() + eviction_timeout; Clock::now() < deadline;
       std::this_thread::sleep_for(poll_interval)) {
    ASSIGN_OR_RETURN(const Json result,
                     client->post_resource("/v1/cluster/forget", {{"name", name}}));
    if (result.at("was_lost") == true) return Output{result};
    ASSIGN_OR_RETURN(const bool is_member, is_listed_member(*client, name));
    if (!is_member) {
      return make_field_error(ErrorCode::not_found, "name", "no lost node or front end is named {}",
                              quote_text(name));
    }
    progress.report_progress(
        fmt::format("Waiting until {} has stopped and is evicted", quote_text(name)));
  }
  return make_field_error(ErrorCode::failed_precondition, "name", "{} still runs; stop it first",
                          quote_text(name));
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
  ASSIGN_OR_RETURN(const Inventory inventory, load_inventory(inventory_path));
  ASSIGN_OR_RETURN(const auto api_endpoints,
                   write_deployment_files(inventory, directory, arguments.has_field("overwrite")));
  const Json result{{"output_directory", directory},
                    {"machine_count", inventory.size()},
                    {"api_endpoints", api_endpoints}};
  return Output{result,
                format_fields(result, {"output_directory", "machine_count", "api_endpoints"})};
}

std::vector<Parameter> make_start_parameters() {
  std::vector<Parameter> parameters{
      {"--nodes", "COUNT", "Data nodes, and with --max-nodes also --min-nodes (default: 4)"},
      {"--controllers", "COUNT", "Controllers (default: 3)"},
      {"--frontends", "COUNT", "Front ends (default: 2)"},
      {"--nodes-per-failure-domain", "COUNT", "Nodes that count as one machine (default: 1)"},
      {"--zones", "COUNT", "Zones over which every role is spread (default: none)"},
      {"--node-start-delay", "DURATION", "Emulated boot time of an added node (default: 0)"},
      {"--gateway-address", "ADDRESS", "Address for UDP 500 and 4500 (default: loopback)"},
      {"--vxlan-address", "ADDRESS", "Address for UDP 4789 (default: loopback)"},
      {"--frontend-placement", "separate|nodes",
       "With nodes, front ends on the direct path share the nodes' machines (default: separate)"}};
  const SettingValues defaults = LocalClusterOptions().settings;
  for (const RoleSetting& setting : get_role_settings()) {
    const std::optional<std::string> default_text = defaults.get_text(setting.name);
    parameters.push_back({"--" + absl::StrReplaceAll(setting.name, {{"_", "-"}}),
                          setting.placeholder,
                          fmt::format("Each {}: {}{}", setting.format_roles(), setting.description,
                                      default_text ? " (default: " + *default_text + ")" : "")});
  }
  return parameters;
}

}  // namespace

CommandGroup make_cluster_commands() {
  const Command up{
      "up", "Start a cluster on this machine. An omitted option keeps the value of the last start.",
      make_start_parameters(), start_cluster,
      "--nodes 6 --gateway-address 192.0.2.1 --vxlan-address 198.51.100.1"};
  return {
      "cluster",
      "Run a local cluster, prepare a deployment, or check any cluster",
      {up,
       {"generate",
        "Write credentials and role files for a list of machines",
        {{"--inventory", "FILE", "YAML list of the machines", Arity::required},
         {"--output-dir", "DIRECTORY", "Credentials that it already has are kept", Arity::required},
         {"--overwrite", "", "Discard manual edits of its role files", Arity::flag}},
        generate_deployment,
        "--inventory inventory.yaml --output-dir deployment"},
       {"status", "List the processes of the local cluster", {}, get_cluster_status},
       {"show", "Show readiness and members as the API reports them", {}, show_cluster},
       {"wait",
        "Wait until the cluster is ready, as between the restarts of an upgrade",
        {{"--timeout", "DURATION", "Fail after this time (default: 10m)"},
         {"--stable-for", "DURATION", "Time for which it must stay ready (default: 3s)"}},
        wait_for_cluster,
        "--timeout 2m"},
       {"capacity",
        "Show how much more admission accepts",
        {{"--packet-size", "BYTES", "Mean size, in place of the default packet rate"},
         {"--gcm-only", "", "For tunnels that allow only AES-GCM", Arity::flag}},
        show_capacity,
        "--packet-size 1400 --gcm-only"},
       {"forget",
        "Stop expecting a lost node or front end to return",
        {{"NAME", "", "Name of the process", Arity::required}},
        forget_member,
        "frontend-2"},
       {"confirm-frontends",
        "State that no front end runs but the live and the lost ones",
        {},
        confirm_frontends},
       make_node_command("start-node", "Start a node's process, as the autoscaler does",
                         &LocalCluster::start_node),
       make_node_command("stop-node", "Stop a node's process without draining it",
                         &LocalCluster::stop_node),
       {"down", "Stop the local cluster and keep its configuration", {}, stop_cluster}}};
}

}  // namespace ipsecgw::cli
