#include "shard/tunnel_policy.h"

#include "common/proto_conversion.h"
#include "ike/algorithm_policy.h"
#include "store/tunnel_secrets.h"

namespace ipsecgw {

ike::Policy create_ike_policy(const TunnelRecords& records) {
  const proto::TunnelRecord& tunnel = records.tunnel.record;
  ike::Policy policy{.ike = ike::make_ike_policy(tunnel), .esp = ike::make_esp_policy(tunnel)};
  for (const proto::VxlanRoute& route : records.network.record.routes()) {
    policy.local_prefixes.push_back(to_ip_prefix(route.prefix()));
  }
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    policy.remote_prefixes.push_back(to_ip_prefix(prefix));
  }
  policy.inbound_spis = {make_inbound_spi(records.index, 0), spi_slot_count};
  if (tunnel.child_lifetime_seconds() != 0) {
    policy.child_lifetime = std::chrono::seconds(tunnel.child_lifetime_seconds());
  }
  if (tunnel.ike_lifetime_seconds() != 0) {
    policy.ike_lifetime = std::chrono::seconds(tunnel.ike_lifetime_seconds());
  }
  return policy;
}

Expected<ike::Policy> create_handshake_policy(const TunnelContext& context) {
  const proto::TunnelRecord& tunnel = context.tunnel.record;
  ike::Policy policy = create_ike_policy(context);
  ASSIGN_OR_RETURN(policy.local_id, ike::Identity::parse(tunnel.gateway_id()));
  ASSIGN_OR_RETURN(policy.remote_id, ike::Identity::parse(tunnel.peer_id()));
  if (tunnel.uses_certificates()) {
    policy.trust = create_trust_policy(context.state, tunnel.tenant());
    ASSIGN_OR_RETURN(policy.select_credential, context.services.gateway_credentials.create_selector(
                                                   tunnel.tenant(), tunnel.gateway_id(),
                                                   context.network.record.frontend_group()));
  } else {
    ASSIGN_OR_RETURN(policy.psk, decrypt_psk(context.services.controller.master_key, tunnel));
  }
  return policy;
}

}  // namespace ipsecgw
