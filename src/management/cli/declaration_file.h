// The file that `ipsecgw apply` reads and `ipsecgw export` writes. docs/cli.md has the format.
#pragma once

#include <filesystem>

#include "control_plane/api/resource_type.h"

namespace ipsecgw::cli {

struct DeclaredResource {
  const ResourceType* type = nullptr;
  std::size_t index = 0;  // In the list of its type.
  std::string label;      // Such as "tunnel acme/office".
  nlohmann::json body;
};

// Returns the resources in the order of get_resource_types(). Checks only their names, and replaces
// each field such as psk_file by the content of the file.
[[nodiscard]] Expected<std::vector<DeclaredResource>> read_declaration_file(
    const std::filesystem::path& path);

// document has a list for each of some collection names.
[[nodiscard]] Expected<std::string> format_declarations(const nlohmann::json& document);

}  // namespace ipsecgw::cli
