#include "management/cluster_layout/role_file.h"

#include <map>
#include <nlohmann/json.hpp>

#include "control_plane/placement/scaling_policy.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::ordered_json;

// Returns a path relative to the directory of the role files.
std::string get_credential_path(const std::string& name) {
  return get_credentials_directory("..") / name;
}

Json make_certificate_fields(const std::string& name) {
  return {{"certificate_file", get_credential_path(name + ".pem")},
          {"key_file", get_credential_path(name + ".key")}};
}

void add_controller_fields(const ClusterLayout& cluster, const ProcessLayout& process, Json& file) {
  file["control_endpoint"] = process.get_endpoint(ProcessPort::rpc).to_string();
  file["store_endpoints"] = list_endpoints(cluster, ProcessRole::store, ProcessPort::rpc);
  file["store_tls"] = make_certificate_fields("store-client");
  file["store_tls"]["ca_file"] = get_credential_path("store-ca.pem");
  file["master_key_file"] = get_credential_path("master-key");
  file["api"] = make_certificate_fields("api");
  file["api"]["token_file"] = get_credential_path("api-token");
  file["api"]["endpoint"] = process.get_endpoint(ProcessPort::rest_api).to_string();
}

// The first few of the group, so that a large group's files do not change when it grows.
void add_sibling_fields(const ClusterLayout& cluster, const ProcessLayout& process, Json& file) {
  constexpr std::size_t max_sibling_count = 8;
  file["control_endpoint"] = process.get_endpoint(ProcessPort::rpc).to_string();
  for (const ProcessLayout& sibling : cluster) {
    if (sibling.role != ProcessRole::frontend || sibling.name == process.name ||
        sibling.frontend_group != process.frontend_group) {
      continue;
    }
    file["siblings"].push_back(sibling.get_endpoint(ProcessPort::rpc).to_string());
    if (file["siblings"].size() == max_sibling_count) break;
  }
}

void add_store_fields(const ClusterLayout& cluster, const ProcessLayout& process, Json& file) {
  file["data_directory"] = "../data/" + process.name;
  for (const ProcessLayout& member : cluster) {
    if (member.role != ProcessRole::store) continue;
    file["members"].push_back(
        {{"name", member.name},
         {"client_endpoint", member.get_endpoint(ProcessPort::rpc).to_string()},
         {"peer_endpoint", member.get_endpoint(ProcessPort::store_peer).to_string()}});
  }
}

}  // namespace

Endpoint ProcessLayout::get_endpoint(ProcessPort port) const {
  return {first_endpoint.address,
          static_cast<std::uint16_t>(first_endpoint.port + static_cast<int>(port))};
}

EdgeEndpoints make_standard_edge_endpoints(const IpAddress& gateway_address,
                                           const IpAddress& vxlan_address) {
  return {.ike = {gateway_address, 500},
          .nat_t = {gateway_address, 4500},
          .vxlan = {vxlan_address, 4789}};
}

std::vector<std::string> list_endpoints(const ClusterLayout& cluster, ProcessRole role,
                                        ProcessPort port) {
  std::vector<std::string> endpoints;
  for (const ProcessLayout& process : cluster) {
    if (process.role == role) endpoints.push_back(process.get_endpoint(port).to_string());
  }
  return endpoints;
}

Json make_role_file(const ClusterLayout& cluster, const ProcessLayout& process) {
  const bool is_store = process.role == ProcessRole::store;
  Json file{{"name", process.name},
            {"metrics_endpoint", process.get_endpoint(ProcessPort::metrics).to_string()},
            {"tls", make_certificate_fields(std::string(get_process_role_name(process.role)))}};
  file["tls"]["ca_file"] = get_credential_path(is_store ? "store-ca.pem" : "ca.pem");
  if (is_store) {
    add_store_fields(cluster, process, file);
    return file;
  }
  file[process.rack.empty() ? "failure_domain" : "zone"] = process.failure_domain;
  if (!process.rack.empty()) file["rack"] = process.rack;
  file["controllers"] = list_endpoints(cluster, ProcessRole::controller, ProcessPort::rpc);
  if (process.role == ProcessRole::controller) {
    add_controller_fields(cluster, process, file);
  } else {
    file["address"] = process.data_address.to_string();
  }
  if (process.role == ProcessRole::frontend) add_sibling_fields(cluster, process, file);
  return file;
}

void set_edge_endpoints(const EdgeEndpoints& edge, Json& frontend_file) {
  frontend_file["ike_endpoint"] = edge.ike.to_string();
  frontend_file["nat_t_endpoint"] = edge.nat_t.to_string();
  frontend_file["vxlan_endpoint"] = edge.vxlan.to_string();
}

void set_failure_domain_size(const ClusterLayout& cluster, Json& controller_file) {
  if (!controller_file.contains("provisioner") || !controller_file.contains("pool") ||
      !controller_file["pool"].is_object()) {
    return;
  }
  // The file is validated later, so the field may have any type.
  const Json max_nodes = controller_file["pool"].value("max_nodes", Json());
  std::map<std::string, int> node_counts;
  int max_count = 0;
  for (const ProcessLayout& process : cluster) {
    if (process.role != ProcessRole::node) continue;
    if (max_nodes.is_number() && parse_managed_name(process.name) > max_nodes.get<double>())
      continue;
    max_count = std::max(max_count, ++node_counts[process.failure_domain]);
  }
  // A single failure domain has no reserve.
  if (max_count > 1 && node_counts.size() > 1) {
    controller_file["pool"].emplace("failure_domain_size", max_count);
  }
}

std::filesystem::path get_credentials_directory(const std::filesystem::path& directory) {
  return directory / "credentials";
}

std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                      std::string_view name) {
  return directory / "config" / fmt::format("{}.yaml", name);
}

}  // namespace ipsecgw
