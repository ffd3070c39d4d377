#include "control_plane/placement/node_pool.h"

#include <algorithm>
#include <numeric>

#include "control_plane/ike/algorithm_policy.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

NodePool NodePool::clone() const {
  NodePool pool = *this;
  for (PoolNode& node : pool.nodes_) {
    if (node.workers.empty() || node.workers.front().find_link() == nullptr) continue;
    const auto link = std::make_shared<WorkerReservation>(*node.workers.front().find_link());
    for (WorkerReservation& worker : node.workers) worker.set_link(link);
  }
  return pool;
}

void NodePool::add_node(const OwnerId& owner, const proto::NodeDescriptor& descriptor) {
  const CapacityModel capacity = CapacityModel::from_node(descriptor);
  WorkerReservation worker(capacity, options_.overcommit_ratio);
  if (descriptor.workers_size() > 1 && capacity.has_link_limit()) {
    worker.set_link(
        std::make_shared<WorkerReservation>(capacity.get_link(), options_.overcommit_ratio));
  }
  worker.set_admissible_share(admissible_share_);
  PoolNode node{
      .owner = owner,
      .name = descriptor.name(),
      .domain = intern_domain(descriptor.failure_domain()),
      .is_in_zone = !descriptor.rack().empty(),
      .workers = std::vector(descriptor.workers_size(), worker),
      .total = {capacity.divide_link(descriptor.workers_size()), options_.overcommit_ratio}};
  // Owner IDs are random, so in their order a run of neighbors is a random sample of the pool.
  nodes_.insert(std::ranges::lower_bound(nodes_, owner, {}, &PoolNode::owner), std::move(node));
  refresh_nodes();
}

void NodePool::update_capacity(const OwnerId& owner, const proto::NodeDescriptor& descriptor) {
  const CapacityModel capacity = CapacityModel::from_node(descriptor);
  for (int index = 0; index < descriptor.workers_size(); ++index) {
    update_worker({owner, static_cast<WorkerIndex>(index)},
                  [&](auto& worker) { worker.set_capacity(capacity); });
  }
  if (const auto entry = node_indexes_.find(owner); entry != node_indexes_.end())
    nodes_[entry->second].total.set_capacity(capacity.divide_link(descriptor.workers_size()));
  update_admissible_share();
}

FailureDomainIndex NodePool::intern_domain(const std::string& name) {
  const auto [entry, is_new] = domain_indexes_.try_emplace(name, domains_.size());
  if (is_new) domains_.push_back({name});
  return entry->second;
}

void NodePool::remove_node(const OwnerId& owner) {
  std::erase_if(nodes_, [&](const PoolNode& node) { return node.owner == owner; });
  refresh_nodes();
}

void NodePool::add_frontend(const proto::FrontendRecord& record) {
  frontend_groups_.get_group(record.group().name()).add_frontend(record);
  refresh_nodes();
}

void NodePool::set_frontend_withdrawn(const proto::FrontendRecord& record, bool is_withdrawn) {
  frontend_groups_.get_group(record.group().name())
      .set_withdrawn(to_incarnation_id(record.incarnation()), is_withdrawn);
}

void NodePool::remove_frontend(const proto::FrontendRecord& record) {
  frontend_groups_.get_group(record.group().name()).remove_frontend(record);
  refresh_nodes();
}

void NodePool::set_draining(const std::string& name, bool is_draining) {
  if (is_draining == draining_names_.contains(name)) return;
  if (is_draining) {
    draining_names_.insert(name);
  } else {
    draining_names_.erase(name);
  }
  refresh_nodes();
}

void NodePool::set_retiring(const std::string& name, bool is_retiring) {
  if (is_retiring) {
    retiring_names_.insert(name);
  } else {
    retiring_names_.erase(name);
  }
}

std::vector<std::string> NodePool::list_withheld_names() const {
  std::vector<std::string> names;
  std::ranges::set_difference(draining_names_, retiring_names_, std::back_inserter(names));
  return names;
}

void NodePool::add_reservation(const TunnelReservation& tunnel) {
  add_worker_reservation(tunnel);
  frontend_groups_.get_group(tunnel.frontend_group)
      .add_commitment(tunnel.rate, tunnel.allows_transit);
}

void NodePool::remove_reservation(const TunnelReservation& tunnel) {
  remove_worker_reservation(tunnel);
  frontend_groups_.get_group(tunnel.frontend_group)
      .remove_commitment(tunnel.rate, tunnel.allows_transit);
}

void NodePool::add_worker_reservation(const TunnelReservation& tunnel) {
  const Rate& rate = tunnel.rate;
  update_worker(tunnel.worker, [&](auto& worker) { worker.add_assigned(rate); });
  update_worker(tunnel.fallback, [&](auto& worker) {
    worker.add_standby(tunnel.domain, rate);
    worker.add_node_standby(tunnel.worker.owner, rate);
  });
  for (const WorkerId& source : tunnel.sources) {
    update_worker(source, [&](auto& worker) { worker.add_departing(rate); });
  }
  add_load(tunnel.worker, tunnel.load);
  replace_share(tunnel.worker, {}, tunnel.share);
  ++domains_.at(tunnel.domain).tunnel_count;
  ++tunnel_counts_[tunnel.tenant][tunnel.domain];
}

void NodePool::remove_worker_reservation(const TunnelReservation& tunnel) {
  const Rate& rate = tunnel.rate;
  update_worker(tunnel.worker, [&](auto& worker) { worker.remove_assigned(rate); });
  update_worker(tunnel.fallback, [&](auto& worker) {
    worker.remove_standby(tunnel.domain, rate);
    worker.remove_node_standby(tunnel.worker.owner, rate);
  });
  for (const WorkerId& source : tunnel.sources) {
    update_worker(source, [&](auto& worker) { worker.remove_departing(rate); });
  }
  add_load(tunnel.worker, -tunnel.load);
  replace_share(tunnel.worker, tunnel.share, {});
  --domains_.at(tunnel.domain).tunnel_count;
  CountsByDomain& counts = tunnel_counts_.at(tunnel.tenant);
  if (--counts.at(tunnel.domain) == 0) counts.erase(tunnel.domain);
  if (counts.empty()) tunnel_counts_.erase(tunnel.tenant);
}

void NodePool::add_load(const WorkerId& worker, Load load) {
  const auto iterator = node_indexes_.find(worker.owner);
  if (iterator == node_indexes_.end()) return;
  PoolNode& node = nodes_[iterator->second];
  node.workers.at(worker.index).add_load(load);
  node.total.add_load(load);
}

void NodePool::measure_link_load(const proto::NodeLoad& summary) {
  double utilization = 0;
  double link_utilization = 0;
  for (const proto::WorkerLoad& worker : summary.workers()) {
    utilization += worker.utilization();
    link_utilization += worker.link_utilization();
  }
  const auto entry = node_indexes_.find(to_owner_id(summary.owner()));
  if (entry == node_indexes_.end() || !(utilization > 0 && link_utilization > 0)) return;
  nodes_[entry->second].workers.front().set_link_load_ratio(link_utilization / utilization);
}

void NodePool::replace_share(const WorkerId& worker, const Rate& previous_share,
                             const Rate& share) {
  const auto iterator = node_indexes_.find(worker.owner);
  if (iterator == node_indexes_.end()) return;
  nodes_[iterator->second].workers.at(worker.index).replace_share(previous_share, share);
}

void NodePool::set_unlisted_shares(const WorkerId& worker, const Rate& shares) {
  nodes_[node_indexes_.at(worker.owner)].workers.at(worker.index).set_unlisted_shares(shares);
}

void NodePool::set_shared_commitment(const std::string& tenant,
                                     const SharedCommitment& commitment) {
  if (const auto previous = shared_commitments_.extract(tenant)) {
    count_shared_commitment(previous.mapped(), /*is_added=*/false);
  }
  if (commitment.is_empty()) return;
  count_shared_commitment(shared_commitments_[tenant] = commitment, /*is_added=*/true);
}

void NodePool::set_wall_time(WallTime time) {
  const auto count_extra_rates = [this](bool is_added) {
    for (const auto& [tenant, commitment] : shared_commitments_) {
      if (commitment.extra_end_time != WallTime()) count_shared_commitment(commitment, is_added);
    }
  };
  count_extra_rates(/*is_added=*/false);
  wall_time_ = time;
  count_extra_rates(/*is_added=*/true);
}

const SharedCommitment& NodePool::get_shared_commitment(const std::string& tenant) const {
  static const SharedCommitment empty_commitment;
  const auto entry = shared_commitments_.find(tenant);
  return entry == shared_commitments_.end() ? empty_commitment : entry->second;
}

void NodePool::count_shared_commitment(const SharedCommitment& commitment, bool is_added) {
  const auto update_total = is_added ? &Rate::operator+= : & Rate::operator-=;
  const Rate booked_rate = commitment.get_max_rate(wall_time_);
  (required_shared_rate_.*update_total)(get_required_rate(commitment));
  (booked_shared_rate_.*update_total)(booked_rate);
  for (const std::string& name : commitment.frontend_groups) {
    FrontendGroup& group = frontend_groups_.get_group(name);
    (group.*(is_added ? &FrontendGroup::add_commitment : &FrontendGroup::remove_commitment))(
        booked_rate, commitment.transit_groups.contains(name), FrontendGroup::shared_flow_count);
  }
}

std::vector<OwnerId> NodePool::list_owners() const {
  std::vector<OwnerId> owners;
  owners.reserve(nodes_.size());
  for (const PoolNode& node : nodes_) owners.push_back(node.owner);
  return owners;
}

bool NodePool::fits_empty_worker(const Rate& rate) const {
  return std::any_of(nodes_.begin(), nodes_.end(), [&](const PoolNode& node) {
    return !node.workers.empty() && rate.fits_within(node.workers.front().get_capacity(), 1);
  });
}

const PoolNode* NodePool::find_node(const OwnerId& owner) const {
  const auto iterator = node_indexes_.find(owner);
  return iterator == node_indexes_.end() ? nullptr : &nodes_[iterator->second];
}

const PoolNode* NodePool::find_node_by_name(const std::string& name) const {
  const auto iterator = std::find_if(nodes_.begin(), nodes_.end(),
                                     [&](const PoolNode& node) { return node.name == name; });
  return iterator == nodes_.end() ? nullptr : &*iterator;
}

const WorkerReservation* NodePool::find_worker(const WorkerId& worker) const {
  const PoolNode* node = find_node(worker.owner);
  return node == nullptr ? nullptr : &node->workers.at(worker.index);
}

std::size_t NodePool::get_node_count(FailureDomainIndex domain) const {
  const auto iterator = node_counts_.find(domain);
  return iterator == node_counts_.end() ? 0 : iterator->second;
}

bool NodePool::has_other_domain(FailureDomainIndex domain) const {
  return node_counts_.size() > node_counts_.count(domain);
}

const NodePool::CountsByDomain* NodePool::find_tunnel_counts(const std::string& tenant) const {
  const auto iterator = tunnel_counts_.find(tenant);
  return iterator == tunnel_counts_.end() ? nullptr : &iterator->second;
}

template <typename Update>
void NodePool::update_worker(const WorkerId& worker_id, Update update) {
  const auto iterator = node_indexes_.find(worker_id.owner);
  if (iterator == node_indexes_.end()) return;
  PoolNode& node = nodes_[iterator->second];
  WorkerReservation& worker = node.workers.at(worker_id.index);
  node.deficit -= worker.get_deficit();
  update(worker);
  update(node.total);
  node.deficit += worker.get_deficit();
}

void NodePool::refresh_nodes() {
  node_counts_.clear();
  node_indexes_.clear();
  std::vector<std::string> groups = frontend_groups_.divide_nodes(list_owners());
  for (PoolNode& node : nodes_) {
    node.frontend_group = std::move(groups[node_indexes_.size()]);
    node_indexes_.emplace(node.owner, node_indexes_.size());
    node.is_draining = is_draining(node.name);
    if (!node.is_draining) ++node_counts_[node.domain];
  }
  update_admissible_share();
}

// At worst, the two largest zones are the lost one and that of the further node. The free share of
// the other zones must hold what the largest node carries.
double NodePool::compute_admissible_share() const {
  constexpr std::size_t unavailable_zone_count = 2;
  if (node_counts_.size() <= unavailable_zone_count ||
      std::ranges::none_of(nodes_, &PoolNode::is_in_zone)) {
    return 1;
  }
  std::vector<Load> zone_capacities(domains_.size());
  Load max_node_capacity = 0;
  for (const PoolNode& node : nodes_) {
    if (node.is_draining) continue;
    const Load capacity = node.total.get_load_capacity() * static_cast<double>(node.workers.size());
    zone_capacities[node.domain] += capacity;
    max_node_capacity = std::max(max_node_capacity, capacity);
  }
  std::ranges::sort(zone_capacities);
  const Load remaining_capacity =
      std::accumulate(zone_capacities.begin(), zone_capacities.end() - unavailable_zone_count, 0.0);
  return remaining_capacity / (remaining_capacity + max_node_capacity);
}

void NodePool::update_admissible_share() {
  const double share = compute_admissible_share();
  if (std::exchange(admissible_share_, share) == share) return;
  for (const PoolNode& node : nodes_) {
    for (WorkerId id{node.owner, 0}; id.index < node.workers.size(); ++id.index) {
      update_worker(id, [share](auto& worker) { worker.set_admissible_share(share); });
    }
  }
}

Rate get_reserved_rate(const proto::TunnelRecord& tunnel) {
  std::size_t tier = 0;
  for (const proto::EspCipher cipher : ike::list_esp_ciphers(ike::make_esp_policy(tunnel))) {
    tier = std::max(tier, get_cipher_tier(cipher));
  }
  return Rate::create_in_tier(tier, get_commitment(tunnel));
}

}  // namespace ipsecgw
