// Running code and `ip` commands in network namespaces. Everything here requires root.
#pragma once

#include <filesystem>
#include <functional>

#include "shared/common/error.h"

namespace ipsecgw {

using NamespaceTask = std::function<Expected<void>()>;

// Each runs task on the calling thread. Its sockets and child processes stay in the namespace.
[[nodiscard]] Expected<void> run_in_network_namespace(const std::filesystem::path& path,
                                                      const NamespaceTask& task);
[[nodiscard]] Expected<void> run_in_new_network_namespace(const NamespaceTask& task);

// Runs `ip -batch` on the lines of commands, up to the first that fails.
[[nodiscard]] Expected<void> run_ip_commands(const std::string& commands);

// name is a path below /proc/sys/net.
[[nodiscard]] Expected<void> set_network_sysctl(const std::string& name, int value);

}  // namespace ipsecgw
