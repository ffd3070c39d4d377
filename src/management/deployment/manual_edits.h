// Keeps `cluster generate` from discarding what an operator has changed in a generated role file.
#pragma once

#include <filesystem>
#include <string>

#include "management/cluster_layout/process_role.h"

namespace ipsecgw {

// Returns text after a comment with its checksum.
[[nodiscard]] std::string prepend_checksum(const std::string& text);

// Fails if the file at path has no valid checksum.
[[nodiscard]] Expected<void> check_removable(const std::filesystem::path& path);

// Fails if the file at path has no valid checksum, and new_text would change or add a value.
[[nodiscard]] Expected<void> check_manual_edits(ProcessRole role, const std::filesystem::path& path,
                                                const std::string& new_text);

}  // namespace ipsecgw
