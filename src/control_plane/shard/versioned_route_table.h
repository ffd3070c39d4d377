#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "proto/transfer.pb.h"
#include "shared/packet/route_table.h"

namespace ipsecgw {

// A route table that changes one prefix at a time, and can list its changes since a revision.
// The revisions of successive calls never decrease.
class VersionedRouteTable {
 public:
  // Creates an empty table that knows no change up to revision.
  explicit VersionedRouteTable(Revision revision)
      : revision_(revision), history_revision_(revision) {}

  // Returns the revision of the last change.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] bool is_empty() const { return routes_.empty(); }
  // Returns an empty target if no route has exactly prefix.
  [[nodiscard]] RouteTarget get_target(const IpPrefix& prefix) const;
  [[nodiscard]] bool has_longer_prefix_within(const IpPrefix& prefix) const;

  // An empty target removes the route.
  void set_target(const IpPrefix& prefix, const RouteTarget& target, Revision revision);
  // Makes the routes equal to those of network.
  void replace_routes(const proto::NetworkRecord& network, Revision revision);

  // Fills base_revision and entries for a node that has known_revision, or zero.
  void fill_update(Revision known_revision, proto::RouteTableUpdate& update);

 private:
  struct Route {
    RouteTarget target;
    Revision revision = 0;
  };

  [[nodiscard]] std::string serialize_changes(Revision base_revision) const;

  absl::btree_map<IpPrefix, Route> routes_;
  absl::btree_map<IpPrefix, Revision> removals_;  // All those after history_revision_.
  Revision revision_;
  Revision history_revision_;
  std::map<Revision, std::string> serialized_changes_;  // By base revision.
};

}  // namespace ipsecgw
