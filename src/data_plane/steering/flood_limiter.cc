#include "data_plane/steering/flood_limiter.h"

#include "data_plane/rate_control/congestion_detector.h"
#include "data_plane/rate_control/rate_meter.h"
#include "data_plane/steering/packet_steering.h"

namespace ipsecgw {
namespace {

// A queue is filling if it has this occupancy and does not shrink for growth_interval. The backlog
// of a stall shrinks.
constexpr double long_backlog_occupancy = 0.25;
constexpr Duration growth_interval = 500us;
// Measuring starts here, so that the first rules can follow as soon as the backlog is long.
constexpr double measured_occupancy = long_backlog_occupancy / 4;
// Growth over a longer time may be that of a stall.
constexpr Duration max_iteration_time = 2ms;
// A burst above a committed rate is tolerated less as the queue fills, and least at this occupancy.
constexpr double critical_occupancy = 0.6;
constexpr Duration min_burst_duration = 20ms;
// A flood would fill the rest of the queue while the thread reads 20 ms of a large commitment.
constexpr int max_critical_burst_count = 256;

// Below the delay at which workers start to shed.
constexpr Duration target_delay = 2ms;
constexpr double decrease_factor = 0.7;
constexpr double load_increase = 0.04;
// A stall looks like a lack of spare capacity, and random drops spare a low commitment only if much
// more passes. So the rules always pass this part of what the commitments leave of max_read_rate,
// up to about a tenth of what a core forwards.
constexpr double sampling_rate_factor = 1.0 / 8;
constexpr double min_sampling_rate = 2000;
constexpr double max_sampling_rate = 64'000;
// The growth of a backlog shows only roughly by what factor a flood exceeds the thread's rate.
constexpr int max_overload_factor = 16;
// Until the backlog has drained, the rules pass this part of the spare rate.
constexpr double draining_factor = 1.0 / max_overload_factor;
// They then pass at most this part of max_read_rate, which still covers what admission accepts.
constexpr double draining_load = 0.85;
// An episode lasts while the kernel drops this many datagrams for each one that is read.
constexpr double min_filtered_ratio = 1.0 / 32;

// Each known peer takes one rule.
constexpr std::size_t max_named_tunnel_count = max_ingress_rule_count * 3 / 4;
// Rules for single sources spare new devices, so they are used while there may be enough of them.
// The known and the measured peers together leave a few for other flows.
constexpr std::size_t max_named_peer_count = max_ingress_rule_count - 16;
// No network has this VNI. The sources beyond the measured ones include new devices, so they get
// the spare capacity of a network, and not that of one source.
constexpr Vni unmeasured_peer_network = 1U << 24U;

// Longer than the delay of a full queue.
constexpr Duration rule_history_duration = 1s;

}  // namespace

FloodLimiter::FloodLimiter(const SteeringTable& table, std::uint32_t seed, DropCounters& drops)
    : table_(table), drops_(drops), rule_history_{{.rules = {.seed = seed}}} {}

void FloodLimiter::measure_datagram(IngressSide side, const ReceivedDatagram& datagram,
                                    bool is_accepted) {
  const ByteSpan source = datagram.source.address.get_bytes();
  const IngressDatagram fields{side, source.data(), static_cast<std::uint32_t>(source.size()),
                               datagram.payload.data(), std::to_address(datagram.payload.end())};
  const FlowIds flows = get_flow_ids(&fields, rule_history_.back().rules.seed);

  // The segments of a message are adjacent in the receive buffer.
  FlowSample sample{.is_first_segment = fields.payload != episode_->payload_end,
                    .is_accepted = is_accepted};
  episode_->payload_end = fields.payload_end;
  const std::optional<TunnelIndex> tunnel_index =
      side == ingress_side_peer ? classify_peer_datagram(datagram, flows, sample)
                                : classify_tenant_datagram(datagram, flows, sample);
  if (tunnel_index) charge_commitment(*tunnel_index, side, time_ - datagram.queue_delay, sample);
  episode_->pending_samples.push_back({sample, flows, datagram.queue_delay});
  ++episode_->interval.read_count;
  if (!sample.is_committed) ++episode_->interval.excess_count;
}

std::optional<TunnelIndex> FloodLimiter::classify_peer_datagram(const ReceivedDatagram& datagram,
                                                                const FlowIds& flows,
                                                                FlowSample& sample) {
  if (!admit_source(flows.ids[flow_kind_peer])) {
    sample.flow = flows.ids[flow_kind_any_peer];
    sample.committed_rate = 1;  // So its demand counts even if the front end rejects most of it.
    // A measured source whose rule does not fit falls to this limit, which must then be as low.
    if (rule_history_.back().rules.rule_count < max_ingress_rule_count) {
      sample.network = unmeasured_peer_network;
    }
    return std::nullopt;
  }
  sample.flow = flows.ids[flow_kind_peer_and_tunnel];
  sample.aggregate = flows.ids[flow_kind_peer];
  if (datagram.payload.size() < sizeof(Spi)) return std::nullopt;
  const TunnelIndex index = get_tunnel_index(read_big_endian<Spi>(datagram.payload.data()));
  const auto commitment = table_.find_commitment(index);
  if (!commitment || commitment->peer_address != datagram.source.address) return std::nullopt;
  sample.network = commitment->vni;
  return index;
}

std::optional<TunnelIndex> FloodLimiter::classify_tenant_datagram(const ReceivedDatagram& datagram,
                                                                  const FlowIds& flows,
                                                                  FlowSample& sample) const {
  SteeringPacket packet =
      make_steering_packet(datagram.source.address, datagram.payload, /*is_from_tenant=*/true);
  const SteeringVerdict verdict = select_tunnel(table_, datagram.payload, packet);
  if (verdict == verdict_malformed_vxlan || verdict == verdict_unknown_vni ||
      verdict == verdict_unknown_vtep) {
    sample.flow = flows.ids[flow_kind_vtep_and_vni];
    sample.aggregate = flows.ids[flow_kind_vtep];
    return std::nullopt;
  }
  sample.flow = flows.ids[flow_kind_vni_and_destination];
  sample.aggregate = flows.ids[flow_kind_vni];
  sample.network = packet.vni;
  return verdict == verdict_accepted ? std::optional(packet.tunnel_index) : std::nullopt;
}

void FloodLimiter::charge_commitment(TunnelIndex tunnel_index, IngressSide side,
                                     TimePoint arrival_time, FlowSample& sample) {
  const auto commitment = table_.find_commitment(tunnel_index);
  if (!commitment) return;
  const std::uint64_t own_rate =
      side == ingress_side_peer ? commitment->inbound_rate : commitment->outbound_rate;
  sample.tunnel_index = tunnel_index;
  sample.committed_rate =
      committed_rate_factor * static_cast<double>(own_rate + commitment->shared_rate);
  if (!sample.is_accepted) return;
  const Duration burst_duration = std::chrono::duration_cast<Duration>(
      RateMeter::burst_duration * (1 - backlog_.occupancy / critical_occupancy));
  const auto charge_bucket = [&](auto& buckets, auto key, std::uint64_t packet_rate) {
    if (packet_rate == 0) return false;
    TimePoint& charged_until = buckets[{key, side}];
    const double rate = committed_rate_factor * static_cast<double>(packet_rate);
    const auto interval = std::chrono::duration_cast<Duration>(1s / rate);
    const Duration min_duration = std::min(min_burst_duration, max_critical_burst_count * interval);
    if (charged_until > arrival_time + std::max(min_duration, burst_duration)) return false;
    charged_until = std::max(charged_until, arrival_time) + interval;
    return true;
  };
  sample.is_committed =
      charge_bucket(episode_->charged_until, tunnel_index, own_rate) ||
      charge_bucket(episode_->shared_charged_until, commitment->vni, commitment->shared_rate);
  if (!sample.is_committed) episode_->exceeded_commitments.emplace(tunnel_index, side);
  sample.is_tunnel_conforming =
      sample.is_committed && !episode_->exceeded_commitments.contains({tunnel_index, side});
}

void FloodLimiter::update_peers() {
  Episode& episode = *episode_;
  absl::erase_if(episode.measured_unknown_peers,
                 [this](const auto& entry) { return entry.second < time_ - overload_timeout; });
  episode.known_peers.clear();
  episode.can_name_peers = table_.get_tunnel_count() <= max_named_tunnel_count;
  if (!episode.can_name_peers) return;
  for (const IpAddress& address : table_.list_peer_addresses()) {
    const ByteSpan source = address.get_bytes();
    const IngressDatagram fields{ingress_side_peer, source.data(),
                                 static_cast<std::uint32_t>(source.size()), source.data(),
                                 source.data()};
    episode.known_peers.insert(
        get_flow_ids(&fields, rule_history_.back().rules.seed).ids[flow_kind_peer]);
  }
}

bool FloodLimiter::admit_source(FlowId source) {
  if (!episode_->can_name_peers || episode_->known_peers.contains(source)) return true;
  auto& sources = episode_->measured_unknown_peers;
  const bool is_full = episode_->known_peers.size() + sources.size() >= max_named_peer_count;
  if (is_full && !sources.contains(source)) return false;
  sources[source] = time_;
  return true;
}

std::uint32_t FloodLimiter::find_max_pass_limit(const FlowIds& flows, TimePoint min_arrival_time,
                                                TimePoint max_arrival_time) const {
  std::uint32_t limit = 0;
  const auto last_entry = std::partition_point(
      rule_history_.rbegin(), rule_history_.rend(),
      [&](const AppliedRules& entry) { return entry.min_start_time > max_arrival_time; });
  for (auto entry = last_entry; entry != rule_history_.rend(); ++entry) {
    limit = std::max(limit, find_pass_limit(&entry->rules, &flows));
    if (entry->max_start_time <= min_arrival_time) return limit;
  }
  return max_pass_limit;
}

// A stall makes it uncertain which rules a datagram passed. It gets the lowest possible weight,
// because an overestimate makes the next rule stricter, and thereby the next error larger.
void FloodLimiter::add_pending_samples(TimePoint current_time) {
  for (auto& [sample, flows, queue_delay] : episode_->pending_samples) {
    const std::uint32_t limit =
        find_max_pass_limit(flows, time_ - queue_delay, current_time - queue_delay);
    sample.weight = (UINT16_MAX + 1.0) / (limit + 1);
    sample.arrival_time = current_time - queue_delay;
    episode_->flows.add_sample(sample);
    episode_->filtered_count += sample.weight - 1;
  }
  episode_->pending_samples.clear();
}

const IngressRules* FloodLimiter::finish_iteration(const Backlog& backlog, TimePoint current_time) {
  if (episode_) add_pending_samples(current_time);
  time_ = current_time;
  backlog_ = backlog;
  const bool has_backlog = backlog.occupancy >= measured_occupancy;
  if (!episode_) {
    if (!has_backlog) return nullptr;
    episode_ = Episode{.interval = {.start_time = time_, .start_delay = backlog_.delay},
                       .reference_backlog = backlog,
                       .reference_time = time_};
    update_peers();
  }
  Interval& interval = episode_->interval;
  interval.standing_delay = std::min(interval.standing_delay, backlog.delay);
  const bool is_queue_filling = detect_filling_queue();
  if (!is_queue_filling && time_ < interval.start_time + CongestionDetector::interval) {
    return nullptr;
  }
  finish_interval(is_queue_filling);
  if (!has_backlog && time_ >= episode_->end_time) episode_.reset();
  if (!episode_ || !episode_->spare_rate) return replace_rules({});
  const double spare_rate = *episode_->spare_rate * (episode_->is_draining ? draining_factor : 1);
  const double max_rate =
      episode_->is_draining ? draining_load * episode_->max_read_rate : HUGE_VAL;
  return replace_rules(episode_->flows.make_rules(std::max(spare_rate, episode_->sampling_rate),
                                                  time_, max_rate, episode_->known_peers));
}

// A socket's occupancy falls only in large steps, so the delay must not shrink either.
bool FloodLimiter::detect_filling_queue() {
  if (time_ < episode_->reference_time + growth_interval) return false;
  const Duration elapsed_time = time_ - std::exchange(episode_->reference_time, time_);
  const Backlog reference = std::exchange(episode_->reference_backlog, backlog_);
  const double occupancy =
      elapsed_time > max_iteration_time ? reference.occupancy : backlog_.occupancy;
  return occupancy >= long_backlog_occupancy && backlog_.occupancy >= reference.occupancy &&
         backlog_.delay >= reference.delay;
}

void FloodLimiter::finish_interval(bool is_queue_filling) {
  Episode& episode = *episode_;
  const Interval interval =
      std::exchange(episode.interval, {.start_time = time_, .start_delay = backlog_.delay});
  const Duration duration = time_ - interval.start_time;
  // Datagrams are read faster than they arrived while a backlog shrinks, and slower while it grows.
  const Duration arrival_duration = duration + interval.start_delay - backlog_.delay;
  episode.flows.finish_interval(std::max(arrival_duration, duration / max_overload_factor), time_);
  update_peers();
  const auto is_full = [this](const auto& entry) { return entry.second < time_ - backlog_.delay; };
  absl::erase_if(episode.charged_until, is_full);
  absl::erase_if(episode.shared_charged_until, is_full);

  if (is_queue_filling || episode.filtered_count > min_filtered_ratio * interval.read_count) {
    episode.end_time = time_ + overload_timeout;
  }
  const auto filtered_count = static_cast<std::uint64_t>(episode.filtered_count);
  episode.filtered_count -= static_cast<double>(filtered_count);
  drops_.count_drop(DropReason::above_fair_share, filtered_count);

  const double excess_rate = interval.excess_count / to_seconds(duration);
  const double read_rate = interval.read_count / to_seconds(duration);
  episode.max_read_rate = std::max(episode.max_read_rate, read_rate);
  const double uncommitted_rate = episode.max_read_rate - (read_rate - excess_rate);
  episode.sampling_rate =
      std::clamp(sampling_rate_factor * uncommitted_rate, min_sampling_rate, max_sampling_rate);
  if (!is_queue_filling && !episode.spare_rate) return;
  if (is_queue_filling || interval.standing_delay > target_delay) {
    episode.spare_rate = decrease_factor * excess_rate;
    episode.is_draining |= is_queue_filling;
  } else {
    *episode.spare_rate += load_increase * interval.read_count / to_seconds(duration);
    episode.is_draining = false;
  }
}

const IngressRules* FloodLimiter::replace_rules(std::span<const std::uint64_t> rules) {
  const IngressRules& previous = rule_history_.back().rules;
  if (std::ranges::equal(rules, std::span(previous.rules, previous.rule_count))) return nullptr;
  rule_history_.push_back({.min_start_time = time_,
                           .rules = {previous.seed, static_cast<std::uint32_t>(rules.size())}});
  while (rule_history_[1].min_start_time < time_ - rule_history_duration) {
    rule_history_.pop_front();
  }
  IngressRules& result = rule_history_.back().rules;
  std::ranges::copy(rules, result.rules);
  return &result;
}

}  // namespace ipsecgw
