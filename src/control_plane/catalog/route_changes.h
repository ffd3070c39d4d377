// The rules for changes of a network's routes.
#pragma once

#include <map>

#include "proto/admin.pb.h"
#include "shared/common/error.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

using RouteMessages = google::protobuf::RepeatedPtrField<proto::VxlanRoute>;

// With IPv6 prefixes and VTEPs the record has 620 KB, which fits Transaction::max_byte_count.
inline constexpr int max_route_count = 10'000;

// The gateway sends to a VTEP in the provider's network and trusts VXLAN from it, so a tenant can
// only choose among those that an operator has put in the routes of network.
[[nodiscard]] Expected<void> check_vteps_are_known(const RouteMessages& routes,
                                                   const proto::NetworkRecord& network);

// An index of one network's routes, and the edits that its record lacks. A change takes time in
// proportion to its own size and to the edits.
class NetworkRoutes {
 public:
  NetworkRoutes() = default;
  explicit NetworkRoutes(const proto::NetworkRecord& network);

  // By prefix. It includes the edits.
  [[nodiscard]] const std::map<IpPrefix, Endpoint>& get_vteps() const { return vteps_; }
  [[nodiscard]] const proto::RouteEditsRecord& get_edits() const { return edits_; }
  [[nodiscard]] std::size_t count_edits() const {
    return edits_.added_routes_size() + edits_.removed_prefixes_size();
  }

  // Call these two in turn.
  [[nodiscard]] Expected<void> check_change(const proto::ChangeRoutesRequest& request) const;
  void apply_change(const proto::ChangeRoutesRequest& request);
  // Moves the edits into network, the record that this object was made from.
  void merge_edits(proto::NetworkRecord& network);

 private:
  void add_route(const proto::VxlanRoute& route);
  void remove_route(const IpPrefix& prefix);

  std::map<IpPrefix, Endpoint> vteps_;
  std::map<Endpoint, int> route_counts_;  // By VTEP.
  proto::RouteEditsRecord edits_;
};

}  // namespace ipsecgw
