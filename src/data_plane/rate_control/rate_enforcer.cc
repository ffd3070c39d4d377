#include "data_plane/rate_control/rate_enforcer.h"

namespace ipsecgw {

void RateEnforcer::start_batch(std::size_t packet_count, Duration oldest_delay,
                               Duration newest_delay, TimePoint current_time) {
  // An overload first shows as batches that empty the socket but grow.
  constexpr Duration max_batch_duration = 25ms;
  queue_delay_ = std::max(newest_delay, oldest_delay - max_batch_duration);
  batch_time_ = std::max(batch_time_, current_time - oldest_delay);
  const Duration batch_duration = std::max<Duration>(current_time - newest_delay - batch_time_, 0s);
  arrival_interval_ = batch_duration / std::max<Duration::rep>(packet_count, 1);
}

void RateEnforcer::handle_frontend_congestion(LinkMemberId frontend) {
  is_frontend_congested_ = true;
  congested_frontends_[frontend] = TimePoint::max();  // The end of the interval lowers it.
}

void RateEnforcer::set_packet_path(ClassMeters& meters, LinkMemberId ingress,
                                   LinkMemberId egress) const {
  meters.is_path_uncongested =
      arrival_time_ >= local_congestion_end_time_ && !congested_frontends_.empty() &&
      !congested_frontends_.contains(ingress) && !congested_frontends_.contains(egress);
}

bool RateEnforcer::charge_share(TunnelMeters& meters, MeteredPacket inner_packet,
                                TimePoint arrival_time) {
  const auto [traffic_class, is_expedited, inner_size] = inner_packet;
  ShareMeters& share = meters.tenant->get_share(traffic_class);
  ExcessMeters& excess = meters.get_excess(traffic_class);
  excess.count.offered.add_packet(inner_size);
  excess.update_fair_bucket(share).charge_tokens(arrival_time, inner_size);
  share.forwarded_excess_byte_count += inner_size;
  if (!meters.tenant->has_shared_commitment ||
      !share.committed.has_credit(arrival_time, is_expedited)) {
    return false;
  }
  share.committed.charge_packet(arrival_time, inner_size);
  return true;
}

Expected<void, DropReason> RateEnforcer::admit_under_overload(TunnelMeters& meters,
                                                              MeteredPacket packet) {
  const auto [traffic_class, is_expedited, size] = packet;
  DirectionMeters& direction = meters.get_direction(traffic_class);
  ClassMeters& class_meters = meters.classes[traffic_class];
  const auto drop_packet = [&](DropReason reason) {
    if (!std::exchange(class_meters.has_drops, true)) {
      newly_shed_classes_.emplace_back(meters.index, packet.traffic_class);
    }
    overload_end_time_ = std::max(overload_end_time_, arrival_time_ + overload_timeout);
    return make_unexpected(reason);
  };
  if (!class_meters.failure_budget.has_credit(arrival_time_)) {
    return drop_packet(DropReason::failure_budget_exhausted);
  }
  if (!check_peak_rates(meters, packet)) {
    return drop_packet(DropReason::above_peak_rate);
  }
  TenantMeters& tenant = *meters.tenant;
  if (direction.is_committed(arrival_time_, is_expedited) || class_meters.is_path_uncongested ||
      (tenant.has_shared_commitment &&
       tenant.get_share(traffic_class).committed.has_credit(arrival_time_, is_expedited)) ||
      fair_share_.has_credit(tenant.usage, arrival_time_)) {
    return {};
  }
  if (tenant.has_share) {
    ExcessCount& excess = meters.get_excess(traffic_class).count;
    excess.offered.add_packet(size);
    excess.is_shed = true;
  }
  direction.offered.add_packet(size);
  class_meters.shed.add_packet(size);
  return drop_packet(DropReason::above_fair_share);
}

void RateEnforcer::finish_iteration(TimePoint current_time) {
  std::optional<QueueState> state = detector_.record_iteration(
      std::exchange(queue_delay_, {}), std::exchange(work_, 0), current_time);
  if (!state) return;
  if (state == QueueState::congested) local_congestion_end_time_ = current_time + overload_timeout;
  for (auto& [frontend, end_time] : congested_frontends_) {
    end_time = std::min(end_time, current_time + overload_timeout);
  }
  std::erase_if(congested_frontends_,
                [&](const auto& entry) { return current_time >= entry.second; });
  if (std::exchange(is_frontend_congested_, false)) state = QueueState::congested;
  if (state == QueueState::congested) overload_end_time_ = current_time + overload_timeout;
  fair_share_.finish_interval(*state, detector_.get_last_interval(),
                              std::exchange(forwarded_work_, 0));
  if (current_time >= overload_end_time_) fair_share_.remove_limit();
}

}  // namespace ipsecgw
