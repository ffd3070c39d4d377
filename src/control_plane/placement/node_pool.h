// The scheduler's model of the active data nodes and of what is reserved on their workers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control_plane/placement/frontend_groups.h"
#include "control_plane/placement/pool_options.h"
#include "control_plane/placement/reservation.h"
#include "control_plane/placement/shared_commitment.h"
#include "proto/load.pb.h"
#include "proto/membership.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

[[nodiscard]] inline Rate to_rate(const proto::Rate& rate) {
  return {rate.bits_per_second(), rate.packets_per_second()};
}

// Returns the tunnel's commitment, in the tier of the costliest ESP cipher that it allows.
[[nodiscard]] Rate get_reserved_rate(const proto::TunnelRecord& tunnel);

// Everything that one tunnel reserves. Any of its workers may belong to a failed node.
struct TunnelReservation {
  std::string tenant;
  std::string frontend_group;
  bool allows_transit = false;
  Rate rate;
  WorkerId worker;
  FailureDomainIndex domain = 0;  // Of worker, or zero if unknown.
  WorkerId fallback;              // Its owner is zero if there is none.
  std::set<WorkerId> sources;     // Workers that an unfinished move has not yet left.
  std::string original_domain;    // As in AssignmentRecord.
  Rate share;                     // What it uses of its tenant's shared commitment.
  // Without has_own_load, the table holds the load only in its worker's total, and this is zero.
  Load load = 0;
  bool has_own_load = false;
  bool has_moved_since_summary = false;  // The next one then covers only part of its traffic.
};

struct PoolNode {
  OwnerId owner;
  std::string name;
  FailureDomainIndex domain = 0;
  bool is_in_zone = false;  // Its failure domain has racks.
  bool is_draining = false;
  std::string frontend_group;  // The one whose tunnels it prefers, or empty.
  std::vector<WorkerReservation> workers;
  // Of all its workers, on the capacity of one with an equal part of the link. Never used to admit.
  WorkerReservation total;
  Rate deficit;  // The sum of its workers' deficits and its link's.
};

class NodePool {
 public:
  explicit NodePool(const PoolOptions& options) : options_(options) {}
  // Unlike a plain copy, the result shares no link with this pool.
  [[nodiscard]] NodePool clone() const;

  void add_node(const OwnerId& owner, const proto::NodeDescriptor& descriptor);
  void update_capacity(const OwnerId& owner, const proto::NodeDescriptor& descriptor);
  // An owner is never added again, so what is reserved on its workers is simply dropped.
  void remove_node(const OwnerId& owner);

  // An index stays valid when the domain has no nodes.
  [[nodiscard]] FailureDomainIndex intern_domain(const std::string& name);
  // The name of index zero is empty.
  [[nodiscard]] const std::string& get_domain_name(FailureDomainIndex domain) const {
    return domains_.at(domain).name;
  }
  [[nodiscard]] std::size_t get_tunnel_count(FailureDomainIndex domain) const {
    return domains_.at(domain).tunnel_count;
  }
  // Returns zero if name is unknown.
  [[nodiscard]] FailureDomainIndex find_domain(const std::string& name) const {
    return domain_indexes_.contains(name) ? domain_indexes_.at(name) : 0;
  }

  void add_frontend(const proto::FrontendRecord& record);
  void set_frontend_withdrawn(const proto::FrontendRecord& record, bool is_withdrawn);
  void remove_frontend(const proto::FrontendRecord& record);

  // Applies to present and future nodes of that name.
  void set_draining(const std::string& name, bool is_draining);
  [[nodiscard]] bool is_draining(const std::string& name) const {
    return draining_names_.contains(name);
  }

  // Marks a draining node as one that the autoscaler is stopping, and so may start again.
  void set_retiring(const std::string& name, bool is_retiring);
  // Returns the draining nodes, running or not, that only the operator can return to service.
  [[nodiscard]] std::vector<std::string> list_withheld_names() const;

  // Neither checks capacity.
  void add_reservation(const TunnelReservation& tunnel);
  void remove_reservation(const TunnelReservation& tunnel);
  // The same without the tunnel's front-end group.
  void add_worker_reservation(const TunnelReservation& tunnel);
  void remove_worker_reservation(const TunnelReservation& tunnel);

  void add_load(const WorkerId& worker, Load load);
  // Takes the utilization of the node's link from a summary.
  void measure_link_load(const proto::NodeLoad& summary);
  void replace_share(const WorkerId& worker, const Rate& previous_share, const Rate& share);
  // worker must be in the pool.
  void set_unlisted_shares(const WorkerId& worker, const Rate& shares);

  // Does not check capacity.
  void set_shared_commitment(const std::string& tenant, const SharedCommitment& commitment);
  // Moves the periods of extra rates into and out of the totals below.
  void set_wall_time(WallTime time);
  [[nodiscard]] WallTime get_wall_time() const { return wall_time_; }
  [[nodiscard]] const SharedCommitment& get_shared_commitment(const std::string& tenant) const;
  [[nodiscard]] const auto& get_shared_commitments() const { return shared_commitments_; }
  // What running nodes must hold: an extra rate counts from twice start_timeout before its period.
  [[nodiscard]] Rate get_required_rate(const SharedCommitment& commitment) const {
    return commitment.get_max_rate(wall_time_, wall_time_ + 2 * options_.start_timeout);
  }
  [[nodiscard]] const Rate& get_required_shared_rate() const { return required_shared_rate_; }
  // With every extra rate that has not ended.
  [[nodiscard]] const Rate& get_booked_shared_rate() const { return booked_shared_rate_; }

  [[nodiscard]] const PoolOptions& get_options() const { return options_; }
  [[nodiscard]] const FrontendGroups& get_frontend_groups() const { return frontend_groups_; }
  [[nodiscard]] std::vector<OwnerId> list_owners() const;
  // Whether one more node like the present ones could take a tunnel of this rate.
  [[nodiscard]] bool fits_empty_worker(const Rate& rate) const;

  // These results are valid until a node is added or removed.
  [[nodiscard]] const std::vector<PoolNode>& get_nodes() const { return nodes_; }
  [[nodiscard]] const PoolNode* find_node(const OwnerId& owner) const;
  [[nodiscard]] const PoolNode* find_node_by_name(const std::string& name) const;
  [[nodiscard]] const WorkerReservation* find_worker(const WorkerId& worker) const;

  // These three consider only the nodes that are not draining.
  [[nodiscard]] std::size_t get_domain_count() const { return node_counts_.size(); }
  [[nodiscard]] std::size_t get_node_count(FailureDomainIndex domain) const;
  [[nodiscard]] bool has_other_domain(FailureDomainIndex domain) const;

  // The share of each worker that commitments may fill after the loss of a failure domain. In three
  // zones or more, the rest takes the tunnels of a further node from another zone. Otherwise it
  // is 1.
  [[nodiscard]] double get_admissible_share() const { return admissible_share_; }

  using CountsByDomain = absl::flat_hash_map<FailureDomainIndex, std::size_t>;
  // Returns null if the tenant has no tunnel.
  [[nodiscard]] const CountsByDomain* find_tunnel_counts(const std::string& tenant) const;

 private:
  struct Domain {
    std::string name;
    std::size_t tunnel_count = 0;
  };

  // Applies update to the worker and to its node's total, unless the node has failed.
  template <typename Update>
  void update_worker(const WorkerId& worker_id, Update update);
  void refresh_nodes();
  [[nodiscard]] double compute_admissible_share() const;
  void update_admissible_share();
  void count_shared_commitment(const SharedCommitment& commitment, bool is_added);

  PoolOptions options_;
  FrontendGroups frontend_groups_;
  std::vector<PoolNode> nodes_;
  absl::flat_hash_map<OwnerId, std::size_t> node_indexes_;
  std::set<std::string> draining_names_;
  std::set<std::string> retiring_names_;
  std::map<std::string, FailureDomainIndex> domain_indexes_;
  std::vector<Domain> domains_ = std::vector<Domain>(1);
  CountsByDomain node_counts_;
  double admissible_share_ = 1;
  absl::flat_hash_map<std::string, CountsByDomain> tunnel_counts_;
  std::map<std::string, SharedCommitment> shared_commitments_;  // By tenant. None is empty.
  WallTime wall_time_;
  Rate required_shared_rate_;
  Rate booked_shared_rate_;
};

}  // namespace ipsecgw
