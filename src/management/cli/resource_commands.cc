// The commands of every ResourceType.
#include <fmt/format.h>

#include "control_plane/api/resource_type.h"
#include "management/cli/connection.h"
#include "management/cli/field_options.h"
#include "management/cli/text_output.h"

namespace ipsecgw::cli {
namespace {

// The server validates both parts.
struct TypedName {
  std::optional<std::string> tenant;
  std::string name;
};

Expected<TypedName> parse_typed_name(const ResourceType& type, std::string_view text) {
  ASSIGN_OR_RETURN(const std::string name, parse_utf8(trim_whitespace(text)));
  if (name.empty()) return make_error(ErrorCode::invalid_argument, "must not be empty");
  if (type.scope != ResourceScope::within_tenant) return TypedName{.name = name};
  const std::size_t slash_index = name.find('/');
  if (slash_index == 0 || slash_index >= name.size() - 1) {
    return make_error(ErrorCode::invalid_argument, "expected TENANT/NAME, got {}",
                      quote_text(text));
  }
  return TypedName{name.substr(0, slash_index), name.substr(slash_index + 1)};
}

TypedName read_name(const ResourceType& type, FieldReader& arguments) {
  return arguments.read_required(
      "name", [&](std::string_view text) { return parse_typed_name(type, text); });
}

std::string get_collection_path(const ResourceType& type,
                                const std::optional<std::string>& tenant) {
  return fmt::format("/v1{}/{}", tenant ? "/tenants/" + encode_url_component(*tenant) : "",
                     type.get_collection_name());
}

std::string read_path(const ResourceType& type, FieldReader& arguments) {
  const TypedName resource = read_name(type, arguments);
  return get_collection_path(type, resource.tenant) + "/" + encode_url_component(resource.name);
}

std::vector<std::string> get_columns(const ResourceType& type) {
  std::vector<std::string> columns;
  for (const FieldSpec& spec : type.get_name_specs()) columns.push_back(spec.name);
  columns.insert(columns.end(), type.columns.begin(), type.columns.end());
  return columns;
}

Output make_item_output(const ResourceType& type, const Json& item) {
  if (item.is_null()) {
    return {Json::object(), fmt::format("The change was applied, and the {} has since changed or "
                                        "been deleted.\n",
                                        type.noun)};
  }
  return {item, format_fields(item, get_columns(type))};
}

// The text has only the resource's name and fields.
Output make_short_output(const ResourceType& type, const Json& item,
                         const std::vector<std::string>& fields) {
  if (item.is_null() || fields.empty()) return make_item_output(type, item);
  std::vector<std::string> names;
  for (const FieldSpec& spec : type.get_name_specs()) names.push_back(spec.name);
  names.insert(names.end(), fields.begin(), fields.end());
  Json selection;
  for (const std::string& name : names) selection[name] = item.value(name, Json());
  return {item, format_fields(selection, names)};
}

Expected<Output> create_resource(const ResourceType& type, FieldReader& arguments) {
  const TypedName resource = read_name(type, arguments);
  Json body = read_field_arguments(arguments, type.get_setting_specs());
  body["name"] = resource.name;
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json item,
                   client->post_resource(get_collection_path(type, resource.tenant), body));
  return make_short_output(type, item, type.creation_fields);
}

Expected<Output> list_resources(const ResourceType& type, FieldReader& arguments) {
  const std::string path = get_collection_path(type, arguments.read_optional("tenant", parse_utf8));
  std::string query = read_query_arguments(arguments, type.get_filter_specs());
  const bool is_json = read_output_format(arguments) == OutputFormat::json;
  const std::vector<std::string> columns = get_columns(type);
  if (!is_json) {
    query += fmt::format("{}fields={}", query.empty() ? '?' : '&', fmt::join(columns, ","));
  }
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ASSIGN_OR_RETURN(Json items, client->list_resources(path + query));
  Output output{.text = is_json ? "" : format_table(items, columns)};
  output.json[type.get_collection_name()] = std::move(items);
  return output;
}

Expected<Output> show_resource(const ResourceType& type, FieldReader& arguments) {
  const std::string path = read_path(type, arguments);
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ASSIGN_OR_RETURN(const Json item, client->get_resource(path));
  return make_item_output(type, item);
}

Expected<Output> update_resource(const ResourceType& type, FieldReader& arguments) {
  const std::string path = read_path(type, arguments);
  const Json body = read_field_arguments(arguments, type.get_mutable_setting_specs());
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  if (body.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "no option names a change; see `ipsecgw {} update --help`", type.noun);
  }
  ASSIGN_OR_RETURN(const Json item, client->patch_resource(path, body));
  return make_item_output(type, item);
}

Expected<Output> delete_resource(const ResourceType& type, FieldReader& arguments) {
  const std::string path = read_path(type, arguments);
  const std::string name = arguments.read_required("name", parse_string);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  RETURN_IF_ERROR(client->delete_resource(path));
  return Output{Json{{"deleted", name}},
                fmt::format("Deleted {} {}.\n", type.noun, trim_whitespace(name))};
}

Expected<Output> run_action(const ResourceType& type, const ResourceAction& action,
                            FieldReader& arguments) {
  std::string path = read_path(type, arguments) + "/" + action.name;
  const bool is_read = action.method == "GET";
  if (is_read) path += read_query_arguments(arguments, action.parameters);
  const Json body = is_read ? Json() : read_field_arguments(arguments, action.parameters);
  const bool prints_file = std::ranges::count(action.result, "content", &FieldSpec::name) != 0;
  ASSIGN_OR_RETURN(const auto client,
                   prints_file ? create_api_client(arguments) : create_status_client(arguments));
  ASSIGN_OR_RETURN(const Json result,
                   is_read ? client->get_resource(path) : client->post_resource(path, body));
  if (result.contains("content")) return Output{result, result.at("content")};
  if (result.contains("checks")) return Output{result, format_diagnosis(result)};
  if (result.contains("events")) return Output{result, format_events(result, type.noun)};
  if (result.contains("learned")) return Output{result, format_tunnel_routes(result)};
  if (result.contains("has_more_routes")) return Output{result, format_network_routes(result)};
  if (action.name == "move") return make_short_output(type, result, {"state", "node"});
  if (action.name == "reset" && !result.is_null()) {
    return Output{result, "The gateway is ending the tunnel's SAs.\n"};
  }
  return make_item_output(type, result);
}

CommandGroup make_command_group(const ResourceType& type) {
  const bool has_tenant = type.scope == ResourceScope::within_tenant;
  const Parameter name{"NAME", "", "The " + type.noun + (has_tenant ? ", as TENANT/NAME" : ""),
                       Arity::required};
  CommandGroup group{type.noun, "Manage " + type.summary};
  const auto add_command = [&](const char* verb, const std::string& description, auto handler,
                               const FieldSpecs& specs, const std::string& options) {
    group.commands.push_back({verb, description + type.summary,
                              make_field_parameters({name}, specs),
                              std::bind_front(handler, std::cref(type)),
                              type.example_name + (options.empty() ? "" : " ") + options});
  };
  if (type.begin_creation) {
    add_command("create", "Create ", create_resource, type.get_setting_specs(),
                type.creation_example);
  }
  std::vector<Parameter> scope;
  if (has_tenant) scope.push_back({"TENANT", "", "Default: every tenant"});
  group.commands.push_back({"list", "List " + type.get_collection_name(),
                            make_field_parameters(scope, type.get_filter_specs()),
                            std::bind_front(list_resources, std::cref(type)),
                            has_tenant ? "acme" : ""});
  add_command("show", "Show ", show_resource, {}, "");
  if (type.begin_update) {
    add_command("update", "Change the given settings of ", update_resource,
                type.get_mutable_setting_specs(), type.update_example);
  }
  for (const ResourceAction& action : type.actions) {
    group.commands.push_back(
        {action.name, action.summary, make_field_parameters({name}, action.parameters),
         std::bind_front(run_action, std::cref(type), std::cref(action)), action.example});
  }
  if (type.request_deletion) add_command("delete", "Delete ", delete_resource, {}, "");
  return group;
}

Expected<Output> list_audit_entries(const FieldSpecs& filters, FieldReader& arguments) {
  constexpr std::size_t default_count = 50;
  const std::size_t count =
      arguments.read_optional("limit", IntegerParser<std::uint32_t>{1}).value_or(default_count);
  const std::string query = read_query_arguments(arguments, filters);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  ASSIGN_OR_RETURN(const Json entries, client->list_first_resources("/v1/audit" + query, count));
  return Output{{{"entries", entries}},
                format_table(entries, {"time", "role", "token", "operation", "resource", "outcome",
                                       "details"})};
}

}  // namespace

std::vector<CommandGroup> make_resource_commands() {
  std::vector<CommandGroup> groups;
  for (const ResourceType& type : get_resource_types()) groups.push_back(make_command_group(type));
  return groups;
}

CommandGroup make_audit_commands() {
  FieldSpecs filters = make_audit_operation().query;
  std::erase_if(filters, [](const FieldSpec& spec) {
    return spec.name == "limit" || spec.name == "page_token";
  });
  const Parameter limit{"--limit", "COUNT", "Largest number of entries (default: 50)"};
  return {"audit",
          "Read the audit log",
          {{"list", "List changes, refusals and reads of secrets, newest first",
            make_field_parameters({limit}, filters), std::bind_front(list_audit_entries, filters),
            "--resource acme/office"}}};
}

}  // namespace ipsecgw::cli
