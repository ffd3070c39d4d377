// The rules for changes of a network's routes.
#pragma once

#include "proto/admin.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

using RouteMessages = google::protobuf::RepeatedPtrField<proto::VxlanRoute>;

// With IPv6 prefixes and VTEPs the record has 620 KB, which fits Transaction::max_byte_count.
inline constexpr int max_route_count = 10'000;

// The gateway sends to a VTEP in the provider's network and trusts VXLAN from it, so a tenant can
// only choose among those that an operator has put in the routes of network.
[[nodiscard]] Expected<void> check_vteps_are_known(const RouteMessages& routes,
                                                   const proto::NetworkRecord& network);

// Returns the update that gives network the routes that result from request.
[[nodiscard]] Expected<proto::UpdateNetworkRequest> plan_route_change(
    const proto::NetworkRecord& network, const proto::ChangeRoutesRequest& request);

}  // namespace ipsecgw
