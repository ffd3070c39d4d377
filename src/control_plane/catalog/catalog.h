// The scheduler's model of tenants, networks and tunnels, and the rules that relate them.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "control_plane/catalog/index_allocator.h"
#include "control_plane/catalog/route_changes.h"
#include "control_plane/catalog/token_catalog.h"
#include "control_plane/placement/shared_commitment.h"
#include "control_plane/placement/tenant_quota.h"
#include "control_plane/store/commit_queue.h"
#include "shared/common/address.h"

namespace ipsecgw {

using EndpointsByVni = std::map<Vni, proto::RemoteEndpointRecord>;

// rate is original updated with values. If those have only a bit rate, scales its packet rate too.
void preserve_packet_size(const proto::Rate& original, const proto::Rate& values,
                          proto::Rate& rate);

// It starts as a copy of the mirror and then runs ahead of it, so each request is checked against
// every earlier one, stored or not. A method that fails changes nothing. The caller must enqueue
// the returned changes in order.
class Catalog {
 public:
  // Admits a tenant's shared commitment. It is the last check of a change.
  using SharedAdmission =
      absl::FunctionRef<Expected<void>(const std::string&, const SharedCommitment&)>;

  Catalog(const ClusterState& state, const TokenCatalog& tokens, TunnelIndexAllocator indexes);
  Catalog(const Catalog&) = delete;
  Catalog& operator=(const Catalog&) = delete;

  // Pass every stored record to these first: networks before tunnels.
  void load_tenant(const proto::TenantRecord& record);
  void load_network(const proto::NetworkRecord& record);
  void load_tunnel(const proto::TunnelRecord& record);
  // These undo the above, in any order.
  void unload_tenant(const std::string& name);
  void unload_network(const proto::NetworkRecord& record);
  void unload_tunnel(const proto::TunnelRecord& record);
  // Returns null if there is none.
  [[nodiscard]] const proto::TunnelRecord* find_first_tunnel() const {
    return tunnels_.empty() ? nullptr : &tunnels_.begin()->second;
  }

  [[nodiscard]] Expected<Change> create_tenant(const proto::TenantRecord& tenant,
                                               SharedAdmission admit_commitment);
  [[nodiscard]] Expected<Change> update_tenant(const proto::UpdateTenantRequest& request,
                                               const EndpointsByVni& endpoints,
                                               SharedAdmission admit_commitment);
  [[nodiscard]] Expected<Change> delete_tenant(const std::string& name);
  [[nodiscard]] Expected<Change> create_network(const proto::NetworkRecord& network);
  // admit_group takes the new record if frontend_group or allows_transit differs. It is the last
  // check.
  [[nodiscard]] Expected<Change> update_network(
      const proto::UpdateNetworkRequest& request,
      absl::FunctionRef<Expected<void>(const proto::NetworkRecord&)> admit_group);
  // With may_defer, the change may write only the network's route edits, in a time that does not
  // depend on its other routes. The caller must then call merge_route_edits() soon.
  [[nodiscard]] Expected<Change> change_routes(const proto::ChangeRoutesRequest& request,
                                               bool may_defer);
  // Returns nullopt if vni has no edits.
  [[nodiscard]] std::optional<Change> merge_route_edits(Vni vni);
  [[nodiscard]] Expected<Change> delete_network(const QualifiedName& name);

  // Checks request and returns the complete record. Admission comes between this call and
  // create_tunnel(), and no other change may.
  [[nodiscard]] Expected<proto::TunnelRecord> prepare_tunnel(
      const proto::CreateTunnelRequest& request);
  [[nodiscard]] Change create_tunnel(const proto::TunnelRecord& tunnel);

  // The same two steps for an update. Both kinds of request pass check_tunnel().
  [[nodiscard]] Expected<proto::TunnelRecord> prepare_update(
      const proto::UpdateTunnelRequest& request);
  [[nodiscard]] Change update_tunnel(const proto::TunnelRecord& tunnel);
  // Checks tunnel as if the existing one with its name were absent.
  [[nodiscard]] Expected<void> check_replacement(const proto::TunnelRecord& tunnel);

  // It is empty if the tenant does not exist.
  [[nodiscard]] SharedCommitment get_shared_commitment(const std::string& tenant) const;
  // Returns compute_quota_headroom() of the tenant, as if the prepared tunnel were admitted.
  [[nodiscard]] Rate get_required_headroom(const proto::TunnelRecord& tunnel) const;
  // Its routes lack the edits.
  [[nodiscard]] const proto::NetworkRecord& get_network(Vni vni) const {
    return networks_.at(vni).record;
  }
  [[nodiscard]] std::set<TunnelIndex> list_tunnel_indexes(Vni vni) const;
  // Returns at most max_count sessions of the network.
  [[nodiscard]] std::vector<QualifiedName> list_sessions(Vni vni, std::size_t max_count) const;
  [[nodiscard]] Expected<Vni> find_vni(const QualifiedName& name) const;
  // Checks an endpoint against the routes and site-to-site tunnels of its network.
  [[nodiscard]] Expected<void> check_endpoint(const proto::RemoteEndpointRecord& endpoint) const;
  // The tunnel must exist.
  [[nodiscard]] const proto::TunnelRecord& get_tunnel(const QualifiedName& name) const {
    return tunnels_.at(name);
  }
  [[nodiscard]] Expected<void> check_tenant_exists(const std::string& name) const;
  // Checks that the token's tenant exists, and is within the quotas that the token would imply.
  [[nodiscard]] Expected<void> check_token(const proto::TokenRecord& token) const;
  [[nodiscard]] Expected<TunnelIndex> find_tunnel_index(const QualifiedName& name) const;
  // The tunnel must exist. Its index stays taken until its shard has removed the record.
  [[nodiscard]] Change delete_tunnel(const QualifiedName& name);

 private:
  struct Tenant {
    proto::TenantRecord record;
    QuotaUsage usage;
  };
  struct Network {
    proto::NetworkRecord record;
    NetworkRoutes routes;
    bool has_stored_edits = false;
    // The values point into tunnels_.
    std::multimap<IpPrefix, const proto::TunnelRecord*> tunnels_by_remote_prefix;
    std::map<TunnelIndex, const proto::TunnelRecord*> tunnels;
    std::uint32_t reserved_bgp_prefix_count = 0;
  };

  [[nodiscard]] static Expected<void> check_remote_prefix(const Network& network,
                                                          const proto::TunnelRecord& tunnel,
                                                          const IpPrefix& prefix);
  [[nodiscard]] static Expected<void> check_bgp_settings(const Network& network,
                                                         const proto::TunnelRecord& tunnel);
  // A damaged network may be created again, by the tenant of its tunnels and endpoint.
  [[nodiscard]] bool is_vni_available(Vni vni, const std::string& tenant) const;
  // Checks a tunnel that is not in the model against those that are.
  [[nodiscard]] Expected<void> check_tunnel(const proto::TunnelRecord& tunnel) const;
  [[nodiscard]] Expected<void> check_peak_rates(const proto::TenantRecord& tenant,
                                                const EndpointsByVni& endpoints) const;
  [[nodiscard]] SharedCommitment make_shared_commitment(const Tenant& tenant) const;
  [[nodiscard]] static Expected<void> check_routes(const Network& network,
                                                   const RouteMessages& routes);
  // Returns the write of network.record, which has every edit.
  [[nodiscard]] Change store_network(Network& network);
  // An entry without a record exists only for its tunnels.
  void erase_unused_tenant(const std::string& name);
  void erase_unused_network(Vni vni);
  void insert_tunnel(const proto::TunnelRecord& record);
  proto::TunnelRecord extract_tunnel(const QualifiedName& name);

  const ClusterState& state_;
  const TokenCatalog& tokens_;
  std::map<std::string, Tenant> tenants_;
  std::map<QualifiedName, Vni> vnis_;
  std::map<Vni, Network> networks_;
  std::map<QualifiedName, proto::TunnelRecord> tunnels_;
  TunnelIndexAllocator indexes_;
  std::set<std::string> gateway_ids_;      // Of tunnels_.
  std::set<TunnelIndex> deleted_indexes_;  // Their records still exist.
  Subscription subscription_;
};

}  // namespace ipsecgw
