// The capacity of one front-end group, and what is committed on it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control_plane/placement/hashed_load.h"
#include "control_plane/placement/reservation.h"
#include "proto/membership.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

using FrontendRecords = std::map<IncarnationId, proto::FrontendRecord>;

// Flows are divided equally between the machines that have the addresses, and then between each
// machine's front ends. Returns the inverse of the largest share after the loss of any one front
// end or failure domain. No reserve covers the loss of all.
[[nodiscard]] std::size_t count_shares_after_failure(const FrontendRecords& members);

// Hashes select a tunnel's front ends: the routers' for its input, and the nodes' for its output.
// So any tunnel may be on the weakest front end, and some front ends get more than the mean.
class FrontendGroup {
 public:
  // A shared commitment counts as this many equal flows. Their hash is as uneven as that of 900
  // tunnels whose demand follows Zipf's law.
  static constexpr std::uint32_t shared_flow_count = 32;

  void add_frontend(const proto::FrontendRecord& record);
  // A group that loses its last front end keeps the capacity of that one.
  void remove_frontend(const proto::FrontendRecord& record);
  // A withdrawn member takes no traffic, so it adds no capacity. Ignores any other incarnation.
  void set_withdrawn(const IncarnationId& incarnation, bool is_withdrawn);
  [[nodiscard]] std::size_t get_frontend_count() const { return members_.size(); }
  [[nodiscard]] std::size_t get_withdrawn_count() const { return withdrawn_members_.size(); }
  [[nodiscard]] bool is_withdrawn(const IncarnationId& incarnation) const {
    return withdrawn_members_.contains(incarnation);
  }
  [[nodiscard]] const auto& get_frontends() const { return members_; }

  // rate is the total of flow_count equal flows. A tunnel is one flow.
  void add_commitment(const Rate& rate, bool allows_transit = false, std::uint32_t flow_count = 1);
  void remove_commitment(const Rate& rate, bool allows_transit = false,
                         std::uint32_t flow_count = 1);

  // Whether every front end carries its tunnels after any one failure, if one commitment
  // changes from previous_rate to rate, and the group keeps headroom free. A group that never had a
  // front end has no known limit.
  [[nodiscard]] bool has_capacity(const Rate& previous_rate, const Rate& rate,
                                  const Rate& headroom = {}, std::uint32_t flow_count = 1) const;
  // The same for the packet threads, which carry transit on both data paths. A commitment that
  // allows transit must pass both checks.
  [[nodiscard]] bool has_transit_capacity(const Rate& previous_rate, const Rate& rate,
                                          std::uint32_t flow_count = 1) const;
  [[nodiscard]] bool holds_commitments() const {
    return has_capacity({}, {}) && has_transit_capacity({}, {});
  }
  [[nodiscard]] bool holds_commitments_if_all_active() const;
  // Returns the highest get_utilization() of a headroom for which has_capacity() holds.
  [[nodiscard]] double count_free_frontends() const { return steering_.count_free_frontends(); }
  // Returns the load that the commitments may put on the busiest front end after any one failure.
  [[nodiscard]] double get_max_committed_load() const {
    return std::max(steering_.get_max_committed_load(), transit_.get_max_committed_load());
  }
  // Of the front end for which it is highest.
  [[nodiscard]] double get_utilization(const Rate& rate) const {
    return steering_.get_utilization(rate);
  }
  // In multiples of that front end's capacity.
  [[nodiscard]] double get_committed_utilization() const {
    return std::max(steering_.get_committed_utilization(), transit_.get_committed_utilization());
  }
  [[nodiscard]] double get_transit_utilization(const Rate& rate) const {
    return transit_.get_utilization(rate);
  }

 private:
  // One resource of every front end, and the commitments that use it.
  class Budget {
   public:
    void set_capacities(std::vector<CapacityModel> capacities, std::size_t share_count);
    [[nodiscard]] const std::vector<CapacityModel>& get_capacities() const { return capacities_; }
    void add_commitment(const Rate& rate, std::uint32_t flow_count);
    void remove_commitment(const Rate& rate, std::uint32_t flow_count);
    [[nodiscard]] bool has_capacity(const Rate& previous_rate, const Rate& rate,
                                    const Rate& headroom, std::uint32_t flow_count) const;
    [[nodiscard]] double get_utilization(const Rate& rate) const;
    [[nodiscard]] double get_committed_utilization() const {
      return get_utilization(total_commitment_);
    }
    [[nodiscard]] double get_max_committed_load() const;
    [[nodiscard]] double count_free_frontends() const;

   private:
    // A negative count removes commitments.
    void add_flows(HashedLoad& utilizations, const Rate& rate, double flow_count,
                   double count) const {
      utilizations.add_items(get_utilization(rate) / flow_count, count * flow_count);
    }

    Rate total_commitment_;
    // By bit rate, packet rate and flow count.
    absl::btree_map<std::array<std::uint64_t, 3>, std::uint32_t> commitment_counts_;

    std::vector<CapacityModel> capacities_;
    // After any one failure, no front end is selected with a probability above 1 / share_count_.
    std::size_t share_count_ = 1;
    HashedLoad utilizations_;
  };

  void update_capacity();

  FrontendRecords members_;
  std::set<IncarnationId> withdrawn_members_;
  Budget steering_;
  Budget transit_;
};

}  // namespace ipsecgw
