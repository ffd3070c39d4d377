#include "data_plane/frontend/frontend_policy.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FrontendPolicy::FrontendPolicy(const proto::FrontendRecord& frontend,
                               AddressLocation address_location, Duration failure_timeout,
                               TimePoint start_time)
    : address_location_(address_location),
      liveness_(failure_timeout, start_time),
      health_(liveness_.get_timings().health_lifetime),
      ingress_(liveness_.get_timings().ingress_timeout) {
  report_.set_group(frontend.group().name());
  report_.set_machine_address(frontend.link_endpoint().address());
  report_.set_token(make_probe_token(to_incarnation_id(frontend.incarnation())));
  for (std::size_t index = 0; index < edge_side_count; ++index) report_.add_sides();
}

FrontendPolicy::Observation FrontendPolicy::make_observation(const ForwarderEvents& events,
                                                             const FrontendControl& control,
                                                             const PacketCounters& counters) {
  return {.status = {.has_controller = control.has_responsive_controller(),
                     .has_current_table = control.has_current_table(),
                     .node_count = events.node_count,
                     .responsive_node_count = events.responsive_node_count},
          .inputs = events.edge_inputs,
          .sent_count = counters.sent_to_peers.get_value() + counters.sent_to_tenants.get_value(),
          .overflow_count = counters.drops.get_count(DropReason::receive_buffer_full) +
                            counters.drops.get_count(DropReason::above_fair_share)};
}

bool FrontendPolicy::is_directive_expired() const {
  return liveness_.get_silence(directive_time_) >= liveness_.get_timings().edge_directive_lifetime;
}

void FrontendPolicy::handle_directive(const proto::EdgeDirective& directive) {
  // A restore of the store or a rollback of the release can lower the epoch of the real scheduler.
  if (directive.scheduler_epoch() < directive_.scheduler_epoch() && !is_directive_expired()) return;
  if (directive.has_failed_link() && !directive_.has_failed_link()) {
    log_warning("probes fail on an outside link, so other machines take the traffic");
  }
  directive_ = directive;
  directive_time_ = liveness_.get_observed_time();
}

FrontendPolicy::Decision FrontendPolicy::handle_observation(const Observation& observation,
                                                            TimePoint current_time) {
  liveness_.advance_time(current_time);
  // Only the scheduler knows whether another machine still carries the traffic.
  if (is_directive_expired()) directive_.clear_has_failed_link();
  HealthChecks::Status status = observation.status;
  has_opened_edge_ |= status.is_edge_open;
  Decision decision{.is_ready = status.is_edge_open && status.reaches_most_nodes() &&
                                !observation.is_stopping};
  // An open edge carries on with an old table, but a closed one would only take packets from
  // others.
  const bool awaits_table = has_opened_edge_ && !status.is_edge_open && !status.has_current_table;
  decision.is_edge_withdrawn =
      observation.has_healthy_sibling && (!status.reaches_most_nodes() || awaits_table);

  decision.is_yielding = observation.is_stopping || directive_.has_failed_link();
  status.is_edge_open &= !decision.is_yielding;
  health_.set_status(status, current_time);

  // Output follows input, so that whatever moves the addresses moves both directions.
  ingress_.record_interval(std::ranges::any_of(observation.inputs, &EdgeInput::has_traffic),
                           observation.sent_count, current_time);
  decision.is_standby =
      decision.is_yielding || !decision.is_ready || observation.has_lost_routers ||
      (address_location_ == AddressLocation::one_machine && !observation.holds_virtual_addresses) ||
      (address_location_ == AddressLocation::load_balancer &&
       ingress_.has_lost_ingress(current_time));

  if (address_location_ == AddressLocation::every_machine || !observation.status.is_edge_open) {
    return decision;
  }
  *decision.report.emplace().mutable_edge_report() = make_report(observation, decision.is_ready);
  for (const proto::EdgeProbeTarget& target : directive_.targets()) {
    decision.probes.push_back(make_edge_probe(report_.token(), target));
  }
  return decision;
}

proto::EdgeReport FrontendPolicy::make_report(const Observation& observation, bool is_ready) {
  // A firewall that passes probes to the virtual addresses may block those to the machine's own.
  const bool has_untested_endpoints = report_.holds_virtual_addresses() &&
                                      !observation.holds_virtual_addresses &&
                                      !directive_.has_failed_link();
  report_.set_is_ready(is_ready);
  report_.set_holds_virtual_addresses(observation.holds_virtual_addresses);
  report_.set_has_overflow(std::exchange(overflow_count_, observation.overflow_count) !=
                           observation.overflow_count);
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    proto::EdgeSideReport& side = *report_.mutable_sides(static_cast<int>(index));
    const auto& [tokens, has_traffic] = observation.inputs[index];
    side.clear_probe_endpoint();
    if (const auto& endpoint = observation.probe_endpoints[index]) {
      *side.mutable_probe_endpoint() = to_proto(*endpoint);
    }
    side.mutable_prober_tokens()->Assign(tokens.begin(), tokens.end());
    side.set_has_traffic(has_traffic);
    side.set_has_received_probe(!has_untested_endpoints &&
                                (side.has_received_probe() || !tokens.empty()));
  }
  return report_;
}

}  // namespace ipsecgw
