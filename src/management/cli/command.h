// The commands of `ipsecgw` as data. command_line.h parses arguments against them.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "shared/common/field_reader.h"

namespace ipsecgw::cli {

using Json = nlohmann::json;

// What a command prints on standard output, in each format of --output.
struct Output {
  Json json = Json::object();
  std::string text;
};

enum class OutputFormat { text, json };

[[nodiscard]] OutputFormat read_output_format(FieldReader& arguments);

// A list may be repeated, or have several values separated by commas. A flag has no value.
enum class Arity { optional, required, optional_list, required_list, flag };

struct Parameter {
  std::string name;  // "--peer-id", or "NODE" for a positional argument.
  std::string value_name;
  std::string description;
  Arity arity = Arity::optional;
  std::string environment_variable;
  std::string short_name;

  // Returns "peer_id" or "node".
  [[nodiscard]] std::string get_field_name() const;
  [[nodiscard]] std::string get_names() const {
    return short_name.empty() ? name : short_name + "," + name;
  }
  [[nodiscard]] bool is_required() const {
    return arity == Arity::required || arity == Arity::required_list;
  }
  [[nodiscard]] bool is_list() const {
    return arity == Arity::optional_list || arity == Arity::required_list;
  }
};

// A handler reads each argument, global ones too, as the field "peer_id" or "node".
using Handler = std::function<Expected<Output>(FieldReader& arguments)>;

struct Command {
  std::string name;
  std::string description;
  std::vector<Parameter> parameters;
  Handler handler;
  std::string example;  // Arguments after the command's name.
};

struct CommandGroup {
  std::string name;
  std::string description;
  std::vector<Command> commands;

  // Returns the words that select command, such as "tunnel create".
  [[nodiscard]] std::string get_path(const Command& command) const {
    return command.name.empty() ? name : name + " " + command.name;
  }
};

// Returns a group with the command's name, whose only command has no name.
[[nodiscard]] CommandGroup make_top_level_command(Command command);

[[nodiscard]] CommandGroup make_cluster_commands();
[[nodiscard]] CommandGroup make_serve_commands();
[[nodiscard]] std::vector<CommandGroup> make_resource_commands();
[[nodiscard]] CommandGroup make_apply_command();
[[nodiscard]] CommandGroup make_export_command();
[[nodiscard]] CommandGroup make_audit_commands();
[[nodiscard]] CommandGroup make_usage_command();
[[nodiscard]] CommandGroup make_log_command();
[[nodiscard]] CommandGroup make_node_commands();
[[nodiscard]] CommandGroup make_frontend_commands();
[[nodiscard]] CommandGroup make_store_commands();
[[nodiscard]] CommandGroup make_credentials_commands();

}  // namespace ipsecgw::cli
