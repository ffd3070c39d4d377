#include "control_plane/device_config/device_identities.h"

namespace ipsecgw {

Expected<ike::Identity> parse_stored_identity(std::string_view field, std::string_view text) {
  Expected<ike::Identity> identity = ike::Identity::parse(text);
  if (identity) return identity;
  return make_field_error(ErrorCode::failed_precondition, field,
                          "the stored value is not valid, so set it again: {}",
                          identity.error().message);
}

Expected<TunnelIdentities> TunnelIdentities::create(const proto::TenantRecord& tenant,
                                                    const proto::TunnelRecord& tunnel) {
  const auto& uploaded_names = tenant.gateway_certificate().names();
  TunnelIdentities identities;
  ASSIGN_OR_RETURN(identities.device, parse_stored_identity("peer_id", tunnel.peer_id()));
  ASSIGN_OR_RETURN(identities.gateway,
                   tunnel.uses_certificates() && !uploaded_names.empty()
                       ? parse_stored_identity("gateway_certificate", uploaded_names[0])
                       : parse_stored_identity("gateway_id", tunnel.gateway_id()));
  return identities;
}

}  // namespace ipsecgw
