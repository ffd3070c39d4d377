#include "data_plane/node/tunnel_reporter.h"

#include <absl/container/inlined_vector.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

proto::TunnelPhase get_tunnel_phase(const HostedTunnel& tunnel) {
  if (tunnel.ownership.get_phase() == OwnershipPhase::idle) return proto::TUNNEL_PHASE_RELEASED;
  return tunnel.is_activation_committed ? proto::TUNNEL_PHASE_ACTIVE
                                        : proto::TUNNEL_PHASE_ACQUIRING;
}

// Returns whether every device that gets outbound packets has sent a packet, on any of its SAs,
// since the previous call.
bool take_received_flags(HostedTunnel& tunnel) {
  absl::InlinedVector<Endpoint, 2> senders;
  const auto is_sender = [&](const InstalledSa& sa) {
    return std::ranges::count(senders, sa.get_ike_peer()) != 0;
  };
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    if (child.sa->take_received_flag() && !is_sender(*child.sa)) {
      senders.push_back(child.sa->get_ike_peer());
    }
  }
  return !senders.empty() && std::ranges::all_of(tunnel.sas.get_children(), [&](const auto& child) {
    return !child.sa->is_outbound_enabled() || is_sender(*child.sa);
  });
}

}  // namespace

void TunnelReporter::report_tunnel(const HostedTunnel& tunnel) {
  const bool is_committing = tunnel.session.has_unfinished_commit() || !tunnel.sas.is_registered();
  if (tunnel.is_forwarding() && is_committing) return;
  batch_.answers.push_back(make_status(tunnel));
}

void TunnelReporter::report_discard(TunnelIndex index, Epoch epoch) {
  batch_.answers.push_back(make_status(index, epoch, proto::TUNNEL_PHASE_DISCARDED));
}

void TunnelReporter::report_record(const proto::RecordRequest& request) {
  proto::RecordResponse& response = batch_.record_responses.emplace_back();
  *response.mutable_request() = request;
  if (const HostedTunnel* tunnel = tunnels_.find_tunnel(request.tunnel_index())) {
    response.set_encrypted_record(tunnel->session.find_encrypted_record(request.record_id()));
  }
}

void TunnelReporter::scan_tunnels(TimePoint current_time) {
  if (current_time < scan_time_) return;
  const bool is_finished = tunnels_.visit_next_tunnels(
      last_scanned_index_, [this](HostedTunnel& tunnel) { scan_tunnel(tunnel); });
  if (is_finished) scan_time_ = current_time + status_scan_interval;
}

void TunnelReporter::scan_tunnel(HostedTunnel& tunnel) {
  // A controller confirms or discards it.
  if (tunnel.ownership.is_takeover() && tunnel.ownership.get_phase() != OwnershipPhase::idle) {
    batch_.alerts.push_back(make_status(tunnel));
  }
  if (tunnel.is_acquiring()) return;
  keepalives_.scan_tunnel(tunnel);
  const bool has_received = take_received_flags(tunnel);
  mtu_prober_.scan_tunnel(tunnel, has_received);
  const bool has_peer_moved = std::ranges::any_of(
      tunnel.sas.get_children(), [](const auto& child) { return child.sa->has_peer_moved(); });
  const bool is_peer_silent =
      tunnel.peer.finish_scan(tunnel.settings, !tunnel.sas.is_empty(), has_received);
  const bool has_sa_alert =
      has_peer_moved || std::ranges::any_of(tunnel.sas.get_children(), [&](const auto& child) {
        return child.sa->is_lost() || child.sa->is_expiring(tunnel.settings.child_lifetime_bytes);
      });
  if (is_peer_silent || has_sa_alert || tunnel.ownership.get_phase() == OwnershipPhase::idle) {
    batch_.alerts.emplace_back(make_status(tunnel)).set_is_peer_silent(is_peer_silent);
  }
}

proto::TunnelStatus TunnelReporter::make_status(TunnelIndex index, Epoch epoch,
                                                proto::TunnelPhase phase) const {
  proto::TunnelStatus status;
  status.set_tunnel_index(index);
  status.set_epoch(epoch);
  *status.mutable_worker() = to_proto(worker_);
  status.set_phase(phase);
  return status;
}

proto::TunnelStatus TunnelReporter::make_status(const HostedTunnel& tunnel) const {
  proto::TunnelStatus status =
      make_status(tunnel.index, tunnel.ownership.get_acquired_epoch(), get_tunnel_phase(tunnel));
  status.set_tunnel_uid(tunnel.uid);
  if (status.phase() == proto::TUNNEL_PHASE_RELEASED)
    status.set_fence(tunnel.ownership.get_fence());
  status.set_spec_revision(tunnel.settings.revision);
  status.set_is_takeover(tunnel.ownership.is_takeover());
  if (status.phase() != proto::TUNNEL_PHASE_ACTIVE) {
    status.set_sa_set_version(tunnel.session.get_newest_name().version);
    status.set_missing_record_id(tunnel.session.get_missing_record_id());
    return status;
  }
  status.set_sa_set_version(tunnel.session.get_published_name().version);
  status.set_record_id(tunnel.session.get_published_name().record_id);
  status.set_lineage(tunnel.tenures.get_lineage());
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    const SaId sa_id = child.sa->get_id();
    if (child.sa->is_lost() && child.sa->get_origin().lineage == status.lineage()) {
      status.add_lost_sa_ids(sa_id);
      status.set_deletion_watermark(tunnel.tenures.get_deletion_watermark());
    }
    if (child.sa->is_expiring(tunnel.settings.child_lifetime_bytes))
      status.add_expiring_sa_ids(sa_id);
    if (child.sa->has_expired(tunnel.settings.child_lifetime_bytes))
      status.add_expired_sa_ids(sa_id);
    if (child.sa->has_peer_moved() && !status.has_observed_peer()) {
      *status.mutable_observed_peer() = to_proto(child.sa->get_peer());
      status.set_moved_sa_id(sa_id);
    }
  }
  return status;
}

}  // namespace ipsecgw
