// The identities of stored records, as the configuration of a device needs them.
#pragma once

#include "control_plane/ike/encoding/identity.h"
#include "proto/configuration.pb.h"

namespace ipsecgw {

struct TunnelIdentities {
  [[nodiscard]] static TunnelIdentities create(const proto::TenantRecord& tenant,
                                               const proto::TunnelRecord& tunnel);

  ike::Identity device;
  ike::Identity gateway;  // With an uploaded certificate, its first name.
};

}  // namespace ipsecgw
