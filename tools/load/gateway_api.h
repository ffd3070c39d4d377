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
  // Also creates the endpoint of a network of laptops. vteps are those of the network's hosts.
  // Returns the gateway's MAC address in the network.
  [[nodiscard]] Expected<MacAddress> create_network(std::size_t network_index,
                                                    std::span<const Endpoint> vteps);
  // Fails with ErrorCode::resource_exhausted if admission refuses the tunnel. For a laptop, it
  // creates the user.
  [[nodiscard]] Expected<peer::Credentials> create_tunnel(peer::TunnelId id);

  // For tunnels outside the plan, in its first network. The first returns the tunnel's name.
  [[nodiscard]] Expected<std::string> create_unconnected_tunnel();
  [[nodiscard]] Expected<void> delete_unconnected_tunnel(std::string_view name);

  // Returns paths with filters that match all, few or none of the plan's resources.
  [[nodiscard]] std::vector<std::string> make_filtered_list_paths(std::string_view node_name) const;
  // Reads the list, or only its first page if path has a limit, and returns each page's time.
  [[nodiscard]] Expected<std::vector<Duration>> time_list_pages(std::string_view path);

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
  // Returns the routes in use, which are none unless the BGP session is established.
  [[nodiscard]] Expected<std::set<IpPrefix>> list_learned_prefixes(peer::TunnelId id);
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
  // Lists the tunnels and the sessions, of which a user's latest is last. query has parameters that
  // both lists take. Fails instead of returning stale data.
  [[nodiscard]] Expected<nlohmann::json> list_current_tunnels(std::string_view fields,
                                                              std::string_view query = "") const;
  // Calls visit for each of items that belongs to the plan. name_field has the tunnel's name,
  // unless the item has a user.
  [[nodiscard]] Expected<void> visit_tunnels(
      const nlohmann::json& items, std::string_view name_field,
      const std::function<void(peer::TunnelId, const nlohmann::json&)>& visit) const;
  [[nodiscard]] Expected<nlohmann::json> post_resource(std::string_view path,
                                                       const nlohmann::json& body);
  [[nodiscard]] Expected<void> delete_resource(std::string_view path);

  [[nodiscard]] std::string get_tenant_path(std::string_view name) const;
  [[nodiscard]] std::string get_tenant_path(std::size_t tenant_index) const;
  // kind is "tunnels", "users" or "sessions".
  [[nodiscard]] std::string get_list_path(peer::TunnelId id, std::string_view kind) const;
  // For a laptop, returns that of its latest session.
  [[nodiscard]] Expected<std::string> find_tunnel_path(peer::TunnelId id);
  [[nodiscard]] bool is_laptop(peer::TunnelId id) const {
    return plan_.tunnels[id].config.kind == peer::DeviceKind::laptop;
  }
  // Returns the fields that tunnels and endpoints share.
  [[nodiscard]] nlohmann::json make_policy_fields(const peer::TunnelConfig& config) const;

  const ApiClientConfig config_;
  const scenario::Plan& plan_;
  const std::string tenant_prefix_;
  const std::string frontend_group_;  // Of every network.
  bool allows_default_ciphers_ = false;
  std::atomic<std::size_t> client_count_ = 0;
  std::atomic<std::size_t> unconnected_tunnel_count_ = 0;
  Synchronized<std::map<std::size_t, std::string>> endpoint_gateway_ids_;  // By network index.
  Synchronized<std::vector<std::unique_ptr<ApiClient>>> idle_clients_;
};

}  // namespace ipsecgw::load
