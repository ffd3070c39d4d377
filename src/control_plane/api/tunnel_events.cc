#include "control_plane/api/tunnel_events.h"

#include <nlohmann/json.hpp>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/fields/tunnel_coverage_fields.h"
#include "control_plane/api/fields/tunnel_status_fields.h"
#include "control_plane/store/reconnections.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::string_view silent_device_advice =
    "No failure is recorded. Check that the device reaches gateway_address, uses IKEv2 with "
    "allowed "
    "algorithms, and has peer_id and gateway_id as its local and remote identity.";

constexpr std::string_view reconnection_advice =
    "The gateway has discarded the tunnel's SAs in a restore or repair, and the device is not at "
    "fault. It returns when it answers the gateway's handshake, or when its own liveness check "
    "times "
    "out. Restarting its connection ends the wait.";

constexpr std::string_view disabled_tunnel_advice =
    "The tunnel is disabled. `tunnel update --disabled false` lets its device connect again.";

struct Advice {
  std::string_view cause;  // An event's kind, or the IKE notification that starts its message.
  std::string_view text;
};

constexpr auto advice_table = std::to_array<Advice>({
    {"wrong_key", "Give the device the pre-shared key that `tunnel device-config` prints."},
    {"wrong_ppk",
     "Give the device the ppk and the other credentials that `tunnel device-config` prints."},
    {"ppk_missing", "Give the device the tunnel's ppk and ppk_id, or remove the ppk."},
    {"unexpected_ppk",
     "Set the device's key with `tunnel update --ppk-file`, or make it optional on the device. An "
     "endpoint has no ppk."},
    {"ml_kem_missing",
     "Make the device offer ML-KEM-768 or ML-KEM-1024 as its one additional key exchange for IKE, "
     "or set post_quantum to preferred."},
    {"child_requests_stopped",
     "Make the device create its child SAs itself, or check that its PFS setting agrees with "
     "esp_groups. `tunnel reset` makes the gateway request missing child SAs again."},
    {"tunnel_disabled", disabled_tunnel_advice},
    {"ikev1", "Set the device to IKEv2."},
    {"unexpected_certificate",
     "Make the device use the pre-shared key, or set the tunnel's authentication to certificate."},
    {"identity_mismatch", "Set the device's local identity to the tunnel's peer_id."},
    {"ambiguous_identity", "Set the device's remote identity to its tunnel's gateway_id."},
    {"shared_key", "Give the tunnel and its device a new, random pre-shared key."},
    {"unverified_identity",
     "Set the device's remote identity to its tunnel's gateway_id, or ask an operator to add the "
     "peer_id to the tenant's verified_identities."},
    {"wrong_gateway_address", "Set the device's remote address to the tunnel's gateway_address."},
    {"authentication_expired",
     "Make the device reauthenticate more often than the tunnel's reauth_lifetime, or raise that."},
    {"unusable_peer_address", "Set the tunnel's peer_address to the device's public address."},
    {"sas_discarded", reconnection_advice},
    {"reconnection_timeout", "Restart the device's connection, which may still use the old SAs."},
    {"routes_withdrawn",
     "Check the device and its link. Other tunnels carry its prefixes meanwhile."},
    {"bgp_closed",
     "If the session stays down, compare the device's AS numbers, neighbor address and hold time "
     "with `tunnel device-config`."},
    {"bgp_prefix_limit", "Announce fewer prefixes, or raise the tunnel's bgp_max_prefixes."},
    {"bgp_route_rejected",
     "Stop announcing the prefix, or change the tunnel's bgp_allowed_prefixes. `tunnel routes` "
     "lists refused routes."},
    {"bgp_malformed_update", "Check the attributes that the device sets on its routes."},
    {"certificate_expired", "Renew that certificate, or correct the clock of its authority."},
    {"certificate_revoked", "Give the device a new certificate."},
    {"revocation_list_stale",
     "Upload the current lists with `tenant update --revocation-lists-file`."},
    {"certificate_untrusted",
     "Add the authority with `tenant update --ca-certificates-file`. Each intermediate authority "
     "must be in that file, or be sent by the device."},
    {"certificate_mismatch",
     "Set the tunnel's peer_id and the device's local identity to the subject or a subject "
     "alternative name of the device's certificate."},
    {"certificate_missing", "Make the device authenticate with a certificate and always send it."},
    {"certificate_invalid",
     "Give the device a certificate for digital signatures that is signed with SHA-2, and its key: "
     "RSA of 2048 to 4096 bits, P-256, P-384 or P-521."},
    {"authentication_failed",
     "Check that the device's local identity is the tunnel's peer_id, "
     "that its remote identity is the tunnel's gateway_id, and that it uses the "
     "same pre-shared key in both directions. With certificates, it must trust `tenant gateway-ca` "
     "or the issuer of the tenant's gateway_certificate."},
    {"peer_unresponsive",
     "Check that the device runs, and that UDP ports 500 and 4500 are open in both directions."},
    {"NO_PROPOSAL_CHOSEN",
     "Make the device offer only allowed algorithms, or allow the device's with `tunnel update`: "
     "the --ike-* options for a proposal that has a PRF, and otherwise the --esp-* options."},
    {"TS_UNACCEPTABLE",
     "Set the device's local subnets to the tunnel's remote_prefixes (shown as remote), and its "
     "remote subnets to the network's prefixes (shown as local)."},
    {"NO_ADDITIONAL_SAS",
     "Reconnect the device, which replaces the child SAs of added prefixes, or configure fewer "
     "and wider subnets on it."},
    {"INVALID_KE_PAYLOAD", "A device normally retries at once. If not, make that group its first."},
});

// It takes precedence over advice_table.
constexpr auto sign_in_advice_table = std::to_array<Advice>({
    {"wrong_password", "Type the password again, or set one with `user update --password-file`."},
    {"unknown_user", "Correct the name on the laptop, or the user's name or certificate_id."},
    {"access_denied", "Check is_revoked, networks and has_password in `user show`."},
    {"too_many_failures", "Wait one minute, and then sign in with the right password."},
    {"eap_failed", "Make the laptop use EAP-MSCHAPv2, as `user device-config` does."},
    {"radius_timeout",
     "Check that the server runs, that it has the endpoint's service_address as a client with the "
     "same secret, and that its router sends the address pool to the gateway. A push approval must "
     "arrive within radius_timeout."},
    {"radius_rejected", "The server's log has the reason."},
    {"radius_invalid_reply",
     "Make the server use an EAP method that provides keys, such as MSCHAPv2, PEAP or TLS, and "
     "check its reply attributes."},
    {"radius_busy", "Check that the server answers. The laptop repeats its request."},
    {"radius_accounting_failed",
     "Enable accounting on the port after the server's own, or set radius_accounting to false."},
    {"radius_request_discarded",
     "Check the server's secret for Disconnect-Requests, and its clock."},
    {"no_group",
     "Give the user a group, which a RADIUS server sends as Class or Filter-Id, or add the group "
     "to "
     "the endpoint's group_routes."},
    {"authentication_expired",
     "The RADIUS server's Session-Timeout or the user's certificate ended. Sign in again."},
    {"address_not_requested", "Make the laptop request a virtual IP address."},
    {"no_address", "Add to the endpoint's address_pools, or end a session with `session delete`."},
    {"too_many_sessions",
     "Disconnect another device of the user, end its session with `session delete`, or raise the "
     "user's max_sessions."},
    {"session_refused",
     "Lower the endpoint's committed_rate, end a session, or ask the operator for a higher quota."},
    {"certificate_mismatch",
     "Set the laptop's local identity to the subject or an alternative name of its certificate."},
    {"wrong_gateway_address", "Connect to the address that `user device-config` prints."},
    {"authentication_failed", "Make the laptop trust the output of `tenant gateway-ca`."},
    {"peer_unresponsive",
     "The laptop lost its connection or went to sleep, and can sign in again."},
    {"NO_PROPOSAL_CHOSEN",
     "Install the current `user device-config`, or allow the laptop's algorithms with the --ike-* "
     "and --esp-* options of `endpoint update`."},
    {"TS_UNACCEPTABLE", "Make the laptop propose its virtual address and the endpoint's routes."},
});

Json find_advice(const proto::TunnelEvent& event, std::span<const Advice> overrides) {
  for (const std::span<const Advice> table : {overrides, std::span<const Advice>(advice_table)}) {
    for (const auto& [cause, text] : table) {
      if (event.kind() == cause || event.message().starts_with(cause)) return text;
    }
  }
  return nullptr;
}

Json describe_event(const proto::TunnelEvent& event, std::span<const Advice> overrides = {}) {
  return {{"kind", event.kind()},
          {"message", event.message()},
          {"advice", find_advice(event, overrides)},
          {"is_authenticated", event.is_authenticated()},
          {"count", event.count()},
          {"first_time", format_timestamp(event.first_unix_milliseconds())},
          {"last_time", format_timestamp(event.last_unix_milliseconds())}};
}

}  // namespace

Json list_tunnel_events(const ControllerContext& context, TunnelIndex index) {
  const ClusterState& state = context.state;
  Json events = Json::array();
  const proto::TunnelEventsRecord* record = state.tunnel_events.find_record(index);
  // A release without events deletes a tunnel but not this record, and the index is then reused.
  if (record != nullptr && record->tunnel_uid() == state.tunnels.find_record(index)->uid()) {
    for (const proto::TunnelEvent& event : record->events())
      events.push_back(describe_event(event));
  }
  const std::string_view tunnel_state = get_tunnel_state(context, index);
  const std::string_view coverage = get_tunnel_coverage(state, index);
  Json advice = events.empty() && tunnel_state == "down" ? Json(silent_device_advice) : Json();
  if (coverage == "partial") advice = describe_missing_selectors(state, index);
  if (find_reconnection(state, index) != nullptr) advice = reconnection_advice;
  if (state.tunnels.find_record(index)->is_disabled()) advice = disabled_tunnel_advice;
  return Json{{"state", tunnel_state},
              {"coverage", coverage},
              {"advice", advice},
              {"events", std::move(events)}};
}

Json list_endpoint_events(const ClusterState& state, const proto::RemoteEndpointRecord& endpoint) {
  Json events = Json::array();
  if (const auto* record = state.endpoint_events.find_record(endpoint.vni())) {
    for (const proto::TunnelEvent& event : record->events()) {
      events.push_back(describe_event(event, sign_in_advice_table));
    }
  }
  return Json{{"events", std::move(events)}};
}

}  // namespace ipsecgw
