// The identities of stored records, as the configuration of a device needs them.
#pragma once

#include "control_plane/ike/encoding/identity.h"
#include "proto/configuration.pb.h"

namespace ipsecgw {

// text is the stored value of field. Release 0.3.0 could store one that does not parse.
[[nodiscard]] Expected<ike::Identity> parse_stored_identity(std::string_view field,
                                                            std::string_view text);

struct TunnelIdentities {
  [[nodiscard]] static Expected<TunnelIdentities> create(const proto::TenantRecord& tenant,
                                                         const proto::TunnelRecord& tunnel);

  ike::Identity device;
  ike::Identity gateway;  // With an uploaded certificate, its first name.
};

}  // namespace ipsecgw
