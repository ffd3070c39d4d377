// Decides requests that create, update and delete resources.
#pragma once

#include "control_plane/catalog/catalog.h"
#include "control_plane/catalog/credential_index.h"
#include "control_plane/catalog/remote_access_catalog.h"
#include "control_plane/placement/pool_options.h"
#include "control_plane/scheduler/admission.h"
#include "control_plane/scheduler/incremental_job.h"
#include "control_plane/scheduler/model_context.h"
#include "control_plane/store/peer_address_filter.h"

namespace ipsecgw {

[[nodiscard]] QualifiedName to_qualified_name(const proto::ResourceName& name);

// It starts as a copy of the mirror and then runs ahead of it. The scheduler stores the changes
// that it returns, and a dry run discards them.
class ResourceModel {
 public:
  struct Callbacks {
    std::function<void(const proto::TunnelRecord&)> on_tunnel_load;
    // Does not check capacity.
    std::function<void(const std::string& tenant, const SharedCommitment&)> set_shared_commitment;
    // Admits a new tunnel, or the new commitment of an existing one.
    std::function<Expected<proto::AssignmentRecord>(const proto::TunnelRecord&,
                                                    const AdmissionConstraints&)>
        reserve_capacity;
    // A decrease always succeeds.
    std::function<Expected<void>(const std::string& tenant, const SharedCommitment&)>
        reserve_shared_capacity;
    std::function<Expected<void>(const std::set<TunnelIndex>&, const proto::NetworkRecord&)>
        change_frontend_group;
    std::function<void(TunnelIndex)> release_capacity;
    // Takes a change that no request asks for. The deletion of a session precedes the change that
    // caused it.
    std::function<void(Change)> on_implied_change;
  };

  ResourceModel(const ModelContext& context, const PoolOptions& options, Callbacks callbacks);

  // These must have run before any other call. They load every tenant if tenant is empty.
  [[nodiscard]] std::vector<IncrementalJob::Phase> list_load_phases(const std::string& tenant);
  // Instead, the caller may load each record of the mirror, and then run these phases.
  [[nodiscard]] std::vector<IncrementalJob::Phase> list_final_load_phases();
  void load_record(const proto::TokenRecord& token) { tokens_.load_token(token); }
  void load_record(const proto::TenantRecord& tenant);
  void load_record(const proto::NetworkRecord& network) { catalog_.load_network(network); }
  void load_record(const proto::RemoteEndpointRecord& endpoint) {
    remote_access_.load_endpoint(endpoint);
  }
  void load_record(const proto::UserRecord& user) { remote_access_.load_user(user); }
  void load_record(const proto::TunnelRecord& tunnel);
  // Each undoes load_record() of the same record, whatever else is loaded.
  void unload_record(const proto::TokenRecord& token) { tokens_.unload_token(token); }
  void unload_record(const proto::TenantRecord& tenant);
  void unload_record(const proto::NetworkRecord& network) { catalog_.unload_network(network); }
  void unload_record(const proto::RemoteEndpointRecord& endpoint) {
    remote_access_.unload_endpoint(endpoint);
  }
  void unload_record(const proto::UserRecord& user) { remote_access_.unload_user(user); }
  void unload_record(const proto::TunnelRecord& tunnel);
  // Unloads a tunnel or else a user. Returns false if there is none.
  bool unload_any_record();

  // A request that fails changes nothing.
  [[nodiscard]] Expected<Change> execute_request(const proto::AdminRequest& request);
  // Does nothing if the session has ended.
  void close_session(const QualifiedName& name);
  // The same for one that any scheduler would close, so no later change needs to wait for it.
  void close_disconnected_session(const QualifiedName& name);
  // Closes at most max_count sessions of the endpoint that deletion may delete. Returns whether it
  // has others.
  [[nodiscard]] bool close_endpoint_sessions(const proto::AdminRequest& deletion,
                                             std::size_t max_count);

  // Takes the admitted tunnel of a session, and returns the writes that must accompany it.
  using SessionStarter = absl::FunctionRef<Expected<Transaction>(const proto::TunnelRecord&,
                                                                 const proto::AssignmentRecord&)>;
  [[nodiscard]] Expected<Change> create_session(const proto::CreateTunnelRequest& request,
                                                SessionStarter start_session);
  [[nodiscard]] Expected<Change> update_session(const proto::TunnelRecord& session);

  // See Catalog::change_routes() and Catalog::merge_route_edits().
  [[nodiscard]] Expected<Change> change_routes(const proto::ChangeRoutesRequest& request,
                                               bool may_defer);
  [[nodiscard]] std::optional<Change> merge_route_edits(Vni vni) {
    return catalog_.merge_route_edits(vni);
  }

  // Clears the service address that the network name has kept since its endpoint lost its
  // radius_servers. Returns nullopt if it has none.
  [[nodiscard]] std::optional<Change> release_service_address(const QualifiedName& name);

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  [[nodiscard]] const RemoteAccessCatalog& get_remote_access() const { return remote_access_; }

 private:
  [[nodiscard]] Expected<proto::AssignmentRecord> reserve_capacity(
      const proto::TunnelRecord& tunnel);
  // Tentative: settle_shared_commitments() reserves what the catalog then has.
  [[nodiscard]] Expected<void> reserve_shared_capacity(const std::string& tenant,
                                                       const SharedCommitment& commitment);
  void settle_shared_commitments();
  [[nodiscard]] Expected<void> reserve_frontend_group(const proto::NetworkRecord& network);
  [[nodiscard]] Expected<Change> dispatch_request(const proto::AdminRequest& request);
  [[nodiscard]] Expected<Change> update_network(const proto::UpdateNetworkRequest& request);
  // Adds the write that copies the endpoint's service address and peers to its network. With
  // may_retain, the network keeps them if the endpoint has none, unless a client could lease that
  // address.
  [[nodiscard]] Expected<Change> update_network_service(const QualifiedName& name,
                                                        Expected<Change> endpoint_change,
                                                        bool may_retain = true);
  [[nodiscard]] Expected<Change> create_tunnel(const proto::CreateTunnelRequest& request);
  [[nodiscard]] Expected<Change> update_tunnel(const proto::UpdateTunnelRequest& request);
  // Each checks the deletion_scope of request.
  [[nodiscard]] Expected<void> check_tunnel_deletion(const proto::AdminRequest& request) const;
  [[nodiscard]] Expected<void> check_endpoint_deletion(const proto::AdminRequest& request) const;
  [[nodiscard]] Expected<Change> delete_tunnel(const QualifiedName& name);
  [[nodiscard]] Expected<Change> admit_tunnel_update(const proto::TunnelRecord& tunnel);
  [[nodiscard]] Expected<Change> create_tenant(const proto::TenantRecord& tenant);
  [[nodiscard]] Expected<Change> update_tenant(const proto::UpdateTenantRequest& request);
  [[nodiscard]] Expected<Change> delete_tenant(const std::string& name);
  // Stores has_shared_psk, which outlasts the change or deletion of the other tunnel.
  void mark_shared_psks();
  void merge_stored_route_edits();

  const ClusterState& state_;
  Callbacks callbacks_;
  TokenCatalog tokens_;
  Catalog catalog_;
  CredentialIndex credentials_;
  PeerAddressFilter peer_address_filter_;
  RemoteAccessCatalog remote_access_;
  std::set<std::string> changed_tenants_;  // Their shared commitments may need less capacity.
};

}  // namespace ipsecgw
