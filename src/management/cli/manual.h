// Text that is generated from the definition of the commands.
#pragma once

#include "management/cli/command.h"

namespace ipsecgw::cli {

struct CommandTree {
  std::string description;
  std::vector<Parameter> global_parameters;
  std::vector<CommandGroup> groups;
};

// Returns a complete command line.
[[nodiscard]] std::string format_example(const CommandGroup& group, const Command& command);

// Returns ipsecgw(1) in roff.
[[nodiscard]] std::string format_manual_page(const CommandTree& tree);

[[nodiscard]] std::string format_bash_completion(const CommandTree& tree);
[[nodiscard]] std::string format_zsh_completion(const CommandTree& tree);

}  // namespace ipsecgw::cli
