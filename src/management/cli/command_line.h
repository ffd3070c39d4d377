#pragma once

#include "management/cli/command.h"

namespace ipsecgw::cli {

// Runs the command that argv names and prints its output or error. Returns the exit status: 0 on
// success, 1 if the command failed, and 2 if argv is not a command. It adds the commands
// that describe the others.
[[nodiscard]] int run_command_line(std::vector<CommandGroup> groups,
                                   std::vector<Parameter> global_parameters, int argc,
                                   const char* const* argv);

}  // namespace ipsecgw::cli
