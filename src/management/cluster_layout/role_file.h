// The processes of a cluster, on one machine or on many, and the role files that connect them.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "management/cluster_layout/process_role.h"
#include "shared/common/address.h"

namespace ipsecgw {

// Offsets in the port block of a process. rpc is the control RPC or etcd's client API.
enum class ProcessPort : std::uint16_t { metrics = 0, rpc = 1, rest_api = 2, store_peer = 2 };

struct ProcessLayout {
  ProcessRole role = ProcessRole::node;
  std::string name;
  std::string failure_domain;
  std::string rack;         // If set, failure_domain is a zone.
  IpAddress data_address;   // Of its links and ledger.
  Endpoint first_endpoint;  // Of its block of TCP ports.
  std::string frontend_group;

  [[nodiscard]] Endpoint get_endpoint(ProcessPort port) const;
};

using ClusterLayout = std::vector<ProcessLayout>;

struct EdgeEndpoints {
  Endpoint ike;
  Endpoint nat_t;
  Endpoint vxlan;
};

[[nodiscard]] EdgeEndpoints make_standard_edge_endpoints(const IpAddress& gateway_address,
                                                         const IpAddress& vxlan_address);

// Returns "address:port" for each process of role.
[[nodiscard]] std::vector<std::string> list_endpoints(const ClusterLayout& cluster,
                                                      ProcessRole role, ProcessPort port);

// Returns the required fields of the file of process, except for those of set_edge_endpoints().
[[nodiscard]] nlohmann::ordered_json make_role_file(const ClusterLayout& cluster,
                                                    const ProcessLayout& process);
void set_edge_endpoints(const EdgeEndpoints& edge, nlohmann::ordered_json& frontend_file);
// Tells an autoscaler, if controller_file enables one, about the domains of the stopped nodes.
void set_failure_domain_size(const ClusterLayout& cluster, nlohmann::ordered_json& controller_file);

// A role file at get_config_path() refers to the credentials of the same directory.
[[nodiscard]] std::filesystem::path get_credentials_directory(
    const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                                    std::string_view name);

}  // namespace ipsecgw
