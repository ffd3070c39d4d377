#include "control_plane/shard/tunnel_lifecycle.h"

#include "control_plane/store/tunnel_liveness.h"

namespace ipsecgw {
namespace {

void report_route_change(const TunnelContext& context, std::optional<bool>& was_withdrawn) {
  const bool is_withdrawn = are_routes_withdrawn(context.tunnel.record, &context.session);
  if (std::exchange(was_withdrawn, is_withdrawn).value_or(is_withdrawn) == is_withdrawn) return;
  TunnelEventLog& log = context.services.telemetry.get_event_log();
  if (is_withdrawn) {
    log.record_event(context.tunnel.record, "routes_withdrawn",
                     context.session.child_sa_count() == 0
                         ? "the tunnel has no child SA"
                         : "the peer does not answer a liveness check",
                     /*is_authenticated=*/true);
  } else if (log.has_events(context.index)) {
    log.record_event(context.tunnel.record, "routes_restored",
                     "the tunnel's routes are in use again", /*is_authenticated=*/true);
  }
}

void report_shared_psk(const TunnelContext& context, std::optional<bool>& was_shared) {
  const proto::TunnelRecord& tunnel = context.tunnel.record;
  const bool is_shared = tunnel.has_shared_psk() && !tunnel.uses_certificates();
  if (std::exchange(was_shared, is_shared) == is_shared || !is_shared) return;
  context.services.telemetry.get_event_log().record_event(
      tunnel, "shared_key",
      "another tenant has had the same peer_id and pre-shared key, so the device must ask for the "
      "tunnel's gateway_id",
      /*is_authenticated=*/true);
}

}  // namespace

TunnelLifecycle::TunnelLifecycle() : service_(std::in_place) {}

TimePoint TunnelLifecycle::reconcile_records(const TunnelContext& context) {
  const TimePoint standby_deadline = standby_.reconcile_records(
      context, service_ ? service_->session.get_committer().find_copied_proposal() : nullptr);
  if (removal_ || context.tunnel.record.is_deleted()) return remove_tunnel(context);
  report_route_change(context, service_->are_routes_withdrawn);
  report_shared_psk(context, service_->has_shared_psk);
  const TimePoint placement_deadline =
      service_->placement.reconcile_records(context, service_->session.has_held_datagrams());
  if (service_->placement.take_sa_set_failure()) service_->session.request_commit(context);
  const TimePoint bgp_deadline = service_->session.get_bgp().reconcile_records(context);
  const TimePoint session_deadline = service_->session.reconcile_records(
      context, service_->placement.is_sa_set_installed(context));
  return std::min({standby_deadline, placement_deadline, bgp_deadline, session_deadline,
                   service_->reconnection.reconcile_records(context)});
}

// A remote client that misses its DELETE signs in again, so its session stays until it has
// answered. That must not delay the reuse of a deleted network's VNI.
TimePoint TunnelLifecycle::remove_tunnel(const TunnelContext& context) {
  TimePoint session_deadline = no_deadline;
  if (service_ && context.tunnel.record.has_remote_session() &&
      !context.session.local_ike_spis().empty() && !context.network.record.tenant().empty()) {
    session_deadline = service_->session.reconcile_records(context, /*is_sa_set_installed=*/true);
  } else if (service_) {
    service_->session.send_delete_requests(context);
    service_.reset();
  }
  if (!removal_) removal_ = std::make_unique<TunnelRemoval>();
  return std::min(session_deadline,
                  removal_->reconcile_records(context, /*keeps_session=*/service_.has_value()));
}

void TunnelLifecycle::handle_status(const TunnelContext& context,
                                    const proto::TunnelStatus& status) {
  if (removal_) {
    removal_->handle_status(context, status);
  } else if (service_->placement.handle_status(context, status)) {
    service_->session.handle_status(context, status);
  }
}

bool TunnelLifecycle::handle_standby_status(const proto::TunnelStatus& status) {
  const bool is_copy_lost = standby_.handle_status(status);
  return (service_ && service_->session.get_committer().handle_standby_status(status)) ||
         is_copy_lost;
}

void TunnelLifecycle::handle_record_response(const TunnelContext& context,
                                             const proto::RecordResponse& response) {
  if (!removal_) service_->session.get_committer().handle_record_response(context, response);
}

void TunnelLifecycle::handle_steer_acknowledgement(const IncarnationId& frontend, Epoch epoch) {
  if (!removal_) service_->placement.handle_steer_acknowledgement(frontend, epoch);
}

void TunnelLifecycle::handle_host_packet(const TunnelContext& context,
                                         const proto::HostPacket& packet) {
  if (!removal_) service_->session.get_bgp().handle_packet(context, packet);
}

bool TunnelLifecycle::handle_ike_message(const TunnelContext& context,
                                         const proto::ShardMessage& message) {
  return service_ && service_->session.handle_message(context, message);
}

}  // namespace ipsecgw
