#include <cstdlib>
#include <iostream>

#include "management/cli/command_line.h"
#include "management/cli/connection.h"
#include "management/cli/crash_log.h"
#include "shared/common/process.h"

int main(int argc, char** argv) {
  using namespace ipsecgw::cli;
  // Every role holds keys, and most commands hold a token, a password or the master key.
  install_crash_handlers();
  if (const auto status = ipsecgw::disable_core_dumps(); !status) {
    std::cerr << "error: " << status.error().message << '\n';
    return EXIT_FAILURE;
  }
  std::vector<CommandGroup> groups = make_resource_commands();
  groups.insert(groups.begin(), {make_cluster_commands(), make_serve_commands()});
  groups.insert(groups.end(),
                {make_apply_command(), make_export_command(), make_audit_commands(),
                 make_usage_command(), make_log_command(), make_node_commands(),
                 make_frontend_commands(), make_store_commands(), make_credentials_commands()});
  return run_command_line(std::move(groups), get_connection_parameters(), argc, argv);
}
