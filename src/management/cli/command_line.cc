#include "management/cli/command_line.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <sstream>

#include "control_plane/api/openapi.h"
#include "management/cli/manual.h"
#include "management/cluster_layout/role_settings.h"
#include "shared/common/printable_text.h"
#include "shared/common/version.h"

namespace ipsecgw::cli {
namespace {

constexpr int usage_exit_status = 2;

void add_parameters(CLI::App& parser, const std::vector<Parameter>& parameters) {
  for (const Parameter& parameter : parameters) {
    if (parameter.arity == Arity::flag) {
      parser.add_flag(parameter.get_names())
          ->description(parameter.description)
          ->disable_flag_override();
      continue;
    }
    CLI::Option* option = parser.add_option(parameter.get_names())
                              ->description(parameter.description)
                              ->type_name(parameter.value_name)
                              ->required(parameter.is_required())
                              ->envname(parameter.environment_variable);
    if (!parameter.is_list()) continue;
    option->take_all();
    // A distinguished name has commas of its own.
    if (parameter.value_name != "IDENTITY") option->delimiter(',');
    if (option->get_positional()) option->expected(1, -1)->allow_extra_args();
  }
}

void add_commands(CLI::App& parser, const CommandGroup& group) {
  CLI::App* group_parser = parser.add_subcommand(group.name, group.description);
  std::string examples;
  for (const Command& command : group.commands) {
    CLI::App* command_parser =
        command.name.empty() ? group_parser
                             : group_parser->add_subcommand(command.name, command.description);
    add_parameters(*command_parser, command.parameters);
    command_parser->footer("Example:\n  " + format_example(group, command));
    examples += "\n  " + format_example(group, command);
  }
  group_parser->footer((group.commands.size() > 1 ? "Examples:" : "Example:") + examples);
}

void collect_arguments(const CLI::App& parser, const std::vector<Parameter>& parameters,
                       Json& arguments) {
  for (const Parameter& parameter : parameters) {
    const std::vector<std::string>& values = parser.get_option(parameter.name)->results();
    if (values.empty()) continue;
    arguments[parameter.get_field_name()] =
        parameter.is_list() ? Json(values) : Json(values.front());
  }
}

// Returns the text of error, with the option that supplied a field such as "routes[0].router_mac".
std::string describe_error(const Command& command, Error error) {
  const std::string last_field = error.field.substr(error.field.rfind('.') + 1);
  for (const Parameter& parameter : command.parameters) {
    const std::string name = parameter.get_field_name();
    // The API's name of a list is the plural of the option's name.
    const bool is_match = parameter.is_list() ? last_field.starts_with(name) : last_field == name;
    if (is_match && parameter.name.starts_with("--")) error.field += " (" + parameter.name + ")";
  }
  return error.to_string();
}

std::string format_json(const Json& value) {
  return value.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

Expected<Output> invoke_handler(const Command& command, FieldReader& arguments) {
  RETURN_IF_ERROR(arguments.get_status());
  try {
    return command.handler(arguments);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::internal, "unexpected API response: {}", error.what());
  }
}

int run_command(const Command& command, FieldReader arguments) {
  const bool is_json = read_output_format(arguments) == OutputFormat::json;
  const Expected<Output> output = invoke_handler(command, arguments);
  if (!output) {
    std::cerr << "error: " << describe_error(command, output.error()) << '\n';
    return EXIT_FAILURE;
  }
  std::cout << (is_json ? format_json(output->json) : output->text) << std::flush;
  if (std::cout) return EXIT_SUCCESS;
  std::cerr << "error: cannot write to standard output\n";
  return EXIT_FAILURE;
}

Output make_text_output(const std::string& text) { return {{{"content", text}}, text}; }

void add_reference_commands(CommandTree& tree) {
  const auto print_completion = [&tree](FieldReader& arguments) -> Expected<Output> {
    ASSIGN_OR_RETURN(const std::size_t index,
                     parse_choice(arguments.read_required("shell", parse_string), {"bash", "zsh"}));
    return make_text_output(index == 0 ? format_bash_completion(tree)
                                       : format_zsh_completion(tree));
  };
  const auto print_manual = [&tree](FieldReader& /*arguments*/) {
    return make_text_output(format_manual_page(tree));
  };
  const auto print_settings = [](FieldReader& /*arguments*/) {
    return make_text_output(format_settings_reference());
  };
  const auto print_openapi = [](FieldReader& /*arguments*/) {
    const Json document = make_openapi_document();
    return Output{document, format_json(document)};
  };
  const Parameter shell{"SHELL", "bash|zsh", "The shell", Arity::required};
  for (const Command& command :
       {Command{"completion",
                "Print a shell completion script",
                {shell},
                print_completion,
                "bash > ~/.local/share/bash-completion/completions/ipsecgw"},
        Command{"manual", "Print the manual page in roff", {}, print_manual, "| man -l -"},
        Command{"settings", "Print the roles' settings in Markdown", {}, print_settings},
        Command{
            "openapi", "Print the API's OpenAPI document", {}, print_openapi, "> openapi.json"}}) {
    tree.groups.push_back(make_top_level_command(command));
  }
}

}  // namespace

int run_command_line(std::vector<CommandGroup> groups, std::vector<Parameter> global_parameters,
                     int argc, const char* const* argv) {
  global_parameters.push_back({"--output", "text|json", "Output format (default: text)"});
  CommandTree tree{"A clustered IPsec gateway for many tenants", global_parameters,
                   std::move(groups)};
  add_reference_commands(tree);
  CLI::App parser(tree.description, "ipsecgw");
  parser.footer("Examples:\n  ipsecgw cluster up\n  ipsecgw tunnel create --help");
  parser.set_version_flag("--version", "ipsecgw " + get_program_version());
  parser.fallthrough()->require_subcommand(0, 1);
  parser.get_formatter()->column_width(36);
  add_parameters(parser, global_parameters);
  for (const CommandGroup& group : tree.groups) add_commands(parser, group);
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;  // It may quote arguments.
    const int status = parser.exit(error, std::cout, message);
    std::cerr << escape_lines(message.str());
    return status == 0 ? EXIT_SUCCESS : usage_exit_status;
  }

  for (const CommandGroup& group : tree.groups) {
    for (const Command& command : group.commands) {
      const CLI::App* command_parser = parser.get_subcommand(group.name);
      if (!command.name.empty()) command_parser = command_parser->get_subcommand(command.name);
      if (!command_parser->parsed()) continue;
      Json arguments = Json::object();
      collect_arguments(parser, global_parameters, arguments);
      collect_arguments(*command_parser, command.parameters, arguments);
      return run_command(command, FieldReader(std::move(arguments)));
    }
  }
  std::cerr << parser.help();
  return usage_exit_status;
}

}  // namespace ipsecgw::cli
