#include "control_plane/scheduler/share_fallbacks.h"

namespace ipsecgw {
namespace {

// These bound the time and the store writes of one call.
constexpr std::size_t max_change_count = 32;
constexpr std::size_t max_tried_tunnel_count = 32;
constexpr std::size_t max_target_count = 64;

using Fallbacks = std::map<TunnelIndex, WorkerId>;

// What each worker would carry after the loss of one failure domain.
class DomainLoss {
 public:
  // indexes are the domain's tunnels that have a share.
  DomainLoss(const ReservationTable& reservations, FailureDomainIndex domain,
             std::vector<TunnelIndex> indexes)
      : reservations_(reservations), domain_(domain), indexes_(std::move(indexes)) {
    for (const TunnelIndex index : indexes_)
      get_inherited_rate(get_tunnel(index).fallback) += get_tunnel(index).share;
  }

  // Returns the changes after which no fallback is overloaded, or nothing. Large tunnels go first.
  Fallbacks plan_fallbacks(std::span<const WorkerId> targets) && {
    std::set<WorkerId> overloaded_workers;
    for (const auto& [worker, rate] : inherited_rates_) {
      if (get_utilization(worker) > 1) overloaded_workers.insert(worker);
    }
    std::erase_if(indexes_, [&](TunnelIndex index) {
      return !overloaded_workers.contains(get_tunnel(index).fallback);
    });
    std::ranges::stable_sort(indexes_, std::greater(), [this](TunnelIndex index) {
      return get_tunnel(index).share.bits_per_second;
    });
    indexes_.resize(std::min(indexes_.size(), max_tried_tunnel_count));
    Fallbacks fallbacks;
    for (const TunnelIndex index : indexes_) {
      const TunnelReservation& tunnel = get_tunnel(index);
      if (!overloaded_workers.contains(tunnel.fallback)) continue;
      const Rate rate = tunnel.rate + tunnel.share;
      const std::optional<WorkerId> target = select_target(targets, rate);
      if (!target) continue;
      get_inherited_rate(tunnel.fallback) -= rate;
      get_inherited_rate(*target) += rate;
      fallbacks[index] = *target;
      if (get_utilization(tunnel.fallback) <= 1) overloaded_workers.erase(tunnel.fallback);
    }
    return overloaded_workers.empty() ? fallbacks : Fallbacks();
  }

 private:
  [[nodiscard]] const TunnelReservation& get_tunnel(TunnelIndex index) const {
    return *reservations_.find_tunnel(index);
  }

  Rate& get_inherited_rate(const WorkerId& worker) {
    const auto [entry, is_new] = inherited_rates_.try_emplace(worker);
    if (is_new) entry->second = pool_.find_worker(worker)->get_standby(domain_);
    return entry->second;
  }

  double get_utilization(const WorkerId& worker, const Rate& added = {}) {
    return pool_.find_worker(worker)->get_committed_utilization(get_inherited_rate(worker) + added);
  }

  std::optional<WorkerId> select_target(std::span<const WorkerId> targets, const Rate& rate) {
    std::optional<WorkerId> best_target;
    double best_utilization = 1;
    for (const WorkerId& target : targets) {
      if (pool_.find_node(target.owner)->domain == domain_) continue;
      if (const double utilization = get_utilization(target, rate);
          utilization < best_utilization) {
        best_target = target;
        best_utilization = utilization;
      }
    }
    return best_target;
  }

  const ReservationTable& reservations_;
  const NodePool& pool_ = reservations_.get_pool();
  FailureDomainIndex domain_;
  std::vector<TunnelIndex> indexes_;
  std::map<WorkerId, Rate> inherited_rates_;  // Commitments and shares.
};

// Returns the least utilized workers.
std::vector<WorkerId> list_targets(const NodePool& pool) {
  std::multimap<double, WorkerId> workers;
  for (const PoolNode& node : pool.get_nodes()) {
    if (node.is_draining) continue;
    for (WorkerId id{node.owner, 0}; id.index < node.workers.size(); ++id.index) {
      workers.emplace(node.workers[id.index].get_committed_utilization(), id);
      if (workers.size() > max_target_count) workers.erase(std::prev(workers.end()));
    }
  }
  std::vector<WorkerId> targets;
  targets.reserve(workers.size());
  for (const auto& [utilization, worker] : workers) targets.push_back(worker);
  return targets;
}

}  // namespace

std::vector<Change> fit_fallbacks_to_shares(const ReservationTable& reservations,
                                            AssignmentPlanner& planner) {
  const NodePool& pool = reservations.get_pool();
  if (pool.get_required_shared_rate() == Rate{}) return {};
  std::map<FailureDomainIndex, std::vector<TunnelIndex>> tunnels_by_domain;
  for (const TunnelIndex index : reservations.get_tunnels_with_shares()) {
    const TunnelReservation& tunnel = *reservations.find_tunnel(index);
    if (pool.find_node(tunnel.fallback.owner) != nullptr)
      tunnels_by_domain[tunnel.domain].push_back(index);
  }
  const std::vector<WorkerId> targets = list_targets(pool);
  std::vector<Change> changes;
  for (auto& [domain, indexes] : tunnels_by_domain) {
    if (changes.size() >= max_change_count) break;
    for (const auto& [index, fallback] :
         DomainLoss(reservations, domain, std::move(indexes)).plan_fallbacks(targets)) {
      changes.push_back(planner.set_fallback(index, fallback));
    }
  }
  return changes;
}

}  // namespace ipsecgw
