#include "checker/findings.h"

#include <algorithm>

namespace ipsecgw::checker {
namespace {

void insert_example(std::vector<Incident>& examples, const Incident& incident) {
  examples.insert(std::ranges::upper_bound(examples, incident.time, {}, &Incident::time), incident);
  if (examples.size() > IncidentLog::max_example_count) examples.pop_back();
}

}  // namespace

void IncidentLog::add_incident(const Incident& incident) {
  ++count;
  insert_example(examples, incident);
}

void IncidentLog::merge(const IncidentLog& other) {
  count += other.count;
  for (const Incident& incident : other.examples) insert_example(examples, incident);
}

void DelayBaseline::complete_measurement() {
  if (!delay) delay = std::min(samples.get_quantile(quantile).value_or(0us), max_delay);
}

std::optional<double> Findings::compute_min_tenant_delivery_ratio() const {
  std::optional<double> min_ratio;
  for (const auto& [id, tenant] : tenants) {
    if (const auto ratio = tenant.compute_min_delivery_ratio())
      min_ratio = std::min(min_ratio.value_or(1), *ratio);
  }
  return min_ratio;
}

void Findings::merge(const Findings& other) {
  for (const Direction direction : all_directions) {
    offered[direction].merge(other.offered[direction]);
  }
  delivered.merge(other.delivered);
  sequence_reuses.merge(other.sequence_reuses);
  duplicate_deliveries.merge(other.duplicate_deliveries);
  misdeliveries.merge(other.misdeliveries);
  renegotiations.merge(other.renegotiations);
  exempt_renegotiation_count += other.exempt_renegotiation_count;
  rekey_count += other.rekey_count;
  replayed_packet_count += other.replayed_packet_count;
  unreachable_tunnels.merge(other.unreachable_tunnels);
  timeline.merge(other.timeline);
  fault_losses.merge(other.fault_losses);
  collateral_losses.merge(other.collateral_losses);
  move_losses.merge(other.move_losses);
  other_losses.merge(other.other_losses);
  slow_move_bins.merge(other.slow_move_bins);
  exempt_loss_count += other.exempt_loss_count;
  max_outage.merge(other.max_outage);
  for (const auto& [fault_time, outage] : other.outages) outages[fault_time].merge(outage);
  for (const auto& [time, duration] : other.interruptions) interruptions[time].merge(duration);
  max_move_loss_ratio.merge(other.max_move_loss_ratio);
  min_move_throughput_ratio.merge(other.min_move_throughput_ratio);
  move_pauses.merge(other.move_pauses);
  min_committed_delivery_ratio.merge(other.min_committed_delivery_ratio);
  for (const auto& [id, tenant] : other.tenants) tenants[id].merge(tenant);
  measured_offered.merge(other.measured_offered);
  measured_delivered.merge(other.measured_delivered);
  measured_delays.merge(other.measured_delays);
  starved_tunnel_count += other.starved_tunnel_count;
  if (other.get_baseline_delay() > get_baseline_delay()) baseline = other.baseline;
}

}  // namespace ipsecgw::checker
