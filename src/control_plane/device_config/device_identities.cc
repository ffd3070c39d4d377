#include "control_plane/device_config/device_identities.h"

namespace ipsecgw {

TunnelIdentities TunnelIdentities::create(const proto::TenantRecord& tenant,
                                          const proto::TunnelRecord& tunnel) {
  const auto& uploaded_names = tenant.gateway_certificate().names();
  return {ike::Identity::from_proto(tunnel.peer_id()),
          tunnel.uses_certificates() && !uploaded_names.empty()
              ? ike::Identity::from_proto(uploaded_names[0])
              : ike::Identity::from_domain_name(tunnel.gateway_id())};
}

}  // namespace ipsecgw
