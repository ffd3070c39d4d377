// Abstract Unix sockets, by which the front ends of one machine coordinate. Their names have the
// scope of the network namespace, like ports and interfaces, and disappear with their process.
#pragma once

#include <optional>
#include <string_view>

#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// Returns nullopt while another socket has name, so the result also serves as a lock.
[[nodiscard]] std::optional<FileDescriptor> bind_abstract_socket(std::string_view name);

// Returns nullopt if no socket listens on name. Never blocks.
[[nodiscard]] std::optional<FileDescriptor> connect_abstract_socket(std::string_view name);

}  // namespace ipsecgw
