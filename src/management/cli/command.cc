#include "management/cli/command.h"

#include <absl/strings/ascii.h>

namespace ipsecgw::cli {

OutputFormat read_output_format(FieldReader& arguments) {
  return arguments.read_optional("output", EnumParser<OutputFormat>{{"text", "json"}})
      .value_or(OutputFormat::text);
}

std::string Parameter::get_field_name() const {
  std::string field_name = name.substr(name.find_first_not_of('-'));
  std::replace(field_name.begin(), field_name.end(), '-', '_');
  return absl::AsciiStrToLower(field_name);
}

CommandGroup make_top_level_command(Command command) {
  CommandGroup group{std::exchange(command.name, ""), command.description};
  group.commands.push_back(std::move(command));
  return group;
}

}  // namespace ipsecgw::cli
