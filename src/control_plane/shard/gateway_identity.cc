#include "control_plane/shard/gateway_identity.h"

#include "control_plane/shard/gateway_credentials.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

std::optional<ike::Identity> find_address_identity(const TunnelRecords& records) {
  const proto::FrontendGroupRecord* group =
      records.state.frontend_groups.find_record(records.network.record.frontend_group());
  if (group == nullptr) return std::nullopt;
  return ike::Identity::parse(to_endpoint(group->ike_endpoint()).address.to_string()).value();
}

}  // namespace

void select_responder_identity(const TunnelRecords& records, ike::Policy& policy) {
  policy.alternative_local_id = find_address_identity(records);
  if (policy.alternative_local_id && records.tunnel.record.uses_address_identity()) {
    std::swap(policy.local_id, *policy.alternative_local_id);
  }
}

void select_initiator_identity(const TunnelRecords& records, unsigned refusal_count,
                               ike::Policy& policy) {
  const std::optional<ike::Identity> address = find_address_identity(records);
  if (!address || refusal_count % 2 == 0) return;
  if (policy.select_credential) {
    // Only a tenant without its own certificate has been checked for use of the built-in one.
    const proto::TenantRecord& tenant = get_tenant(records.state, records.tunnel.record.tenant());
    const proto::GatewayCertificate& certificate = tenant.gateway_certificate();
    if (!certificate.names().empty() && !ike::has_name(certificate, *address)) return;
    policy.select_credential = [select = policy.select_credential, address](const auto& /*id*/) {
      return select(address);
    };
  }
  policy.local_id = *address;
  // Every tunnel has this identity, so the device would also delete the IKE SA of another tunnel
  // with the same peer_id (RFC 7296, section 2.4).
  policy.sends_initial_contact = false;
}

}  // namespace ipsecgw
