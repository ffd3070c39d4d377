// The arithmetic of admission: what one worker has promised, now and after any one failure.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "shared/capacity/two_way_rate.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// An amount of forwarding capacity, in each direction.
struct Rate {
  std::uint64_t bits_per_second = 0;
  std::uint64_t packets_per_second = 0;
  // Element i is the part of the above that may use a cipher of a tier above i.
  std::array<std::uint64_t, max_cipher_tier> surcharged_bits{};
  std::array<std::uint64_t, max_cipher_tier> surcharged_packets{};

  // For the rate of one tunnel, all of which is in one tier.
  [[nodiscard]] static Rate create_in_tier(std::size_t tier, std::uint64_t bits_per_second,
                                           std::uint64_t packets_per_second);
  // Takes the mean of the directions, since both use the same threads and links.
  [[nodiscard]] static Rate create_in_tier(std::size_t tier, const TwoWayRate& rate);
  [[nodiscard]] std::size_t get_tier() const;

  Rate& operator+=(const Rate& other);
  // Each dimension saturates at zero.
  Rate& operator-=(const Rate& other);
  friend Rate operator+(Rate left, const Rate& right) { return left += right; }
  friend Rate operator-(Rate left, const Rate& right) { return left -= right; }
  bool operator==(const Rate&) const = default;

  [[nodiscard]] bool fits_within(const Rate& limit) const;
  [[nodiscard]] bool fits_within(const CapacityModel& capacity, double max_utilization) const;
  [[nodiscard]] double get_utilization(const CapacityModel& capacity) const;
};

// Measured traffic, as the bit rate of 500-byte packets that would cost a worker as much. Unlike a
// utilization, it is comparable between workers. A tunnel's is a whole number, so sums are exact.
using Load = double;

using FailureDomainIndex = std::uint32_t;

// Admission keeps: assigned + departing + (largest standby of any one domain) <= capacity,
// which overcommit_ratio and the pool's admissible share multiply.
class WorkerReservation {
 public:
  WorkerReservation(CapacityModel capacity, double overcommit_ratio);

  void set_capacity(CapacityModel capacity);
  // See NodePool::get_admissible_share().
  void set_admissible_share(double share) { max_utilization_ = share * overcommit_ratio_; }

  // Tunnels that are assigned to this worker.
  void add_assigned(const Rate& rate) { assigned_ += rate; }
  void remove_assigned(const Rate& rate) { assigned_ -= rate; }

  // Tunnels that are assigned elsewhere and may still run here.
  void add_departing(const Rate& rate) { departing_ += rate; }
  void remove_departing(const Rate& rate) {
    departing_ -= rate;
    ++departure_count_;
  }
  [[nodiscard]] bool has_departing() const { return departing_ != Rate{}; }
  [[nodiscard]] std::uint64_t get_departure_count() const { return departure_count_; }

  // Tunnels that this worker inherits if domain is lost.
  void add_standby(FailureDomainIndex domain, const Rate& rate);
  void remove_standby(FailureDomainIndex domain, const Rate& rate);

  // The same tunnels, by the node that runs them. They matter once a domain's loss is not covered.
  void add_node_standby(const OwnerId& owner, const Rate& rate) { node_standby_[owner] += rate; }
  void remove_node_standby(const OwnerId& owner, const Rate& rate) {
    if ((node_standby_[owner] -= rate) == Rate{}) node_standby_.erase(owner);
  }
  [[nodiscard]] Rate get_node_standby(const OwnerId& owner) const {
    const auto entry = node_standby_.find(owner);
    return entry == node_standby_.end() ? Rate{} : entry->second;
  }
  [[nodiscard]] bool has_node_standby_capacity(const OwnerId& owner, const Rate& rate) const {
    return has_capacity_beside(get_node_standby(owner), rate, overcommit_ratio_);
  }

  // What the assigned tunnels use of their tenants' shared commitments. The pool as a whole
  // reserves those, so they are no part of the invariant.
  void replace_share(const Rate& previous_share, const Rate& share) {
    (shares_ -= previous_share) += share;
  }
  // Replaces the part of those that is known only as a total.
  void set_unlisted_shares(const Rate& shares) {
    replace_share(std::exchange(unlisted_shares_, shares), shares);
  }
  [[nodiscard]] bool has_unlisted_shares() const { return unlisted_shares_ != Rate{}; }
  [[nodiscard]] const Rate& get_shares() const { return shares_; }
  [[nodiscard]] double get_committed_utilization(const Rate& added = {}) const {
    return (assigned_ + shares_ + added).get_utilization(capacity_) / overcommit_ratio_;
  }

  // The load of the assigned tunnels. A negative amount removes load.
  void add_load(Load load) { load_ += load; }
  [[nodiscard]] Load get_load() const { return load_; }
  [[nodiscard]] Load get_load_capacity() const { return load_capacity_; }
  [[nodiscard]] double get_load_utilization(Load added = 0) const {
    return (load_ + added) / load_capacity_;
  }

  [[nodiscard]] const CapacityModel& get_capacity() const { return capacity_; }
  [[nodiscard]] const Rate& get_assigned() const { return assigned_; }
  [[nodiscard]] Rate get_standby(FailureDomainIndex domain) const;

  // Whether add_assigned() and add_standby(), respectively, would keep the invariant.
  [[nodiscard]] bool has_capacity(const Rate& rate) const;
  [[nodiscard]] bool has_standby_capacity(FailureDomainIndex domain, const Rate& rate) const {
    return has_capacity_beside(get_standby(domain), rate, max_utilization_);
  }

  [[nodiscard]] bool has_capacity_without_reserve(const Rate& rate) const {
    return has_capacity_beside({}, rate, overcommit_ratio_);
  }

  // Whether the worker could carry its tunnels after the loss of domain, once the departing ones
  // have left.
  [[nodiscard]] bool covers_loss(FailureDomainIndex domain) const {
    return (assigned_ + get_standby(domain)).fits_within(capacity_, max_utilization_);
  }
  // Returns by how much the invariant is violated once the departing tunnels have left. It is
  // nonzero only after a loss of capacity.
  [[nodiscard]] Rate get_deficit() const;

 private:
  // Returns rate plus the standby of the domain whose loss needs the most capacity. If a larger
  // standby fits too, it may add that instead.
  [[nodiscard]] Rate add_failure_reserve(const Rate& rate) const;
  [[nodiscard]] bool has_capacity_beside(const Rate& standby, const Rate& rate,
                                         double max_utilization) const;

  CapacityModel capacity_;
  double overcommit_ratio_;
  double max_utilization_ = overcommit_ratio_;
  Load load_capacity_ = 0;
  Load load_ = 0;
  Rate assigned_;
  Rate shares_;
  Rate unlisted_shares_;
  Rate departing_;
  std::uint64_t departure_count_ = 0;
  absl::flat_hash_map<FailureDomainIndex, Rate> standby_;
  absl::flat_hash_map<OwnerId, Rate> node_standby_;
  Rate failure_reserve_;  // The maximum of standby_, in each dimension separately.
};

}  // namespace ipsecgw
