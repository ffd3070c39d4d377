#include "simulator/availability_monitor.h"

namespace ipsecgw::simulator {

AvailabilityMonitor::AvailabilityMonitor(Cluster& cluster, TunnelFleet& fleet)
    : cluster_(cluster), fleet_(fleet), timer_(cluster.loop) {
  timer_.start_periodic(sample_interval, [this] { check_tunnels(); });
  cluster.network.add_message_observer(
      scope_.bind_callback([this](const Member& sender, const Member& /*recipient*/,
                                  const proto::ControlMessage& message) {
        if (sender.role == Role::controller) observe_handshake(sender, message);
        for (const proto::TunnelStatus& status : message.tunnel_statuses().statuses()) {
          observe_status(status);
        }
      }));
}

// The first child SA of a handshake that its backup continues is rekeyed at once. The fault
// precedes the acknowledgement of that tunnel.
void AvailabilityMonitor::observe_handshake(const Member& sender,
                                            const proto::ControlMessage& message) {
  if (message.has_ike_datagram()) {
    const ike::Header header =
        ike::parse_header(as_byte_span(message.ike_datagram().payload())).value();
    if (header.exchange_type == ike::ExchangeType::ike_sa_init) {
      handshake_origins_.try_emplace(header.responder_spi, sender.incarnation);
    }
  } else if (const proto::ShardMessage& body = message.shard_message();
             !body.half_open_sa().empty()) {
    const auto origin = handshake_origins_.find(
        ike::parse_header(as_byte_span(body.datagram().payload())).value().responder_spi);
    if (origin == handshake_origins_.end() || origin->second == sender.incarnation) return;
    handshake_origins_.erase(origin);
    std::set<TunnelId> tunnels = fleet_.get_open_tunnels();
    std::erase_if(tunnels, [this](TunnelId id) { return fleet_.is_acknowledged(id); });
    add_allowance(std::move(tunnels));
  }
}

// A tunnel's first node can fail before it has registered the lineage. The first child SA is then
// rekeyed at once. That is allowed only if the tunnel was not acknowledged at the failover.
void AvailabilityMonitor::observe_status(const proto::TunnelStatus& status) {
  const ClusterState& state = cluster_.store.get_state();
  const proto::PlacementRecord* placement = state.placements.find_record(status.tunnel_index());
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(status.tunnel_index());
  if (placement == nullptr || tunnel == nullptr || status.lineage() == 0 ||
      status.lineage() == placement->lineage()) {
    return;
  }
  for (const TunnelId id : fleet_.get_open_tunnels()) {
    if (TunnelFleet::get_tunnel_name(id).name == tunnel->name() && !fleet_.is_acknowledged(id) &&
        replaced_lineages_.insert(placement->lineage()).second) {
      add_allowance({id});
    }
  }
}

// A fault can delay a tunnel's first placement until after its IKE_SA_INIT. The first child SA then
// names no lineage, and is rekeyed at once. The fault precedes the acknowledgement of that tunnel.
void AvailabilityMonitor::observe_unplaced_tunnel(TunnelId id) {
  const ClusterState& state = cluster_.store.get_state();
  const auto tunnel = state.get_tunnels_by_name().find(TunnelFleet::get_tunnel_name(id));
  if (tunnel != state.get_tunnels_by_name().end() &&
      state.placements.find_record(tunnel->second) == nullptr &&
      unplaced_tunnels_.insert(id).second) {
    add_allowance({id});
  }
}

void AvailabilityMonitor::allow_one_renegotiation() {
  allowances_.push_back({fleet_.get_open_tunnels(), TimePoint::max()});
}

void AvailabilityMonitor::add_allowance(std::set<TunnelId> tunnels) {
  allowances_.push_back({std::move(tunnels), cluster_.loop.get_time() + checker::outage_limit});
}

void AvailabilityMonitor::check_renegotiations() {
  const checker::IncidentLog& renegotiations = fleet_.get_findings().renegotiations;
  for (; checked_renegotiation_count_ < renegotiations.count; ++checked_renegotiation_count_) {
    // The log names only the tunnels of its first incidents.
    const bool has_example = checked_renegotiation_count_ < renegotiations.examples.size();
    const TunnelId id = has_example ? renegotiations.examples[checked_renegotiation_count_].tunnel
                                    : renegotiations.examples.back().tunnel;
    // P3 never covered a tunnel whose deletion was requested before its acknowledgement.
    if (has_example && fleet_.was_deleted_unacknowledged(id) &&
        excused_tunnels_.insert(id).second) {
      continue;
    }
    const auto allowance = std::ranges::find_if(allowances_, [&](const Allowance& candidate) {
      return cluster_.loop.get_time() <= candidate.deadline &&
             (!has_example || candidate.tunnels.contains(id));
    });
    if (allowance == allowances_.end()) {
      cluster_.trace.report_violation("P3", "the peer of tunnel t{} renegotiated", id);
    } else {
      allowances_.erase(allowance);
    }
  }
}

void AvailabilityMonitor::check_tunnels() {
  Trace& trace = cluster_.trace;
  check_renegotiations();
  const TimePoint current_time = cluster_.loop.get_time();
  for (const TunnelId id : fleet_.get_open_tunnels()) {
    TimePoint& start_time = silence_start_times_.try_emplace(id, current_time).first->second;
    if (!fleet_.is_acknowledged(id)) {
      observe_unplaced_tunnel(id);
      for (Allowance& allowance : allowances_) {
        if (!allowance.tunnels.contains(id)) continue;
        allowance.deadline = std::max(allowance.deadline, current_time + checker::outage_limit);
      }
    }
    if (!fleet_.is_acknowledged(id) || fleet_.has_delivered_since(id, start_time)) {
      start_time = current_time;
      continue;
    }
    // The silence may have begun in the previous interval, and may end in the next one.
    const Duration outage = current_time - start_time + 2 * sample_interval;
    trace.record_outage(outage);
    if (outage > checker::outage_limit) {
      trace.report_violation("P3", "tunnel t{} has not resumed within {:g} s", id,
                             to_seconds(checker::outage_limit));
    }
  }
}

}  // namespace ipsecgw::simulator
