#include "data_plane/rate_control/flow_table.h"

#include <bit>
#include <numeric>
#include <utility>

#include "data_plane/packet_io/ingress_rules.h"
#include "data_plane/rate_control/congestion_detector.h"
#include "shared/capacity/max_min_share.h"

namespace ipsecgw {
namespace {

// Random sampling at exactly the committed rate would often fall short of it.
constexpr double commitment_margin = 1.25;
// Of a flow without a commitment that the front end drops anyway, it reads only enough to notice
// when that changes.
constexpr double accepted_rate_margin = 2;
constexpr double probe_packets_per_second = 1000;
// One of many filtered flows needs several intervals to yield this many messages.
constexpr double min_sample_count = 16;
constexpr Duration max_sample_duration = 100ms;
// With a correct estimate, 2% of the gaps between samples are as long as this many mean gaps.
constexpr double min_missing_message_count = 4;

// Rounds up to three significant bits, so that rules change less often and share instructions.
std::uint16_t to_pass_limit(double probability) {
  const auto limit = static_cast<std::uint16_t>(probability * UINT16_MAX);
  return static_cast<std::uint16_t>(limit | (std::bit_ceil(limit + 1U) - 1) >> 3U);
}

}  // namespace

// An overestimate drops committed packets, and also the samples that would correct it. So a
// long gap between samples lowers the estimate to the rate that one message would have indicated.
void FlowTable::Flow::correct_overestimate(Duration interval) {
  if (std::exchange(measurement.has_new_sample, false)) {
    measurement.silent_pass_seconds = 0;
    return;
  }
  measurement.silent_pass_seconds += to_seconds(interval) * (pass_limit + 1) / (UINT16_MAX + 1);
  const double expected_message_count =
      rates.offered * measurement.silent_pass_seconds / mean_segment_count;
  if (expected_message_count < min_missing_message_count) return;
  rates.offered /= expected_message_count;
  measurement.counts.offered /= expected_message_count;
}

void FlowTable::Flow::update_rates(Duration interval) {
  measurement.duration += interval;
  if (pass_limit != max_pass_limit && committed_rate > 0) correct_overestimate(interval);
  const Traffic& counts = measurement.counts;
  if (measurement.message_count > 0) {
    mean_segment_count = measurement.datagram_count / measurement.message_count;
  }
  // Over a short interval, a single packet would look like a flood.
  const bool is_provisional = pass_limit == max_pass_limit &&
                              measurement.datagram_count < min_sample_count &&
                              measurement.duration < CongestionDetector::interval;
  // The queue of this flow may have advanced further than the slowest one.
  const double seconds =
      to_seconds(std::max(is_provisional ? CongestionDetector::interval : measurement.duration,
                          measurement.last_arrival_time - measurement.first_arrival_time));
  // A burst that has ended must not count as a rate. An aggregate may have many commitments.
  const bool has_burst_ended =
      aggregate != 0 && (measurement.is_commitment_exceeded || pass_limit != max_pass_limit);
  if (has_burst_ended) rates.committed = std::min(rates.committed, committed_rate);
  double offered_rate = counts.offered / seconds;
  if (pass_limit != max_pass_limit && measurement.message_count < min_sample_count) {
    if (measurement.is_provisional) rates.offered = std::max(rates.offered, offered_rate);
    const double expected_count = rates.offered * seconds * pass_limit / UINT16_MAX;
    if (expected_count < min_sample_count * mean_segment_count) {
      if (measurement.duration < max_sample_duration) return;
      offered_rate = std::midpoint(offered_rate, rates.offered);
    }
  }
  rates = {offered_rate, counts.accepted / seconds, counts.committed / seconds};
  if (has_burst_ended) rates.committed = std::min(rates.committed, committed_rate);
  if (counts.committed == measurement.datagram_count) {
    // The commitment would also have covered datagrams that the kernel dropped.
    rates.committed = std::max(rates.committed, std::min(offered_rate, committed_rate));
  }
  measurement.is_provisional = is_provisional;
  if (!is_provisional) measurement = {};
}

double FlowTable::Flow::get_reserved_rate() const {
  return std::min(rates.offered, commitment_margin * rates.committed);
}

double FlowTable::Flow::get_excess_demand() const {
  if (committed_rate > 0) return rates.offered - get_reserved_rate();
  const double useful_rate = accepted_rate_margin * rates.accepted + probe_packets_per_second;
  return std::min(rates.offered, useful_rate) - get_reserved_rate();
}

void FlowTable::add_sample(const FlowSample& sample) {
  auto position = flows_.find(sample.flow);
  if (position == flows_.end()) {
    position = flows_.try_emplace(sample.aggregate).first;
    if (position->second.member_count < max_flows_per_aggregate) {
      ++position->second.member_count;
      position = flows_.emplace(sample.flow, Flow{.aggregate = sample.aggregate}).first;
    }
  }
  Flow& flow = position->second;
  flow.network = sample.network;
  Measurement& measurement = flow.measurement;
  if (sample.committed_rate > 0) {
    flow.committed_rate = sample.committed_rate;
    measurement.is_commitment_exceeded |= sample.is_accepted && !sample.is_committed;
  }
  if (measurement.datagram_count == 0) measurement.first_arrival_time = sample.arrival_time;
  measurement.last_arrival_time = sample.arrival_time;
  measurement.has_new_sample = true;
  ++measurement.datagram_count;
  measurement.message_count += sample.is_first_segment ? 1 : 0;
  measurement.counts.offered += sample.weight;
  measurement.counts.accepted += sample.is_accepted ? 1 : 0;
  measurement.counts.committed += sample.is_committed ? 1 : 0;
}

void FlowTable::finish_interval(Duration interval, TimePoint current_time) {
  absl::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    const bool is_idle = flow.measurement.datagram_count == 0 && flow.member_count == 0 &&
                         current_time >= flow.expiry_time;
    if (is_idle && flow.aggregate != 0) --flows_.at(flow.aggregate).member_count;
    return is_idle;
  });
  for (auto& [id, flow] : flows_) flow.update_rates(interval);
}

void FlowTable::set_pass_limits(double spare_rate) {
  absl::flat_hash_map<Vni, std::vector<double>> flow_demands;
  for (const auto& [id, flow] : flows_) {
    const double demand = flow.get_excess_demand();
    if (demand > 0) flow_demands[flow.network].push_back(demand);
  }
  std::vector<double> network_demands;
  for (const auto& [network, demands] : flow_demands) {
    network_demands.push_back(std::reduce(demands.begin(), demands.end()));
  }
  const double network_share = compute_max_min_share(std::move(network_demands), spare_rate);
  absl::flat_hash_map<Vni, double> flow_shares;
  for (auto& [network, demands] : flow_demands) {
    flow_shares[network] = compute_max_min_share(std::move(demands), network_share);
  }
  for (auto& [id, flow] : flows_) {
    const double demand = flow.get_excess_demand();
    const double rate =
        flow.get_reserved_rate() + (demand > 0 ? std::min(demand, flow_shares[flow.network]) : 0);
    flow.pass_limit = to_pass_limit(rate < flow.rates.offered ? rate / flow.rates.offered : 1);
  }
}

std::vector<std::uint64_t> FlowTable::make_rules(double spare_rate, TimePoint current_time) {
  set_pass_limits(spare_rate);
  std::vector<std::pair<double, std::uint64_t>> ranked_rules;
  for (auto& [id, flow] : flows_) {
    const Flow& aggregate = flow.aggregate == 0 ? flow : flows_.at(flow.aggregate);
    // In a filtered aggregate, even a flow that passes in full needs a rule.
    if (std::min(flow.pass_limit, aggregate.pass_limit) == max_pass_limit) continue;
    if (flow.pass_limit != max_pass_limit || flow.rates.committed > 0) {
      flow.expiry_time = current_time + overload_timeout;
    }
    ranked_rules.emplace_back(flow.rates.offered, id | flow.pass_limit);
  }
  std::ranges::sort(ranked_rules, std::greater());
  std::vector<std::uint64_t> rules(
      std::min<std::size_t>(ranked_rules.size(), max_ingress_rule_count));
  for (std::size_t index = 0; index < rules.size(); ++index) {
    rules[index] = ranked_rules[index].second;
  }
  std::ranges::sort(rules);
  return rules;
}

}  // namespace ipsecgw
