// Keeps `cluster generate` from discarding what an operator has changed in a generated role file.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "management/cluster_layout/process_role.h"

namespace ipsecgw {

// Returns text after a comment with its checksum.
[[nodiscard]] std::string prepend_checksum(const std::string& text);

// Fails if the file at path has no valid checksum.
[[nodiscard]] Expected<void> check_removable(const std::filesystem::path& path);

// The lists of controllers and store members in the role files of machines_directory that have a
// valid checksum, by field. They are what the previous inventory gave.
using GeneratedLists = std::multimap<std::string, nlohmann::json>;
[[nodiscard]] GeneratedLists read_generated_lists(const std::filesystem::path& machines_directory);

// Fails if the file at path has no valid checksum, and new_text would change or add a value that is
// not one of generated_lists.
[[nodiscard]] Expected<void> check_manual_edits(ProcessRole role, const std::filesystem::path& path,
                                                const std::string& new_text,
                                                const GeneratedLists& generated_lists);

}  // namespace ipsecgw
