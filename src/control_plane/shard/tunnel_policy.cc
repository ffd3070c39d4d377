#include "control_plane/shard/tunnel_policy.h"

#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/shard/remote_access/remote_session.h"
#include "control_plane/shard/tunnel_initiation.h"
#include "control_plane/store/tunnel_liveness.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

void set_session_policy(const TunnelRecords& records, ike::Policy& policy) {
  const proto::TunnelRecord& tunnel = records.tunnel.record;
  policy.initiates_handshakes = find_initiation_address(records).has_value();
  const proto::FrontendGroupRecord* group =
      records.state.frontend_groups.find_record(records.network.record.frontend_group());
  policy.ike.forces_encapsulation = group == nullptr || !group->accepts_raw_esp();
  policy.requests_missing_children = true;
  policy.peer_has_one_child = tunnel.has_remote_session();
  policy.accepts_partial_coverage = has_bgp(tunnel);
  policy.confirms_liveness = can_share_routes(tunnel);
  if (tunnel.is_deleted()) {
    policy.set_request_timeout(session_closing_timeout);
  } else if (tunnel.dpd_timeout_seconds() != 0) {
    policy.set_request_timeout(std::chrono::seconds(tunnel.dpd_timeout_seconds()));
  }
  if (tunnel.reauth_lifetime_seconds() != 0) {
    policy.authentication_lifetime = std::chrono::seconds(tunnel.reauth_lifetime_seconds());
  }
  policy.former_authentication_lifetime = {
      tunnel.reauth_lifetime_change_count(),
      std::chrono::seconds(tunnel.former_reauth_lifetime_seconds())};
}

}  // namespace

ike::Policy create_ike_policy(const TunnelContext& context) {
  const proto::TunnelRecord& tunnel = context.tunnel.record;
  ike::Policy policy{.ike = ike::make_ike_policy(tunnel), .esp = ike::make_esp_policy(tunnel)};
  policy.local_prefixes = list_split_routes(context);
  ike::TunnelSelectors selectors = context.services.networks.get_selectors(context);
  if (policy.local_prefixes.empty()) policy.local_prefixes = std::move(selectors.gateway_prefixes);
  policy.remote_prefixes = std::move(selectors.device_prefixes);
  set_session_policy(context, policy);
  policy.inbound_spis = {make_inbound_spi(context.index, 0), spi_slot_count};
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
  policy.local_id = ike::Identity::from_domain_name(tunnel.gateway_id());
  policy.remote_id = ike::Identity::from_proto(tunnel.peer_id());
  ASSIGN_OR_RETURN(policy.ppk, decrypt_ppk(context.services.controller.master_key, tunnel));
  policy.ppk_id = ike::get_ppk_id(tunnel);
  if (tunnel.uses_certificates()) {
    policy.trust = context.services.gateway_credentials.share_trust_policy(tunnel.tenant());
    ASSIGN_OR_RETURN(policy.select_credential, context.services.gateway_credentials.create_selector(
                                                   tunnel.tenant(), tunnel.gateway_id(),
                                                   context.network.record.frontend_group()));
  } else {
    ASSIGN_OR_RETURN(policy.psk, decrypt_psk(context.services.controller.master_key, tunnel));
  }
  return policy;
}

}  // namespace ipsecgw
