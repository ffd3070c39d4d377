// Builders of valid AdminRequests, without request IDs.
#pragma once

#include "control_plane/placement/reservation.h"
#include "control_plane/store/cluster_state.h"
#include "proto/admin.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

struct TestTunnelOptions {
  std::uint32_t number = 0;  // The tunnel is named "t<number>".
  Rate rate{1'000'000, 100};
  QualifiedName network{"acme", "prod"};
  std::string remote_prefix;  // Default: a host prefix that is unique to number.
};

[[nodiscard]] proto::AdminRequest make_create_tenant(const std::string& name);
[[nodiscard]] proto::AdminRequest make_delete_tenant(const std::string& name);
// The network has one route, to 192.168.0.0/24.
[[nodiscard]] proto::AdminRequest make_create_network(const QualifiedName& name, Vni vni);
[[nodiscard]] proto::AdminRequest make_delete_network(const QualifiedName& name);
[[nodiscard]] proto::AdminRequest make_create_tunnel(const TestTunnelOptions& options);
[[nodiscard]] proto::AdminRequest make_update_commitment(const QualifiedName& name,
                                                         const Rate& rate);
[[nodiscard]] proto::AdminRequest make_delete_tunnel(const QualifiedName& name);
[[nodiscard]] proto::AdminRequest make_move_tunnel(const QualifiedName& name,
                                                   const std::string& node);
[[nodiscard]] proto::AdminRequest make_set_draining(const std::vector<std::string>& nodes,
                                                    bool is_draining);

}  // namespace ipsecgw
