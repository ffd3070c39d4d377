// The file that `ipsecgw apply` reads and `ipsecgw export` writes. docs/cli.md has the format.
#pragma once

#include <filesystem>

#include "control_plane/api/resource_type.h"

namespace ipsecgw::cli {

struct DeclaredResource {
  [[nodiscard]] std::string get_tenant_name() const {
    const std::string name = label.substr(label.find(' ') + 1);
    return name.substr(0, name.find('/'));
  }

  const ResourceType* type = nullptr;
  std::size_t index = 0;  // In the list of its type.
  std::string label;      // Such as "tunnel acme/office".
  nlohmann::json body;
};

// Each is in the order of get_resource_types().
struct DeclarationFile {
  std::vector<DeclaredResource> resources;
  std::vector<const ResourceType*> listed_types;  // The file has a list, perhaps empty, for each.
  std::vector<const ResourceType*> null_types;    // The file has its key with a null value.
};

// Checks only the resources' names, and replaces each field such as psk_file by the content of the
// file.
[[nodiscard]] Expected<DeclarationFile> read_declaration_file(const std::filesystem::path& path);

// document has a list for each of some collection names.
[[nodiscard]] Expected<std::string> format_declarations(const nlohmann::json& document);

}  // namespace ipsecgw::cli
