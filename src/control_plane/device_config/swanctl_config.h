// Configuration files for tenants' VPN devices.
#pragma once

#include <string>

#include "control_plane/ike/network_selectors.h"
#include "proto/configuration.pb.h"
#include "proto/membership.pb.h"
#include "shared/common/address.h"
#include "shared/common/bytes.h"

namespace ipsecgw {

// Returns a complete swanctl.conf that connects when it is loaded. It contains psk, or names the
// files of the certificates.
[[nodiscard]] Expected<std::string> render_swanctl_config(const proto::TenantRecord& tenant,
                                                          const proto::TunnelRecord& tunnel,
                                                          const ike::TunnelSelectors& selectors,
                                                          const proto::FrontendGroupRecord& group,
                                                          ByteSpan psk, ByteSpan ppk);

// The parts of a swanctl.conf that depend on the method.
struct SwanctlAuthentication {
  std::string notice;
  std::string sections;
  std::string secrets;
};

// As render_swanctl_config(). A tunnel without remote_prefixes or BGP is a remote client's, which
// leases its address and uses MOBIKE.
[[nodiscard]] std::string render_swanctl_connection(const proto::TunnelRecord& tunnel,
                                                    const ike::TunnelSelectors& selectors,
                                                    const proto::FrontendGroupRecord& group,
                                                    const SwanctlAuthentication& authentication);

}  // namespace ipsecgw
