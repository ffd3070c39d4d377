#pragma once

#include <set>

#include "control_plane/api/client.h"
#include "load/concurrency.h"
#include "peer/environment.h"
#include "scenario/plan.h"
#include "shared/capacity/capacity_model.h"

namespace ipsecgw::load {

struct NodeStatus {
  std::string name;
  bool is_active = false;
  bool is_drained = false;
  checker::Commitment capacity;
  std::uint64_t worker_count = 0;
  std::optional<CapacityModel> worker_model;  // Unless the operator has set the capacity.
};

// The REST API, in terms of a plan's tenants, networks and tunnels. Thread-safe: concurrent calls
// use separate connections, spread over the controllers.
class GatewayApi {
 public:
  // The name of every tenant begins with tenant_prefix. plan outlives this object.
  GatewayApi(ApiClientConfig config, const scenario::Plan& plan, std::string tenant_prefix,
             std::string frontend_group = "default")
      : config_(std::move(config)),
        plan_(plan),
        tenant_prefix_(std::move(tenant_prefix)),
        frontend_group_(std::move(frontend_group)) {}

  // Makes new tunnels allow the default ciphers, and not only their peer's. Call it first.
  void allow_default_ciphers() { allows_default_ciphers_ = true; }

  [[nodiscard]] Expected<peer::GatewayEndpoints> get_gateway_endpoints();
  [[nodiscard]] Expected<std::vector<NodeStatus>> list_nodes();
  // Returns the active nodes, ordered by name, as TestedCluster takes them.
  [[nodiscard]] Expected<std::vector<LocalProcess>> list_active_nodes();
  // Fails with the reason unless the cluster is ready, and each name is that of an active member.
  [[nodiscard]] Expected<void> check_readiness(std::set<std::string> member_names);
  [[nodiscard]] Expected<void> set_nodes_draining(std::span<const std::string> names,
                                                  bool is_draining);

  [[nodiscard]] Expected<void> create_tenant(std::size_t tenant_index);
  // Returns the gateway's MAC address in the network.
  [[nodiscard]] Expected<MacAddress> create_network(std::size_t network_index,
                                                    const Endpoint& vtep);
  // Fails with ErrorCode::resource_exhausted if admission refuses the tunnel.
  [[nodiscard]] Expected<peer::Credentials> create_tunnel(peer::TunnelId id);

  // For tenants outside the plan. name follows the run's tenant prefix.
  [[nodiscard]] Expected<void> create_empty_tenant(std::string_view name);
  [[nodiscard]] Expected<bool> has_empty_tenant(std::string_view name);
  [[nodiscard]] Expected<void> delete_empty_tenant(std::string_view name);

  // Each succeeds if the resource does not exist.
  [[nodiscard]] Expected<void> delete_tenant(std::size_t tenant_index);
  [[nodiscard]] Expected<void> delete_network(std::size_t network_index);
  [[nodiscard]] Expected<void> delete_tunnel(peer::TunnelId id);

  // Returns node names by TunnelId. A name is empty if the tunnel is on no node. Unless node_names
  // is empty, it may also be empty for a tunnel on none of those nodes. Fails with
  // ErrorCode::unavailable if the controllers have only stale data.
  [[nodiscard]] Expected<std::vector<std::string>> list_tunnel_nodes(
      const std::vector<std::string>& node_names = {});
  // As list_tunnel_nodes(), but a name is also empty unless the tunnel's state is `up`.
  [[nodiscard]] Expected<std::vector<std::string>> list_up_tunnel_nodes();
  // Returns the packets of both directions in the usage records, by TunnelId.
  [[nodiscard]] Expected<std::vector<std::uint64_t>> list_usage();
  [[nodiscard]] Expected<std::string> get_tunnel_node(peer::TunnelId id);
  // Returns the tunnel's node when the move is complete.
  [[nodiscard]] Expected<std::string> move_tunnel(peer::TunnelId id,
                                                  const std::optional<std::string>& target_node);

 private:
  // Calls request with a client that no other thread is using.
  template <typename Request>
  std::invoke_result_t<Request, ApiClient&> send_request(Request request);
  [[nodiscard]] Expected<nlohmann::json> get_resource(std::string_view path);
  [[nodiscard]] Expected<nlohmann::json> list_resources(std::string_view path);
  // Fails instead of returning stale data.
  [[nodiscard]] Expected<nlohmann::json> list_current_resources(std::string_view path) const;
  // Calls visit for each of items that belongs to this run. name_field has the tunnel's name.
  [[nodiscard]] Expected<void> visit_tunnels(
      const nlohmann::json& items, std::string_view name_field,
      const std::function<void(peer::TunnelId, const nlohmann::json&)>& visit) const;
  [[nodiscard]] Expected<nlohmann::json> post_resource(std::string_view path,
                                                       const nlohmann::json& body);
  [[nodiscard]] Expected<void> delete_resource(std::string_view path);

  [[nodiscard]] std::string get_tenant_path(std::string_view name) const;
  [[nodiscard]] std::string get_tenant_path(std::size_t tenant_index) const;
  [[nodiscard]] std::string get_tunnels_path(peer::TunnelId id) const;
  [[nodiscard]] std::string get_tunnel_path(peer::TunnelId id) const;

  const ApiClientConfig config_;
  const scenario::Plan& plan_;
  const std::string tenant_prefix_;
  const std::string frontend_group_;  // Of every network.
  bool allows_default_ciphers_ = false;
  std::atomic<std::size_t> client_count_ = 0;
  Synchronized<std::vector<std::unique_ptr<ApiClient>>> idle_clients_;
};

}  // namespace ipsecgw::load
