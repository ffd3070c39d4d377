#include "api/tunnel_events.h"

#include <nlohmann/json.hpp>

#include "api/timestamp.h"
#include "api/tunnel_status_fields.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

struct Advice {
  std::string_view cause;  // An event's kind, or the IKE notification that starts its message.
  std::string_view text;
};

constexpr auto advice_table = std::to_array<Advice>({
    {"wrong_key", "Give the device the pre-shared key that `tunnel device-config` prints."},
    {"identity_mismatch", "Set the device's local identity to the tunnel's peer_id."},
    {"ambiguous_identity", "Set the device's remote identity to its tunnel's gateway_id."},
    {"wrong_gateway_address", "Set the device's remote address to the tunnel's gateway_address."},
    {"certificate_expired", "Renew that certificate, or correct the clock of its authority."},
    {"certificate_revoked", "Give the device a new certificate."},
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
     "Check that the device's remote identity is the tunnel's gateway_id, and that it uses the "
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
    {"NO_ADDITIONAL_SAS", "Configure fewer and wider subnets on the device."},
    {"INVALID_KE_PAYLOAD", "A device normally retries at once. If not, make that group its first."},
});

Json find_advice(const proto::TunnelEvent& event) {
  for (const auto& [cause, text] : advice_table) {
    if (event.kind() == cause || event.message().starts_with(cause)) return text;
  }
  return nullptr;
}

Json describe_event(const proto::TunnelEvent& event) {
  return {{"kind", event.kind()},
          {"message", event.message()},
          {"advice", find_advice(event)},
          {"is_authenticated", event.is_authenticated()},
          {"count", event.count()},
          {"first_time", format_timestamp(event.first_unix_milliseconds())},
          {"last_time", format_timestamp(event.last_unix_milliseconds())}};
}

}  // namespace

Json list_tunnel_events(const ClusterState& state, TunnelIndex index) {
  Json events = Json::array();
  const proto::TunnelEventsRecord* record = state.tunnel_events.find_record(index);
  // A release without events deletes a tunnel but not this record, and the index is then reused.
  if (record != nullptr && record->tunnel_uid() == state.tunnels.find_record(index)->uid()) {
    for (const proto::TunnelEvent& event : record->events())
      events.push_back(describe_event(event));
  }
  return Json{{"state", get_tunnel_state(state, index)}, {"events", std::move(events)}};
}

}  // namespace ipsecgw
