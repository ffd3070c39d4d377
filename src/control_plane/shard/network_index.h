// What all tunnels of a network share, derived from the mirror once for each change.
#pragma once

#include <absl/container/node_hash_map.h>

#include "control_plane/ike/network_selectors.h"
#include "control_plane/shard/tunnel_records.h"
#include "control_plane/shard/versioned_route_table.h"

namespace ipsecgw {

// Each revision that it returns is one since which the value has not changed. Controllers may
// return different ones for the same value, but a higher one never has an older value.
class NetworkIndex {
 public:
  // A spec carries this many routes itself, which spares a failover one round trip.
  static constexpr int max_inline_route_count = 8;

  // Called for a tunnel whose spec or policy depends on another tunnel's prefix that has changed.
  using NestedChangeHandler = std::function<void(TunnelIndex)>;

  NetworkIndex(const ClusterState& state, NestedChangeHandler handle_nested_change);

  [[nodiscard]] ike::TunnelSelectors get_selectors(const TunnelRecords& records);
  // Returns the revision of the tunnel's IKE policy, which most route changes do not affect.
  [[nodiscard]] Revision get_policy_revision(const TunnelRecords& records) const;

  // Returns the revision of the spec that the tunnel's nodes must have.
  [[nodiscard]] Revision get_spec_revision(const TunnelRecords& records) const;
  // Fills network, vtep_routes, tunnel_routes and tunnel_prefixes.
  void fill_network(const TunnelRecords& records, proto::TunnelSpec& spec) const;

  // Returns what a node with known_version lacks, or nullopt if the mirror has no later version.
  [[nodiscard]] std::optional<proto::RouteTableUpdate> create_update(
      const proto::RouteTableVersion& known_version);

 private:
  struct Selectors {
    std::vector<IpPrefix> prefixes;
    Revision revision = 0;
    bool allows_transit = false;
    std::vector<std::string> service_addresses;  // The network's own, and its peers.
  };
  // Each is a result of list_outermost_prefixes().
  struct Coverage {
    std::vector<IpPrefix> selectors;
    std::vector<IpPrefix> routes;
  };
  struct NetworkTunnels {
    absl::btree_set<TunnelIndex> indexes;
    absl::btree_set<TunnelIndex> bgp_indexes;
    Revision marked_revision = 0;  // The last one at which all of them were marked.
    std::vector<IpPrefix> office_summaries;
    Revision summary_revision = 0;  // When office_summaries was last computed.
  };

  [[nodiscard]] std::vector<IpPrefix> list_selector_prefixes(
      const proto::NetworkRecord& network) const;
  // Whether a laptop's address is outside the selectors, and no longer in a pool. The offices'
  // specs name only the present pools, so that laptop's own spec forbids transit.
  [[nodiscard]] bool has_excluded_former_lease(const TunnelRecords& records) const;

  void handle_network_change(Vni vni, const Stored<proto::NetworkRecord>* network);
  void handle_tunnel_change(const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current);
  void change_tunnel_routes(const proto::TunnelRecord& tunnel, bool is_addition);
  void mark_transit_tunnels(const proto::TunnelRecord& changed_tunnel);
  void update_office_summaries(Vni vni);
  void fill_tunnel_prefixes(const TunnelRecords& records, proto::TunnelSpec& spec) const;
  void mark_network_tunnels(Vni vni);
  void mark_tunnel(TunnelIndex index);
  void mark_covering_tunnels(const VersionedRouteTable& table, IpPrefix prefix);

  // A deleted tunnel leaves no record, so any tunnel table may have changed up to this revision.
  [[nodiscard]] Revision get_history_revision() const;
  [[nodiscard]] proto::RouteTableVersion get_version(const Stored<proto::NetworkRecord>& network,
                                                     proto::RouteTableKind kind) const;

  const ClusterState& state_;
  const Revision start_revision_;
  NestedChangeHandler handle_nested_change_;
  // An element of these three is created on first use.
  absl::flat_hash_map<Vni, Coverage> coverages_;
  absl::node_hash_map<Vni, Selectors> selectors_;
  absl::node_hash_map<Vni, VersionedRouteTable> vtep_tables_;
  absl::node_hash_map<Vni, VersionedRouteTable> tunnel_tables_;  // Of the networks with tunnels.
  absl::node_hash_map<Vni, NetworkTunnels> network_tunnels_;     // Has the same keys.
  absl::flat_hash_map<TunnelIndex, Revision> nested_change_revisions_;
  absl::flat_hash_map<Vni, Revision> transit_selector_revisions_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
