#include "data_plane/node/tunnel_reporter.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

proto::TunnelPhase get_tunnel_phase(const HostedTunnel& tunnel) {
  if (tunnel.is_acquiring()) return proto::TUNNEL_PHASE_ACQUIRING;
  return tunnel.ownership.get_phase() == OwnershipPhase::active ? proto::TUNNEL_PHASE_ACTIVE
                                                                : proto::TUNNEL_PHASE_RELEASED;
}

// Returns true once per dpd_delay without a received packet, and once per silence timeout after a
// sent packet that no received one follows.
bool detect_silent_peer(HostedTunnel& tunnel) {
  if (std::exchange(tunnel.has_sent, false) || tunnel.unanswered_scan_count > 0) {
    ++tunnel.unanswered_scan_count;
  }
  const bool has_dpd_delay = tunnel.dpd_delay_seconds != 0 && !tunnel.children.empty();
  if (has_dpd_delay) ++tunnel.silent_scan_count;
  const Duration unanswered_time = tunnel.unanswered_scan_count * status_scan_interval;
  const bool is_silent =
      (has_dpd_delay &&
       tunnel.silent_scan_count * status_scan_interval >= tunnel.dpd_delay_seconds * 1s) ||
      (!has_dpd_delay && unanswered_time >= peer_silence_timeout) ||
      (tunnel.has_route_priority && unanswered_time >= redundant_peer_silence_timeout);
  const bool has_received = std::exchange(tunnel.has_received, false);
  if (is_silent || has_received) tunnel.silent_scan_count = tunnel.unanswered_scan_count = 0;
  return is_silent && !has_received;
}

}  // namespace

void TunnelReporter::report_tunnel(const HostedTunnel& tunnel) {
  if (tunnel.is_forwarding() && tunnel.registered_sa_set_version != tunnel.sa_set_version) return;
  batch_.answers.push_back(make_status(tunnel));
}

void TunnelReporter::report_discard(TunnelIndex index, Epoch epoch) {
  batch_.answers.push_back(make_status(index, epoch, proto::TUNNEL_PHASE_DISCARDED));
}

void TunnelReporter::scan_tunnels(TimePoint current_time) {
  if (current_time < scan_time_) return;
  const bool is_finished = tunnels_.visit_next_tunnels(
      last_scanned_index_, [this](HostedTunnel& tunnel) { scan_tunnel(tunnel); });
  if (is_finished) scan_time_ = current_time + status_scan_interval;
}

void TunnelReporter::scan_tunnel(HostedTunnel& tunnel) {
  if (tunnel.is_acquiring()) return;
  keepalives_.scan_tunnel(tunnel);
  const bool is_peer_silent = detect_silent_peer(tunnel);
  const bool has_peer_moved = std::ranges::any_of(
      tunnel.children, [](const auto& child) { return child.sa->has_peer_moved(); });
  tunnel.unanswered_report_count = has_peer_moved ? tunnel.unanswered_report_count + 1 : 0;
  const bool has_sa_alert =
      has_peer_moved || std::ranges::any_of(tunnel.children, [&](const auto& child) {
        return child.sa->is_expiring(tunnel.child_lifetime_bytes);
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
  status.set_spec_revision(tunnel.spec_revision);
  if (status.phase() != proto::TUNNEL_PHASE_ACTIVE) {
    status.set_sa_set_version(tunnel.sa_set_version);
    return status;
  }
  status.set_sa_set_version(tunnel.registered_sa_set_version);
  for (const HostedTunnel::Child& child : tunnel.children) {
    const SaId sa_id = child.sa->get_id();
    if (child.sa->is_expiring(tunnel.child_lifetime_bytes)) status.add_expiring_sa_ids(sa_id);
    if (child.sa->has_expired(tunnel.child_lifetime_bytes)) status.add_expired_sa_ids(sa_id);
    if (child.sa->has_peer_moved() && !status.has_observed_peer()) {
      *status.mutable_observed_peer() = to_proto(child.sa->get_peer());
    }
  }
  return status;
}

}  // namespace ipsecgw
