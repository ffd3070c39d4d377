// The configuration file and command line of each process of a local cluster.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

// In these functions, directory is the absolute path of the state directory.

[[nodiscard]] std::filesystem::path get_credentials_directory(
    const std::filesystem::path& directory);

[[nodiscard]] std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                                    const std::string& process_name);

[[nodiscard]] std::filesystem::path get_log_path(const std::filesystem::path& directory,
                                                 const ProcessRecord& process);

// Returns the content of the configuration file of process.
[[nodiscard]] nlohmann::ordered_json make_role_config(const std::filesystem::path& directory,
                                                      const Manifest& manifest,
                                                      const ProcessRecord& process);
void set_edge_endpoints(const EdgeEndpoints& edge, nlohmann::ordered_json& frontend_config);

// Writes the configuration of process, starts it, and sets process.identity.
[[nodiscard]] Expected<void> launch_process(const std::filesystem::path& directory,
                                            const Manifest& manifest, ProcessRecord& process);

}  // namespace ipsecgw
