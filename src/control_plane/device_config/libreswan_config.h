#pragma once

#include <string>

#include "control_plane/ike/network_selectors.h"
#include "proto/configuration.pb.h"
#include "proto/membership.pb.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Returns a file for /etc/ipsec.d of Libreswan 4, whose comments hold psk and the commands that
// load it. Fails with failed_precondition if Libreswan has no group that tunnel allows.
[[nodiscard]] Expected<std::string> render_libreswan_config(const proto::TenantRecord& tenant,
                                                            const proto::TunnelRecord& tunnel,
                                                            const ike::TunnelSelectors& selectors,
                                                            const proto::FrontendGroupRecord& group,
                                                            ByteSpan psk);

}  // namespace ipsecgw
