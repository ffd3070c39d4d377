// The role file and command line of each process of a local cluster.
#pragma once

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

// In these functions, directory is the absolute path of the state directory.

[[nodiscard]] std::filesystem::path get_log_path(const std::filesystem::path& directory,
                                                 const ProcessRecord& process);

// Writes the role file of process, starts it, and sets process.identity. Its machine must be
// prepared.
[[nodiscard]] Expected<void> launch_process(const std::filesystem::path& directory,
                                            const Manifest& manifest, ProcessRecord& process);

}  // namespace ipsecgw
