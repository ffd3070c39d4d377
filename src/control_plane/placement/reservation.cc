#include "control_plane/placement/reservation.h"

#include <algorithm>
#include <cmath>

namespace ipsecgw {
namespace {

constexpr std::uint64_t bits_per_load_packet = 500 * 8;

// Calls visit with each pair of corresponding dimensions.
void visit_dimensions(auto& left, const Rate& right, auto visit) {
  visit(left.bits_per_second, right.bits_per_second);
  visit(left.packets_per_second, right.packets_per_second);
  for (std::size_t index = 0; index < max_cipher_tier; ++index) {
    visit(left.surcharged_bits[index], right.surcharged_bits[index]);
    visit(left.surcharged_packets[index], right.surcharged_packets[index]);
  }
}

Rate get_maximum(Rate left, const Rate& right) {
  visit_dimensions(left, right, [](auto& value, auto other) { value = std::max(value, other); });
  return left;
}

bool reaches_in_any_dimension(const Rate& rate, const Rate& maximum) {
  bool is_reached = false;
  visit_dimensions(rate, maximum,
                   [&](auto value, auto limit) { is_reached |= value != 0 && value >= limit; });
  return is_reached;
}

}  // namespace

Rate Rate::create_in_tier(std::size_t tier, std::uint64_t bits_per_second,
                          std::uint64_t packets_per_second) {
  Rate rate{bits_per_second, packets_per_second};
  for (std::size_t index = 0; index < tier; ++index) {
    rate.surcharged_bits.at(index) = bits_per_second;
    rate.surcharged_packets.at(index) = packets_per_second;
  }
  return rate;
}

Rate Rate::create_in_tier(std::size_t tier, const TwoWayRate& rate) {
  const TrafficRate mean = rate.get_mean();
  return create_in_tier(tier, std::llround(mean.bits_per_second),
                        std::llround(mean.packets_per_second));
}

std::size_t Rate::get_tier() const {
  std::size_t tier = max_cipher_tier;
  while (tier > 0 && surcharged_bits[tier - 1] == 0 && surcharged_packets[tier - 1] == 0) --tier;
  return tier;
}

Rate& Rate::operator+=(const Rate& other) {
  visit_dimensions(*this, other, [](auto& value, auto amount) { value += amount; });
  return *this;
}

Rate& Rate::operator-=(const Rate& other) {
  visit_dimensions(*this, other,
                   [](auto& value, auto amount) { value -= std::min(value, amount); });
  return *this;
}

bool Rate::fits_within(const Rate& limit) const { return *this - limit == Rate{}; }

double Rate::get_utilization(const CapacityModel& capacity) const {
  const TrafficRate rate{static_cast<double>(bits_per_second),
                         static_cast<double>(packets_per_second)};
  double utilization = capacity.get_thread_utilization(rate);
  for (std::size_t tier = get_tier(); tier > 0; --tier) {
    utilization +=
        capacity.get_surcharge(tier, {static_cast<double>(surcharged_bits[tier - 1]),
                                      static_cast<double>(surcharged_packets[tier - 1])});
  }
  return std::max(utilization, capacity.get_link_utilization(rate));
}

bool Rate::fits_within(const CapacityModel& capacity, double max_utilization) const {
  return get_utilization(capacity) <= max_utilization;
}

WorkerReservation::WorkerReservation(CapacityModel capacity, double overcommit_ratio)
    : overcommit_ratio_(overcommit_ratio) {
  set_capacity(std::move(capacity));
}

void WorkerReservation::set_capacity(CapacityModel capacity) {
  capacity_ = std::move(capacity);
  load_capacity_ =
      std::max(bits_per_load_packet / capacity_.get_utilization(bits_per_load_packet, 1), 1.0);
}

void WorkerReservation::set_admissible_share(double share) {
  max_utilization_ = share * overcommit_ratio_;
  if (link_) link_->set_admissible_share(share);
}

void WorkerReservation::add_assigned(const Rate& rate) {
  assigned_ += rate;
  if (link_) link_->add_assigned(rate);
}

void WorkerReservation::remove_assigned(const Rate& rate) {
  assigned_ -= rate;
  if (link_) link_->remove_assigned(rate);
}

void WorkerReservation::add_departing(const Rate& rate) {
  departing_ += rate;
  if (link_) link_->add_departing(rate);
}

void WorkerReservation::remove_departing(const Rate& rate) {
  departing_ -= rate;
  ++departure_count_;
  if (link_) link_->remove_departing(rate);
}

void WorkerReservation::add_node_standby(const OwnerId& owner, const Rate& rate) {
  node_standby_[owner] += rate;
  if (link_) link_->add_node_standby(owner, rate);
}

void WorkerReservation::remove_node_standby(const OwnerId& owner, const Rate& rate) {
  if ((node_standby_[owner] -= rate) == Rate{}) node_standby_.erase(owner);
  if (link_) link_->remove_node_standby(owner, rate);
}

void WorkerReservation::replace_share(const Rate& previous_share, const Rate& share) {
  (shares_ -= previous_share) += share;
  if (link_) link_->replace_share(previous_share, share);
}

void WorkerReservation::add_load(Load load) {
  load_ += load;
  if (link_) link_->add_load(load);
}

void WorkerReservation::set_link_load_ratio(double ratio) {
  if (link_) link_->load_capacity_ = load_capacity_ / ratio;
}

double WorkerReservation::get_committed_utilization(const Rate& added) const {
  const double utilization =
      (assigned_ + shares_ + added).get_utilization(capacity_) / overcommit_ratio_;
  return link_ ? std::max(utilization, link_->get_committed_utilization(added)) : utilization;
}

double WorkerReservation::get_load_utilization(Load added) const {
  const double utilization = (load_ + added) / load_capacity_;
  return link_ ? std::max(utilization, link_->get_load_utilization(added)) : utilization;
}

Load WorkerReservation::get_excess_load(double utilization) const {
  const Load excess = load_ - utilization * load_capacity_;
  return link_ ? std::max(excess, link_->get_excess_load(utilization)) : excess;
}

void WorkerReservation::add_standby(FailureDomainIndex domain, const Rate& rate) {
  failure_reserve_ = get_maximum(failure_reserve_, standby_[domain] += rate);
  if (link_) link_->add_standby(domain, rate);
}

void WorkerReservation::remove_standby(FailureDomainIndex domain, const Rate& rate) {
  if (link_) link_->remove_standby(domain, rate);
  const Rate previous = standby_[domain];
  if ((standby_[domain] -= rate) == Rate{}) standby_.erase(domain);
  if (!reaches_in_any_dimension(previous, failure_reserve_)) return;
  failure_reserve_ = {};
  for (const auto& entry : standby_) failure_reserve_ = get_maximum(failure_reserve_, entry.second);
}

Rate WorkerReservation::get_standby(FailureDomainIndex domain) const {
  const auto iterator = standby_.find(domain);
  return iterator == standby_.end() ? Rate{} : iterator->second;
}

// On a calibrated worker, the costs of the dimensions add up. failure_reserve_ can then exceed the
// capacity although each domain's standby fits.
Rate WorkerReservation::add_failure_reserve(const Rate& rate) const {
  if (const Rate bound = rate + failure_reserve_; bound.fits_within(capacity_, max_utilization_))
    return bound;
  return add_largest_standby(rate);
}

Rate WorkerReservation::add_largest_standby(const Rate& rate) const {
  Rate total = rate;
  for (const auto& [domain, standby] : standby_) {
    if ((rate + standby).get_utilization(capacity_) > total.get_utilization(capacity_))
      total = rate + standby;
  }
  return total;
}

bool WorkerReservation::has_capacity(const Rate& rate) const {
  return add_failure_reserve(assigned_ + departing_ + rate)
             .fits_within(capacity_, max_utilization_) &&
         rate.fits_within(capacity_, 1) && (!link_ || link_->has_capacity(rate));
}

bool WorkerReservation::has_standby_capacity(FailureDomainIndex domain, const Rate& rate) const {
  return has_capacity_beside(get_standby(domain), rate, max_utilization_) &&
         (!link_ || link_->has_standby_capacity(domain, rate));
}

bool WorkerReservation::has_node_standby_capacity(const OwnerId& owner, const Rate& rate) const {
  return has_capacity_beside(get_node_standby(owner), rate, overcommit_ratio_) &&
         (!link_ || link_->has_node_standby_capacity(owner, rate));
}

bool WorkerReservation::has_capacity_without_reserve(const Rate& rate) const {
  return has_capacity_beside({}, rate, overcommit_ratio_) &&
         (!link_ || link_->has_capacity_without_reserve(rate));
}

bool WorkerReservation::carries_assigned(const Rate& added) const {
  return (assigned_ + added).fits_within(capacity_, overcommit_ratio_) &&
         (!link_ || link_->carries_assigned(added));
}

bool WorkerReservation::covers_loss(FailureDomainIndex domain) const {
  return (assigned_ + get_standby(domain)).fits_within(capacity_, max_utilization_) &&
         (!link_ || link_->covers_loss(domain));
}

Rate WorkerReservation::get_own_deficit() const {
  const Rate total = add_failure_reserve(assigned_);
  if (total.fits_within(capacity_, max_utilization_)) return {};
  const double excess_share = 1 - max_utilization_ / total.get_utilization(capacity_);
  const auto get_excess = [&](std::uint64_t amount) {
    return std::max<std::uint64_t>(std::llround(static_cast<double>(amount) * excess_share), 1);
  };
  return {get_excess(total.bits_per_second), get_excess(total.packets_per_second)};
}

// No number of further machines helps a tunnel that exceeds one worker.
bool WorkerReservation::has_capacity_beside(const Rate& standby, const Rate& rate,
                                            double max_utilization) const {
  return (assigned_ + departing_ + standby + rate).fits_within(capacity_, max_utilization) &&
         rate.fits_within(capacity_, 1);
}

}  // namespace ipsecgw
