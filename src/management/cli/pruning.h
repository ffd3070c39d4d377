// `apply --prune`: deletes the resources that a file no longer declares.
#pragma once

#include <set>

#include "control_plane/api/client.h"
#include "management/cli/declaration_file.h"

namespace ipsecgw::cli {

struct UndeclaredResource {
  DeclaredResource resource;  // Its body has only tenant and name.
  // It is in use until the file's other changes are applied.
  bool is_deleted_last = false;
};

// Returns the resources of the tenants that file mentions, and of the types for which it has a
// list, that it does not declare. One that refers to another is before that. None is a tenant.
// Fails if file has null in place of a list.
[[nodiscard]] Expected<std::vector<UndeclaredResource>> list_undeclared_resources(
    ApiClient& client, const DeclarationFile& file);

// Returns the declarations, with their secrets, of the tunnels of tenants that are in resources.
[[nodiscard]] Expected<std::vector<DeclaredResource>> export_undeclared_tunnels(
    ApiClient& client, const std::vector<UndeclaredResource>& resources,
    const std::set<std::string>& tenants);

// Deletes those of resources that have that is_deleted_last. Returns a line for each failure.
[[nodiscard]] std::vector<std::string> delete_undeclared_resources(
    ApiClient& client, const std::vector<UndeclaredResource>& resources, bool is_deleted_last);

}  // namespace ipsecgw::cli
