#include "control_plane/shard/tunnel_initiation.h"

#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/store/reconnections.h"
#include "control_plane/store/verified_identities.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Returns the last endpoint of a device whose SAs the gateway has lost. A laptop never responds.
std::optional<Endpoint> find_reconnection_peer(const TunnelRecords& records) {
  const proto::TunnelRecord& tunnel = records.tunnel.record;
  if (records.session.needs_reconnection() && !tunnel.has_remote_session() && !tunnel.is_deleted())
    return to_endpoint(records.session.peer());
  const proto::ReconnectionRecord* reconnection = find_reconnection(records.state, records.index);
  if (reconnection == nullptr) return std::nullopt;
  return to_endpoint(reconnection->peer());
}

}  // namespace

void InitiationSchedule::schedule_attempt(TimePoint current_time, RandomSource& random) {
  if (start_time_ != no_deadline) return;
  const Duration jitter = random.generate_integer<std::uint32_t>() % 500 * 1ms;
  const TimePoint backoff_end_time = last_attempt_time_ + std::max(interval_, min_interval);
  start_time_ = std::max<TimePoint>(current_time + 500ms, backoff_end_time) + jitter;
}

void InitiationSchedule::start_attempt(TimePoint current_time) {
  cancel_attempt();
  last_attempt_time_ = current_time;
  interval_ = std::clamp(2 * interval_, min_interval, max_interval);
}

void InitiationSchedule::reset_backoff() {
  if (std::exchange(interval_, 0s) > min_interval) cancel_attempt();
}

std::optional<IpAddress> find_initiation_address(const TunnelRecords& records) {
  if (records.tunnel.record.is_disabled()) return std::nullopt;
  const std::string& peer_address = records.tunnel.record.peer_address();
  if (!peer_address.empty()) return to_ip_address(peer_address);
  const std::optional<Endpoint> peer = find_reconnection_peer(records);
  return peer ? std::optional(peer->address) : std::nullopt;
}

bool is_reconnection_address(const TunnelRecords& records, const IpAddress& address) {
  const std::optional<Endpoint> peer = find_reconnection_peer(records);
  return peer && peer->address == address;
}

Expected<InitiationPaths> get_initiation_paths(const TunnelContext& context) {
  constexpr std::uint16_t ike_port = 500;
  constexpr std::uint16_t nat_t_port = 4500;
  const IpAddress address = find_initiation_address(context).value();
  const bool is_configured = !context.tunnel.record.peer_address().empty();
  // It may have become an internal one since the scheduler accepted it. A reconnection's address is
  // no tenant's choice, but one that has completed a handshake.
  if (is_configured) RETURN_IF_ERROR(context.services.peer_address_filter.check_address(address));
  const proto::FrontendGroupRecord* group =
      context.state.frontend_groups.find_record(context.network.record.frontend_group());
  if (group == nullptr ||
      to_endpoint(group->ike_endpoint()).address.get_family() != address.get_family()) {
    return make_error(ErrorCode::failed_precondition,
                      "the tunnel has no gateway_address with the IP version of {}",
                      address.to_string());
  }
  // Other tenants' devices trust the built-in authority too, and may accept any name from it.
  const proto::TenantRecord& tenant = get_tenant(context.state, context.tunnel.record.tenant());
  if (context.tunnel.record.uses_certificates() && tenant.gateway_certificate().names().empty() &&
      !has_verified_identity(tenant, address.to_string())) {
    return make_error(ErrorCode::failed_precondition,
                      "the gateway initiates with its built-in certificate only to the tenant's "
                      "verified_identities, to which an operator must add {}",
                      address.to_string());
  }
  if (context.tunnel.record.has_shared_psk() && !context.tunnel.record.uses_certificates()) {
    return make_error(ErrorCode::failed_precondition,
                      "the gateway does not initiate with a peer_id and pre-shared key that "
                      "another tenant has had; give the tunnel a new psk");
  }
  if (!is_configured) {
    // A NAT forwards only the port that the device has used (RFC 7296, section 2.23).
    const Endpoint peer = find_reconnection_peer(context).value();
    const ike::Path path{to_endpoint(group->nat_t_endpoint()), peer, /*is_nat_t_port=*/true};
    if (peer.port != ike_port) return InitiationPaths{path, path};
  }
  return InitiationPaths{
      {to_endpoint(group->ike_endpoint()), {address, ike_port}},
      {to_endpoint(group->nat_t_endpoint()), {address, nat_t_port}, /*is_nat_t_port=*/true}};
}

}  // namespace ipsecgw
