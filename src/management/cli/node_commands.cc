// The commands for data nodes.
#include <thread>

#include "management/cli/connection.h"
#include "management/cli/field_options.h"
#include "management/cli/progress_reporter.h"
#include "management/cli/text_output.h"
#include "shared/common/units.h"

namespace ipsecgw::cli {
namespace {

constexpr Duration default_drain_timeout = 5min;
constexpr Duration poll_interval = 100ms;

const std::vector<std::string> node_columns{
    "name", "state", "failure_domain", "tunnel_count", "committed", "capacity", "version"};

Output make_list_output(const Json& nodes) {
  return {{{"nodes", nodes}}, format_table(nodes, node_columns)};
}

Expected<Output> list_nodes(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  return client->list_resources("/v1/nodes").map(make_list_output);
}

Expected<Output> show_node(FieldReader& arguments) {
  const std::string name = arguments.read_required("name", parse_utf8);
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ASSIGN_OR_RETURN(const Json node,
                   client->get_resource("/v1/nodes/" + encode_url_component(name)));
  return Output{node, format_fields(node, node_columns)};
}

// Returns the changed nodes.
Expected<Json> post_node_action(ApiClient& client, std::string_view action, const Json& names) {
  ASSIGN_OR_RETURN(const Json response,
                   client.post_resource(fmt::format("/v1/nodes/{}", action), {{"nodes", names}}));
  if (response.is_null()) {
    return make_error(ErrorCode::failed_precondition,
                      "the {} was stored, but one of the nodes has since left the cluster", action);
  }
  return response.at("items");
}

// Returns the current state of nodes. One that has left the cluster is omitted.
Expected<Json> refresh_nodes(ApiClient& client, const Json& nodes) {
  std::set<std::string> names;
  for (const Json& node : nodes) names.insert(node.at("name").get<std::string>());
  ASSIGN_OR_RETURN(Json current_nodes, client.list_resources("/v1/nodes"));
  std::erase_if(current_nodes.get_ref<Json::array_t&>(),
                [&](const Json& node) { return !names.contains(node.at("name")); });
  return current_nodes;
}

// Prints each change of progress, and returns the final state of initial_nodes.
Expected<Json> wait_until_drained(ApiClient& client, const Json& initial_nodes, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  ProgressReporter reporter;
  while (true) {
    Expected<Json> current_nodes = refresh_nodes(client, initial_nodes);
    // The drain outlasts an outage of the store or the controllers.
    if (!current_nodes && current_nodes.error().code == ErrorCode::unavailable &&
        Clock::now() < deadline) {
      reporter.report_progress(current_nodes.error().message);
      std::this_thread::sleep_for(poll_interval);
      continue;
    }
    ASSIGN_OR_RETURN(Json nodes, std::move(current_nodes));
    std::size_t drained_count = 0;
    std::size_t tunnel_count = 0;
    for (const Json& node : nodes) {
      if (node.at("is_draining") == false && node.at("is_drained") == false) {
        return make_error(ErrorCode::failed_precondition, "the drain of {} was cancelled",
                          node.at("name").get<std::string>());
      }
      drained_count += node.at("is_drained") == true ? 1 : 0;
      tunnel_count += node.at("tunnel_count").get<std::size_t>();
    }
    if (drained_count == nodes.size()) return nodes;
    const std::string progress = fmt::format("{} of {} nodes drained, {} tunnels left",
                                             drained_count, nodes.size(), tunnel_count);
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable, "{} after {}; the drain continues", progress,
                        format_duration(timeout));
    }
    reporter.report_progress(progress);
    std::this_thread::sleep_for(poll_interval);
  }
}

Expected<Output> drain_nodes(FieldReader& arguments) {
  const Json names = arguments.read_list("node", parse_utf8);
  const Duration timeout =
      arguments.read_optional("timeout", parse_duration).value_or(default_drain_timeout);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json nodes, post_node_action(*client, "drain", names));
  ASSIGN_OR_RETURN(const Json drained_nodes, wait_until_drained(*client, nodes, timeout));
  return make_list_output(drained_nodes);
}

Expected<Output> undrain_nodes(FieldReader& arguments) {
  const Json names = arguments.read_list("node", parse_utf8);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json nodes, post_node_action(*client, "undrain", names));
  return make_list_output(nodes);
}

}  // namespace

CommandGroup make_node_commands() {
  const Parameter nodes{"NODE", "", "Names of data nodes", Arity::required_list};
  const Command drain{"drain",
                      "Move all work off nodes, and return when they can be stopped",
                      {nodes, {"--timeout", "DURATION", "Time to wait (default: 5min)"}},
                      drain_nodes,
                      "node-3 node-4"};
  const Command undrain{
      "undrain", "Let drained nodes accept work again", {nodes}, undrain_nodes, "node-3 node-4"};
  const Command show{
      "show", "Show a node", {{"NAME", "", "The node", Arity::required}}, show_node, "node-1"};
  return {
      "node", "Manage data nodes", {{"list", "List nodes", {}, list_nodes}, show, drain, undrain}};
}

}  // namespace ipsecgw::cli
