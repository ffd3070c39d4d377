#include "data_plane/frontend/frontend_policy.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FrontendPolicy::FrontendPolicy(const proto::FrontendRecord& frontend,
                               AddressLocation address_location, Duration failure_timeout,
                               TimePoint start_time)
    : frontend_(frontend),
      address_location_(address_location),
      health_(LivenessTimings(failure_timeout).health_lifetime),
      ingress_(LivenessTimings(failure_timeout).ingress_timeout),
      prober_(to_incarnation_id(frontend.incarnation()), Role::frontend, failure_timeout,
              start_time) {}

FrontendPolicy::Observation FrontendPolicy::make_observation(const ForwarderEvents& events,
                                                             const FrontendControl& control,
                                                             const PacketCounters& counters) {
  return {.status = {.has_controller = control.has_responsive_controller(),
                     .has_current_table = control.has_current_table(),
                     .node_count = events.node_count,
                     .responsive_node_count = events.responsive_node_count},
          .input = events.edge_input,
          .sent_count = counters.sent_to_peers.get_value() + counters.sent_to_tenants.get_value(),
          .overflow_count = counters.drops.get_count(DropReason::receive_buffer_full) +
                            counters.drops.get_count(DropReason::above_fair_share)};
}

FrontendPolicy::Decision FrontendPolicy::handle_observation(const Observation& observation,
                                                            TimePoint current_time) {
  HealthChecks::Status status = observation.status;
  has_opened_edge_ |= status.is_edge_open;
  Decision decision{.is_ready = status.is_edge_open && status.reaches_most_nodes() &&
                                !observation.is_stopping};
  // An open edge carries on with an old table, but a closed one would only take packets from
  // others.
  const bool awaits_table = has_opened_edge_ && !status.is_edge_open && !status.has_current_table;
  decision.is_edge_withdrawn =
      observation.has_healthy_sibling && (!status.reaches_most_nodes() || awaits_table);
  decision.round = prober_.start_round(make_report(observation, decision.is_ready), current_time);

  // Only the scheduler knows whether another machine still carries the traffic.
  const proto::EdgeDirective& verdict = prober_.is_directive_expired()
                                            ? proto::EdgeDirective::default_instance()
                                            : prober_.get_directive();
  status.is_edge_open &= !observation.is_stopping && !verdict.is_withdrawn();
  status.has_outside_links = verdict.problem().empty() && observation.interface_problem.empty();
  health_.set_status(status, current_time);
  decision.takes_traffic =
      decision.is_ready && !verdict.is_withdrawn() && observation.interface_problem.empty();

  // Output follows input, so that whatever moves the addresses moves both directions.
  ingress_.record_interval(observation.input.has_traffic, observation.sent_count, current_time);
  // If every front end declines, nodes use all of them, so this needs no scheduler.
  const bool has_lost_side = detect_lost_side(observation.input, decision.round);
  decision.declines_egress = !decision.takes_traffic ||
                             (has_lost_side && prober_.is_directive_expired()) ||
                             observation.is_vrrp_backup ||
                             (address_location_ == AddressLocation::load_balancer &&
                              ingress_.has_lost_ingress(current_time));
  return decision;
}

bool FrontendPolicy::detect_lost_side(const EdgeInput& input, const EdgeProber::Round& round) {
  constexpr int max_unanswered_round_count = 8;
  for (std::optional<int>& count : unanswered_round_counts_) {
    if (count) *count = std::min(*count, max_unanswered_round_count) + 1;
  }
  for (const EdgeProbe& probe : round.probes) {
    if (!probe.path.has_source() &&
        std::ranges::count(input.replies, probe.id.path_id, &ProbeId::path_id) != 0) {
      unanswered_round_counts_.at(probe.path.side_index()) = 0;
    }
  }
  return std::ranges::max(unanswered_round_counts_) > max_unanswered_round_count;
}

proto::EdgeReport FrontendPolicy::make_report(const Observation& observation, bool is_ready) {
  proto::EdgeReport report;
  report.set_group(frontend_.group().name());
  report.set_machine_address(frontend_.link_endpoint().address());
  report.set_is_ready(is_ready);
  report.set_has_overflow(std::exchange(overflow_count_, observation.overflow_count) !=
                          observation.overflow_count);
  report.set_holds_virtual_addresses(address_location_ == AddressLocation::one_machine &&
                                     !observation.is_vrrp_backup);
  report.set_interface_problem(observation.interface_problem);
  if (observation.status.is_edge_open) {
    report.mutable_paths()->Add(observation.paths.begin(), observation.paths.end());
  }
  for (const ProbeId& id : observation.input.replies) {
    proto::EdgeReply& reply = *report.add_replies();
    reply.set_path_id(id.path_id);
    reply.set_sequence_number(id.sequence_number);
  }
  return report;
}

std::vector<proto::EdgePath> list_group_paths(
    const proto::FrontendGroupRecord& group, const PerEdgeSide<std::vector<Endpoint>>& responders) {
  std::vector<proto::EdgePath> paths;
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    for (const Endpoint& responder : responders[index]) {
      proto::EdgePath& path = paths.emplace_back();
      path.set_group(group.name());
      path.set_side_index(static_cast<std::uint32_t>(index));
      *path.mutable_source() =
          index == peer_side_index ? group.nat_t_endpoint() : group.vxlan_endpoint();
      *path.mutable_responder() = to_proto(responder);
    }
  }
  return paths;
}

}  // namespace ipsecgw
