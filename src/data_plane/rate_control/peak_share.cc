#include "data_plane/rate_control/peak_share.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {
namespace {

// By then the worker has reported a whole interval of the tunnel, and a division has used that.
constexpr Duration arrival_lifetime = 3 * share_interval;

}  // namespace

std::optional<TwoWayRate> PeakShare::get_rate() const {
  if (!assigned_rate_) return std::nullopt;
  TwoWayRate rate = *assigned_rate_;
  for (std::size_t dimension = 0; dimension < TwoWayRate::dimension_count; ++dimension) {
    rate[dimension] = std::max(rate[dimension], min_rate_[dimension]);
  }
  return rate + added_rate_;
}

void PeakShare::apply_share(const proto::TenantShare& share, TimePoint current_time) {
  assigned_rate_.reset();
  min_rate_ = {};
  if (share.has_peak()) assigned_rate_ = to_two_way_rate(share.peak());
  included_indexes_ = {share.arriving_tunnel_indexes().begin(),
                       share.arriving_tunnel_indexes().end()};
  added_rate_ = {};
  std::erase_if(arrivals_,
                [&](const auto& entry) { return entry.second.expiry_time <= current_time; });
  for (auto& [index, arrival] : arrivals_) {
    arrival.is_included |= included_indexes_.contains(index);
    if (!arrival.is_included) added_rate_ += arrival.part;
  }
}

void PeakShare::add_arrival(TunnelIndex index, const TwoWayRate& part, TimePoint current_time) {
  Arrival& arrival = arrivals_[index];
  if (!arrival.is_included) added_rate_ += arrival.part * -1;
  arrival = {part, current_time + arrival_lifetime, included_indexes_.contains(index)};
  if (!arrival.is_included) added_rate_ += part;
}

TwoWayRate PeakShare::get_tunnel_part(TunnelIndex index, const TwoWayRate& excess) const {
  const auto arrival = arrivals_.find(index);
  if (arrival != arrivals_.end()) return arrival->second.part;
  return scale_by_ratio(assigned_rate_.value_or(TwoWayRate{}), excess, total_excess_);
}

}  // namespace ipsecgw
