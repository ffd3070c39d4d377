// The arithmetic of admission: what one worker has promised, now and after any one failure.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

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
//
// The link of a node with several workers is a further WorkerReservation. Each change of a worker
// also applies to its link, and each check covers both.
class WorkerReservation {
 public:
  WorkerReservation(CapacityModel capacity, double overcommit_ratio);

  // Later changes also apply to link. A copy of this object shares it, until it gets its own.
  void set_link(std::shared_ptr<WorkerReservation> link) { link_ = std::move(link); }
  // Returns null if no other worker competes for the link.
  [[nodiscard]] const WorkerReservation* find_link() const { return link_.get(); }

  void set_capacity(CapacityModel capacity);
  // See NodePool::get_admissible_share().
  void set_admissible_share(double share);

  // Tunnels that are assigned to this worker.
  void add_assigned(const Rate& rate);
  void remove_assigned(const Rate& rate);

  // Tunnels that are assigned elsewhere and may still run here.
  void add_departing(const Rate& rate);
  void remove_departing(const Rate& rate);
  [[nodiscard]] bool has_departing() const { return departing_ != Rate{}; }
  [[nodiscard]] std::uint64_t get_departure_count() const { return departure_count_; }

  // Tunnels that this worker inherits if domain is lost.
  void add_standby(FailureDomainIndex domain, const Rate& rate);
  void remove_standby(FailureDomainIndex domain, const Rate& rate);

  // The same tunnels, by the node that runs them. They matter once a domain's loss is not covered.
  void add_node_standby(const OwnerId& owner, const Rate& rate);
  void remove_node_standby(const OwnerId& owner, const Rate& rate);
  [[nodiscard]] Rate get_node_standby(const OwnerId& owner) const {
    const auto entry = node_standby_.find(owner);
    return entry == node_standby_.end() ? Rate{} : entry->second;
  }
  [[nodiscard]] bool has_node_standby_capacity(const OwnerId& owner, const Rate& rate) const;

  // What the assigned tunnels use of their tenants' shared commitments. The pool as a whole
  // reserves those, so they are no part of the invariant.
  void replace_share(const Rate& previous_share, const Rate& share);
  // Replaces the part of those that is known only as a total.
  void set_unlisted_shares(const Rate& shares) {
    replace_share(std::exchange(unlisted_shares_, shares), shares);
  }
  [[nodiscard]] bool has_unlisted_shares() const { return unlisted_shares_ != Rate{}; }
  [[nodiscard]] const Rate& get_shares() const { return shares_; }
  [[nodiscard]] double get_committed_utilization(const Rate& added = {}) const;

  // The load of the assigned tunnels. A negative amount removes load.
  void add_load(Load load);
  // ratio is the measured utilization of the link, divided by the sum of its workers'. It follows
  // the packets' sizes and ciphers.
  void set_link_load_ratio(double ratio);
  [[nodiscard]] Load get_load() const { return load_; }
  [[nodiscard]] Load get_load_capacity() const { return load_capacity_; }
  [[nodiscard]] double get_load_utilization(Load added = 0) const;
  // The same without the other workers' use of the link.
  [[nodiscard]] double get_own_load_utilization() const { return load_ / load_capacity_; }
  // Returns the load that must leave for get_load_utilization() to be utilization.
  [[nodiscard]] Load get_excess_load(double utilization) const;

  [[nodiscard]] const CapacityModel& get_capacity() const { return capacity_; }
  [[nodiscard]] const Rate& get_assigned() const { return assigned_; }
  [[nodiscard]] Rate get_standby(FailureDomainIndex domain) const;
  // Returns rate plus the standby of the domain whose loss needs the most capacity.
  [[nodiscard]] Rate add_largest_standby(const Rate& rate) const;

  // Whether add_assigned() and add_standby(), respectively, would keep the invariant.
  [[nodiscard]] bool has_capacity(const Rate& rate) const;
  [[nodiscard]] bool has_standby_capacity(FailureDomainIndex domain, const Rate& rate) const;

  [[nodiscard]] bool has_capacity_without_reserve(const Rate& rate) const;
  // The same once the departing tunnels have left, and for a rate of any size.
  [[nodiscard]] bool carries_assigned(const Rate& added) const;

  // Whether the worker could carry its tunnels after the loss of domain, once the departing ones
  // have left.
  [[nodiscard]] bool covers_loss(FailureDomainIndex domain) const;
  // Returns by how much the invariant is violated once the departing tunnels have left. It is
  // nonzero only after a loss of capacity.
  [[nodiscard]] Rate get_deficit() const {
    return link_ ? get_own_deficit() + link_->get_deficit() : get_own_deficit();
  }
  // The same without the other workers' use of the link.
  [[nodiscard]] Rate get_own_deficit() const;

 private:
  // Like add_largest_standby(), but it may add a larger standby if that fits too.
  [[nodiscard]] Rate add_failure_reserve(const Rate& rate) const;
  [[nodiscard]] bool has_capacity_beside(const Rate& standby, const Rate& rate,
                                         double max_utilization) const;

  std::shared_ptr<WorkerReservation> link_;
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
