// `ipsecgw-load fault`, which gives other test programs the link faults of scenarios.
#pragma once

#include <CLI/CLI.hpp>

#include "shared/common/error.h"

namespace ipsecgw::load {

// Adds the command to app, and returns it.
CLI::App& define_fault_command(CLI::App& app);

// command is the result of define_fault_command(), and has been parsed.
[[nodiscard]] Expected<void> run_fault_command(const CLI::App& command);

}  // namespace ipsecgw::load
