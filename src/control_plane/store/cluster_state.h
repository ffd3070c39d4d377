// Each controller's in-memory copy of the whole store, as typed tables at one revision.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "control_plane/store/owner_references.h"
#include "control_plane/store/shard_table.h"
#include "control_plane/store/table.h"
#include "control_plane/store/transit_prefixes.h"
#include "proto/admin.pb.h"
#include "proto/configuration.pb.h"
#include "proto/connection_log.pb.h"
#include "proto/controller.pb.h"
#include "proto/handshake_claim.pb.h"
#include "proto/history.pb.h"
#include "proto/membership.pb.h"
#include "proto/placement.pb.h"
#include "proto/remote_access.pb.h"
#include "proto/session.pb.h"
#include "proto/traffic.pb.h"
#include "proto/usage.pb.h"

namespace ipsecgw {

// A network's or tunnel's name within its tenant.
struct QualifiedName {
  std::string tenant;
  std::string name;

  auto operator<=>(const QualifiedName&) const = default;
};

// The store key is "tenant/name".
[[nodiscard]] std::string format_key(const QualifiedName& key);
[[nodiscard]] bool parse_key(std::string_view text, QualifiedName& key);

// The tables that describe running processes and SAs. A backup omits them, and a new cluster
// generation starts without them. "clients" holds the keys of the store client itself.
inline constexpr auto generation_table_names = std::to_array<std::string_view>(
    {"clients", "controller_roster", "deleted_owners", "endpoint_events", "free_capacity",
     "frontends", "handshake_claims", "leases", "nodes", "password_throttles", "placements",
     "pool_load", "request_batch", "sessions", "transfer_groups", "tunnel_events"});

// Code reads this copy, and changes it by committing a transaction whose conditions name the
// records that the decision depends on. The copy may lag, and then the transaction conflicts.
// What runs on the nodes can be ahead of the store: see Table::apply_unstored().
class ClusterState {
 public:
  ClusterState();
  ClusterState(const ClusterState&) = delete;
  ClusterState& operator=(const ClusterState&) = delete;

  // Applies every event and then calls the listeners. Ignores keys of unknown tables, which a later
  // release may add. It fails, and the state is then unusable, only if the cluster record is
  // damaged or a record has a later store format.
  [[nodiscard]] Expected<void> apply_update(const StoreUpdate& update);

  // Returns one transaction for each damaged record, which deletes it or stores its substitute.
  [[nodiscard]] std::vector<Transaction> plan_damage_removal() const;
  [[nodiscard]] std::size_t count_damaged_records() const;

  // Returns about byte_count of the events that make an empty state equal to this one: the first
  // ones, or those after the event with previous_key. The result is empty if none remains.
  [[nodiscard]] std::vector<StoreEvent> export_records(std::string_view previous_key,
                                                       std::size_t byte_count) const;

  // Zero until the first update.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  // Listeners have seen each revision after this one separately, so they have missed no change.
  [[nodiscard]] Revision get_snapshot_revision() const { return snapshot_revision_; }
  // Returns the revision of the last write of store_key, or zero if it is absent.
  [[nodiscard]] Revision find_revision(std::string_view store_key) const;

  [[nodiscard]] const std::map<QualifiedName, Vni>& get_networks_by_name() const {
    return networks_by_name_;
  }
  // Omits tunnels that are marked deleted. Includes the sessions of remote users.
  [[nodiscard]] const std::map<QualifiedName, TunnelIndex>& get_tunnels_by_name() const {
    return tunnels_by_name_;
  }
  [[nodiscard]] const std::map<QualifiedName, Vni>& get_endpoints_by_name() const {
    return endpoints_by_name_;
  }
  [[nodiscard]] const TransitPrefixes& get_transit_prefixes() const { return transit_prefixes_; }

  // Returns the network with its route_edits applied, or null if it is absent. With edits, the
  // first call after a change takes time in proportion to the routes.
  [[nodiscard]] const Stored<proto::NetworkRecord>* find_edited_network(Vni vni) const;
  // Holds while the result of find_edited_network() is unchanged.
  [[nodiscard]] StoreCondition get_edited_network_condition(Vni vni) const;
  // Returns null unless the front end is stored or provisional.
  [[nodiscard]] const proto::FrontendRecord* find_frontend(const IncarnationId& incarnation) const;
  // Returns those of group that are stored and not silent, or provisional.
  [[nodiscard]] std::vector<IncarnationId> list_group_frontends(const std::string& group) const;
  [[nodiscard]] bool is_owner_active(const OwnerId& owner) const;
  // Whether an assignment or placement names owner. A shard names a new owner only while that is
  // active, so for a failed owner this includes every placement that will ever name it.
  [[nodiscard]] bool is_owner_referenced(const OwnerId& owner) const {
    return owner_references_.is_referenced(owner);
  }
  [[nodiscard]] bool is_node_draining(const std::string& node_name) const;

  Table<std::string, proto::ClusterRecord> cluster{"cluster"};  // One record, with an empty key.
  Table<std::uint32_t, proto::LeaseRecord> leases{"leases"};
  Table<std::string, proto::ControllerRosterRecord> controller_roster{"controller_roster"};
  Table<OwnerId, proto::NodeRecord> nodes{"nodes"};
  // By node name, the last owner whose record was deleted. "The record is absent" is true again
  // after a deletion, so an admission also compares this key, or a late copy would revive the
  // owner.
  Table<std::string, proto::Id128> deleted_owners{"deleted_owners"};
  Table<std::string, proto::NodeSettingsRecord> node_settings{"node_settings"};
  Table<std::string, proto::FrontendGroupRecord> frontend_groups{"frontend_groups"};
  Table<IncarnationId, proto::FrontendRecord> frontends{"frontends"};
  Table<std::string, proto::GatewayAuthorityRecord> gateway_authority{"gateway_authority"};
  Table<std::string, proto::TenantRecord> tenants{"tenants"};
  Table<Vni, proto::NetworkRecord> networks;
  Table<Vni, proto::RouteEditsRecord> route_edits;
  Table<Vni, proto::RetiredVniRecord> retired_vnis{"retired_vnis"};
  Table<TunnelIndex, proto::TunnelRecord> tunnels;
  Table<TunnelIndex, proto::AssignmentRecord> assignments;
  Table<TunnelIndex, proto::PlacementRecord> placements;
  Table<TunnelIndex, proto::SessionRecord> sessions{"sessions"};
  Table<TunnelIndex, proto::ReconnectionRecord> reconnections{"reconnections"};
  Table<std::uint32_t, proto::HandshakeClaimsRecord> handshake_claims{"handshake_claims"};
  Table<TunnelIndex, proto::TunnelEventsRecord> tunnel_events{"tunnel_events"};
  Table<Vni, proto::RemoteEndpointRecord> endpoints;
  Table<Vni, proto::TunnelEventsRecord> endpoint_events{"endpoint_events"};
  Table<QualifiedName, proto::UserRecord> users{"users"};
  Table<std::string, proto::PasswordThrottleRecord> password_throttles{"password_throttles"};
  Table<std::uint32_t, proto::SchedulerCommitRecord> scheduler_commits{"scheduler_commits"};
  Table<std::string, proto::RequestBatchRecord> request_batch{"request_batch"};  // An empty key.
  Table<QualifiedName, proto::TokenRecord> tokens{"tokens"};
  Table<std::uint32_t, proto::AuditRecord> audit_log{"audit_log"};
  Table<std::uint32_t, proto::TrafficRecord> traffic{"traffic"};
  Table<std::string, proto::PoolLoadRecord> pool_load{"pool_load"};
  Table<std::uint32_t, proto::LoadHistoryRecord> load_history{"load_history"};
  // By name, for each front end that the autoscaler is starting or stopping.
  Table<std::string, proto::NodeSettingsRecord> frontend_settings{"frontend_settings"};
  Table<std::string, proto::FreeCapacityRecord> free_capacity{"free_capacity"};
  Table<std::uint32_t, proto::TransferGroupRecord> transfer_groups{"transfer_groups"};
  Table<std::string, proto::ExpectedMemberRecord> expected_nodes{"expected_nodes"};
  Table<std::string, proto::ExpectedMemberRecord> expected_frontends{"expected_frontends"};
  // The names of removed tunnels, for their last traffic reports. The key is the uid, in decimal.
  Table<std::string, proto::TunnelRecord> deleted_tunnels{"deleted_tunnels"};
  Table<std::string, proto::ConnectionLogRecord> connection_logs{"connection_logs"};
  Table<std::uint32_t, proto::UsageIndexRecord> usage_index{"usage_index"};
  Table<std::string, proto::UsageStatusRecord> usage_status{"usage_status"};

  // The rest is what this controller has heard from other processes, and is never stored.
  ShardTable shard_holders;
  std::set<IncarnationId> silent_frontends;  // Of `frontends`.
  // They have restarted while the scheduler could not admit them.
  std::map<IncarnationId, proto::FrontendRecord> provisional_frontends;

 private:
  // Returns null if store_key is of no table.
  [[nodiscard]] TableUpdater* find_table(std::string_view store_key) const;

  std::vector<TableUpdater*> tables_;
  absl::flat_hash_map<std::string_view, TableUpdater*> tables_by_prefix_;
  Revision revision_ = 0;
  Revision snapshot_revision_ = 0;
  std::map<QualifiedName, Vni> networks_by_name_;
  std::map<QualifiedName, TunnelIndex> tunnels_by_name_;
  std::map<QualifiedName, Vni> endpoints_by_name_;
  TransitPrefixes transit_prefixes_;
  OwnerReferences owner_references_;
  mutable std::map<Vni, Stored<proto::NetworkRecord>> edited_networks_;
};

}  // namespace ipsecgw
