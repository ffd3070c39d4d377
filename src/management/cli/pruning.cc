#include "management/cli/pruning.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

namespace ipsecgw::cli {

Expected<std::vector<UndeclaredResource>> list_undeclared_resources(ApiClient& client,
                                                                    const DeclarationFile& file) {
  if (!file.null_types.empty()) {
    const std::string name = file.null_types.front()->get_collection_name();
    return make_field_error(
        ErrorCode::invalid_argument, name,
        "has no value, as in a truncated file; with --prune, write `{0}: []` to delete all {0}, or "
        "remove the line to keep them",
        name);
  }
  absl::flat_hash_set<std::string> labels;
  std::set<std::string> tenants;
  for (const DeclaredResource& resource : file.resources) {
    labels.insert(resource.label);
    tenants.insert(resource.get_tenant_name());
  }
  std::vector<UndeclaredResource> resources;
  for (auto entry = file.listed_types.rbegin(); entry != file.listed_types.rend(); ++entry) {
    const ResourceType& type = **entry;
    if (type.scope != ResourceScope::within_tenant) continue;
    for (const std::string& tenant : tenants) {
      const std::string path = fmt::format("/v1/tenants/{}/{}", tenant, type.get_collection_name());
      const Expected<nlohmann::json> items = client.list_resources(path + "?fields=name");
      if (!items && items.error().code == ErrorCode::not_found) continue;  // The file creates it.
      RETURN_IF_ERROR(items);
      for (const nlohmann::json& item : *items) {
        const std::string name = item.at("name");
        std::string label = type.noun + " " + format_resource_name({tenant, name});
        if (labels.contains(label)) continue;
        resources.push_back({{&type, 0, std::move(label), {{"tenant", tenant}, {"name", name}}}});
      }
    }
  }
  return resources;
}

Expected<std::vector<DeclaredResource>> export_undeclared_tunnels(
    ApiClient& client, const std::vector<UndeclaredResource>& resources,
    const std::set<std::string>& tenants) {
  const ResourceType* type = find_resource_type("tunnel");
  std::map<std::string, std::set<std::string>> labels_by_tenant;
  for (const auto& [resource, is_deleted_last] : resources) {
    const std::string tenant = resource.get_tenant_name();
    if (resource.type == type && tenants.contains(tenant))
      labels_by_tenant[tenant].insert(resource.label);
  }
  std::vector<DeclaredResource> tunnels;
  for (const auto& [tenant, labels] : labels_by_tenant) {
    ASSIGN_OR_RETURN(nlohmann::json items,
                     client.list_resources("/v1/export/tunnels?secrets=true&tenant=" + tenant));
    for (nlohmann::json& item : items) {
      std::string label = "tunnel " + format_resource_name({tenant, item.at("name")});
      if (labels.contains(label)) tunnels.push_back({type, 0, std::move(label), std::move(item)});
    }
  }
  return tunnels;
}

std::vector<std::string> delete_undeclared_resources(
    ApiClient& client, const std::vector<UndeclaredResource>& resources, bool is_deleted_last) {
  std::vector<std::string> failures;
  for (const auto& [resource, is_last] : resources) {
    if (is_last != is_deleted_last) continue;
    const Expected<void> status = client.delete_resource(fmt::format(
        "/v1/tenants/{}/{}/{}", resource.get_tenant_name(), resource.type->get_collection_name(),
        encode_url_component(resource.body.at("name").get<std::string>())));
    if (status || status.error().code == ErrorCode::not_found) continue;
    failures.push_back(fmt::format("  delete {}: {}", resource.label, status.error().to_string()));
  }
  return failures;
}

}  // namespace ipsecgw::cli
