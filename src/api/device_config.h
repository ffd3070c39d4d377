// Configuration files for tenants' VPN devices.
#pragma once

#include <string>

#include "common/bytes.h"
#include "proto/configuration.pb.h"
#include "proto/membership.pb.h"

namespace ipsecgw {

// Returns a complete swanctl.conf that connects when it is loaded. It contains psk, or names the
// files of the certificates.
[[nodiscard]] std::string render_swanctl_config(const proto::TenantRecord& tenant,
                                                const proto::TunnelRecord& tunnel,
                                                const proto::NetworkRecord& network,
                                                const proto::FrontendGroupRecord& group,
                                                ByteSpan psk);

}  // namespace ipsecgw
