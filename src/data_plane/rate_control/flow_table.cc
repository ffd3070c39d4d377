#include "data_plane/rate_control/flow_table.h"

#include <array>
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
// Large commitments leave a thread no room for that margin and for committed_rate_factor. The last
// scale removes both.
constexpr std::array overload_scales{1.0, 0.88, 0.76, 0.64};
// Below this many messages per second, the noise of sampling needs the whole margin.
constexpr double min_scaled_message_rate = 2000;
// Merging leaves room for new floods, so that it is not repeated at every interval.
constexpr int merged_rule_count = max_ingress_rule_count / 4;
// Idle flows leave the rest of max_flows_with_conforming to new ones.
constexpr int max_flows_with_idle = 3 * FlowTable::max_flows_per_aggregate;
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

double FlowTable::Flow::get_pass_rate() const {
  return rates.offered * (pass_limit + 1) / (UINT16_MAX + 1);
}

void FlowTable::Flow::merge_member(const Flow& member) {
  --member_count;
  network = member.network;
  rates = {rates.offered + member.rates.offered, rates.accepted + member.rates.accepted,
           rates.committed + member.rates.committed};
  committed_rate = std::max(committed_rate, member.committed_rate);
  measurement = {};
}

bool FlowTable::Flow::can_add_member(const FlowSample& sample) const {
  const bool is_spared = sample.is_tunnel_conforming && pass_limit != max_pass_limit;
  return !is_merged &&
         member_count < (is_spared ? max_flows_with_conforming : max_flows_per_aggregate);
}

void FlowTable::add_sample(const FlowSample& sample) {
  auto position =
      sample.aggregate == 0 ? flows_.try_emplace(sample.flow).first : flows_.find(sample.flow);
  if (position == flows_.end()) {
    position = flows_.try_emplace(sample.aggregate).first;
    if (position->second.can_add_member(sample)) {
      ++position->second.member_count;
      position = flows_.emplace(sample.flow, Flow{.aggregate = sample.aggregate}).first;
    }
  }
  Flow& flow = position->second;
  flow.network = sample.network;
  flow.is_tunnel_conforming = sample.is_tunnel_conforming;
  Measurement& measurement = flow.measurement;
  if (sample.committed_rate > 0) {
    flow.committed_rate = sample.committed_rate;
    flow.tunnel_index = sample.tunnel_index;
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

// Without its own rule, the next packets of a sparse flow would meet that of its aggregate.
bool FlowTable::is_kept_while_idle(const Flow& flow) const {
  if (flow.aggregate == 0 || !flow.is_tunnel_conforming) return false;
  const Flow& aggregate = flows_.at(flow.aggregate);
  return aggregate.pass_limit != max_pass_limit && aggregate.member_count <= max_flows_with_idle;
}

void FlowTable::finish_interval(Duration interval, TimePoint current_time) {
  absl::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    const bool is_idle = flow.measurement.datagram_count == 0 && flow.member_count == 0 &&
                         current_time >= flow.expiry_time && !is_kept_while_idle(flow);
    if (is_idle && flow.aggregate != 0) --flows_.at(flow.aggregate).member_count;
    return is_idle;
  });
  for (auto& [id, flow] : flows_) {
    flow.update_rates(interval);
    if (current_time >= flow.expiry_time) flow.is_merged = false;
  }
  divide_commitments();
}

// The head of a filling queue has only the first few datagrams of each slow flow, which their
// tunnel's burst covers. Reserving their rates would pass such floods in full until the queue
// overflows, so many flows of one tunnel get no more than its commitment together.
void FlowTable::divide_commitments() {
  absl::flat_hash_map<std::pair<FlowId, TunnelIndex>, std::vector<Flow*>> tunnel_flows;
  for (auto& [id, flow] : flows_) {
    if (flow.aggregate != 0 && flow.measurement.is_provisional && flow.rates.committed > 0 &&
        flows_.at(flow.aggregate).member_count >= max_flows_per_aggregate) {
      tunnel_flows[{flow.aggregate, flow.tunnel_index}].push_back(&flow);
    }
  }
  for (const auto& [key, flows] : tunnel_flows) {
    if (flows.size() < max_flows_per_aggregate / 2) continue;
    double total_rate = 0;
    for (const Flow* flow : flows) total_rate += flow->rates.committed;
    for (Flow* flow : flows) {
      flow->rates.committed *= std::min(1.0, flow->committed_rate / total_rate);
    }
  }
}

void FlowTable::set_pass_limits(double spare_rate, double max_rate) {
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
  // Returns the rate that passes in all.
  const auto apply_scale = [&](double scale) {
    double total_rate = 0;
    for (auto& [id, flow] : flows_) {
      const double demand = flow.get_excess_demand();
      double rate =
          flow.get_reserved_rate() + (demand > 0 ? std::min(demand, flow_shares[flow.network]) : 0);
      if (scale < 1 && flow.rates.offered > flow.rates.committed) {
        const double scaled_rate = scale * std::max(rate, commitment_margin * flow.rates.committed);
        rate = std::min(rate,
                        std::max(scaled_rate, min_scaled_message_rate * flow.mean_segment_count));
      }
      flow.pass_limit = to_pass_limit(rate < flow.rates.offered ? rate / flow.rates.offered : 1);
      total_rate += flow.get_pass_rate();
    }
    return total_rate;
  };
  for (const double scale : overload_scales) {
    if (apply_scale(scale) <= max_rate) return;
  }
}

// In a filtered aggregate, even a flow that passes in full needs a rule.
bool FlowTable::needs_rule(const Flow& flow) const {
  return flow.pass_limit != max_pass_limit ||
         (flow.aggregate != 0 && flows_.at(flow.aggregate).pass_limit != max_pass_limit);
}

bool FlowTable::merge_flows() {
  auto rule_count =
      std::ranges::count_if(flows_, [this](const auto& entry) { return needs_rule(entry.second); });
  if (rule_count <= max_ingress_rule_count) return false;
  absl::flat_hash_map<FlowId, int> filtered_counts;
  for (const auto& [id, flow] : flows_) {
    if (flow.aggregate != 0 && flow.pass_limit != max_pass_limit) ++filtered_counts[flow.aggregate];
  }
  std::vector<std::pair<int, FlowId>> candidates;
  for (const auto& [id, count] : filtered_counts) {
    if (count > 1) candidates.emplace_back(count, id);
  }
  std::ranges::sort(candidates, std::greater());
  for (const auto& [filtered_count, id] : candidates) {
    if (rule_count <= merged_rule_count) break;
    rule_count -= filtered_count - 1;
    flows_.at(id).is_merged = true;
  }
  const std::size_t flow_count = flows_.size();
  absl::erase_if(flows_, [this](const auto& entry) {
    const Flow& flow = entry.second;
    if (flow.aggregate == 0 || !flows_.at(flow.aggregate).is_merged) return false;
    flows_.at(flow.aggregate).merge_member(flow);
    return true;
  });
  return flows_.size() < flow_count;
}

std::vector<std::uint64_t> FlowTable::make_rules(double spare_rate, TimePoint current_time,
                                                 double max_rate,
                                                 const absl::flat_hash_set<FlowId>& known_peers) {
  set_pass_limits(spare_rate, max_rate);
  if (merge_flows()) set_pass_limits(spare_rate, max_rate);
  std::vector<std::pair<double, std::uint64_t>> ranked_rules;
  bool has_exemptions = false;
  for (auto& [id, flow] : flows_) {
    if (!needs_rule(flow)) continue;
    if (flow.pass_limit != max_pass_limit || flow.rates.committed > 0) {
      flow.expiry_time = current_time + overload_timeout;
    }
    ranked_rules.emplace_back(flow.rates.offered, id | flow.pass_limit);
    if (get_flow_kind(id) != flow_kind_any_peer || std::exchange(has_exemptions, true)) continue;
    for (const FlowId peer : known_peers) {
      const auto position = flows_.find(peer);
      if (position != flows_.end() && needs_rule(position->second)) continue;
      ranked_rules.emplace_back(HUGE_VAL, peer | max_pass_limit);
    }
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
