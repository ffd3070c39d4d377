#include "control_plane/placement/placement_policy.h"

#include <algorithm>
#include <optional>

#include "control_plane/placement/shortage.h"

namespace ipsecgw {
namespace {

// See journal/placement-policy.md.
constexpr std::size_t sampled_node_count = 16;
// A node's tunnels fail over to this many nodes, so that their commands, statuses and ledger rounds
// are batched. Further nodes are used before one reserves more than the given share of itself.
constexpr std::size_t fallback_node_count = 8;
constexpr double max_preferred_standby_utilization = 1.0 / 16;
// For the same reason, a node of a large pool drains to this many, and to more as they fill.
constexpr std::size_t drain_target_count = 2;

// Lower wins, and an earlier field outweighs every later one.
struct NodeCost {
  bool is_full = false;
  bool is_preferred_by_other_group = false;
  std::size_t tenant_tunnel_count = 0;
  double utilization = 0;

  auto operator<=>(const NodeCost&) const = default;
};

// What distinguishes the search for a worker from the search for a fallback.
struct Search {
  std::string_view subject;  // Names the capacity in an error.
  Rate rate;
  std::uint32_t start_index = 0;  // Of the sample.
  std::size_t sample_size = 0;
  PlacementPolicy::NodeFilter is_candidate;
  absl::FunctionRef<NodeCost(const PoolNode&)> get_cost;
  absl::FunctionRef<double(const WorkerReservation&)> get_utilization;
  absl::FunctionRef<bool(const WorkerReservation&, const Rate&)> has_capacity;
  bool explains_refusal = true;
};

std::optional<WorkerId> find_best_worker(const PoolNode& node, std::uint32_t start_index,
                                         const Search& search) {
  std::optional<WorkerId> best_worker;
  double best_utilization = 0;
  for (std::size_t offset = 0; offset < node.workers.size(); ++offset) {
    const auto index = static_cast<WorkerIndex>((start_index + offset) % node.workers.size());
    const WorkerReservation& worker = node.workers[index];
    const double utilization = search.get_utilization(worker);
    if (best_worker && utilization >= best_utilization) continue;
    if (!search.has_capacity(worker, search.rate)) continue;
    best_worker = {node.owner, index};
    best_utilization = utilization;
    if (utilization == 0) break;
  }
  return best_worker;
}

tl::unexpected<Error> explain_refusal(const std::vector<PoolNode>& nodes, const Search& search) {
  std::vector<const WorkerReservation*> workers;
  for (const PoolNode& node : nodes) {
    if (!search.is_candidate(node)) continue;
    for (const WorkerReservation& worker : node.workers) workers.push_back(&worker);
  }
  if (workers.empty()) {
    return make_error(ErrorCode::resource_exhausted, "no active node can take the tunnel");
  }
  return explain_shortage(search.rate, search.subject, [&](const Rate& rate) {
    return std::any_of(workers.begin(), workers.end(),
                       [&](const auto* worker) { return search.has_capacity(*worker, rate); });
  });
}

// The start indexes choose the sample and break ties. Full and foreign nodes do not count toward
// its size, so they are chosen only if no other node has capacity.
Expected<WorkerId> run_search(const std::vector<PoolNode>& nodes, std::mt19937_64& engine,
                              const Search& search) {
  std::optional<WorkerId> best_worker;
  NodeCost best_cost;
  std::size_t sample_size = 0;
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    const PoolNode& node = nodes[(search.start_index + offset) % nodes.size()];
    if (!search.is_candidate(node)) continue;
    if (best_worker && (best_cost == NodeCost{} || sample_size >= search.sample_size)) break;
    const NodeCost cost = search.get_cost(node);
    if (!cost.is_full && !cost.is_preferred_by_other_group) ++sample_size;
    if (best_worker && cost >= best_cost) continue;
    if (const auto worker = find_best_worker(node, static_cast<std::uint32_t>(engine()), search)) {
      best_worker = worker;
      best_cost = cost;
    }
  }
  if (best_worker) return *best_worker;
  if (search.explains_refusal) return explain_refusal(nodes, search);
  return make_error(ErrorCode::resource_exhausted, "no worker has the capacity");
}

// Rounded up, so that a tenant's second tunnel avoids the domain of its first, whatever its size.
std::size_t count_tunnels_per_node(const NodePool& pool, const NodePool::CountsByDomain* counts,
                                   FailureDomainIndex domain) {
  if (counts == nullptr || !counts->contains(domain)) return 0;
  const std::size_t node_count = std::max<std::size_t>(pool.get_node_count(domain), 1);
  return (counts->at(domain) + node_count - 1) / node_count;
}

}  // namespace

Expected<WorkerId> PlacementPolicy::select_worker(const TunnelReservation& tunnel,
                                                  NodeFilter is_candidate, CapacityCheck check) {
  const bool uses_load = pool_.get_options().placement == PlacementBasis::load;
  const double fill_limit = pool_.get_options().get_fill_limit();
  const NodePool::CountsByDomain* tunnel_counts = pool_.find_tunnel_counts(tunnel.tenant);
  const auto get_utilization = [&](const WorkerReservation& worker) {
    return std::max(worker.get_assigned().get_utilization(worker.get_capacity()),
                    uses_load ? worker.get_own_load_utilization() : 0);
  };
  const auto is_full = [&](const WorkerReservation& worker) {
    return worker.get_load_utilization(tunnel.load) > fill_limit ||
           (!pool_.get_shared_commitments().empty() &&
            worker.get_committed_utilization(tunnel.rate + tunnel.share) > 1);
  };
  const auto get_cost = [&](const PoolNode& node) {
    const double utilization =
        get_utilization(node.total) / static_cast<double>(node.workers.size());
    if (uses_load && std::all_of(node.workers.begin(), node.workers.end(), is_full)) {
      return NodeCost{.is_full = true, .utilization = utilization};
    }
    // Affinity ends at the fill limit, so that the node keeps capacity for fallbacks.
    const bool is_preferred =
        node.frontend_group.empty() ||
        (node.frontend_group == tunnel.frontend_group && utilization < fill_limit);
    return NodeCost{
        .is_preferred_by_other_group = !is_preferred,
        .tenant_tunnel_count = count_tunnels_per_node(pool_, tunnel_counts, node.domain),
        .utilization = utilization};
  };
  const auto has_capacity = [&](const WorkerReservation& worker, const Rate& rate) {
    if (check == CapacityCheck::skip) return true;
    if (check == CapacityCheck::enforce_without_reserve)
      return worker.has_capacity_without_reserve(rate);
    const bool checks_load = uses_load && check == CapacityCheck::enforce_with_load;
    return !(checks_load && is_full(worker)) && worker.has_capacity(rate);
  };
  const PoolNode* source = pool_.find_node(tunnel.worker.owner);
  const bool is_packed =
      source != nullptr && source->is_draining && pool_.get_nodes().size() > sampled_node_count;
  return run_search(
      pool_.get_nodes(), engine_,
      {"the capacity that any one worker has free beside its failure reserve", tunnel.rate,
       static_cast<std::uint32_t>(is_packed ? source->owner.low : engine_()),
       is_packed ? drain_target_count : sampled_node_count, is_candidate, get_cost, get_utilization,
       // Nobody reads why an optional move fails, and an overloaded pool tries thousands.
       has_capacity, /*explains_refusal=*/check != CapacityCheck::enforce_with_load});
}

Expected<WorkerId> PlacementPolicy::search_fallback(const TunnelReservation& tunnel,
                                                    CapacityCheck check, bool explains_refusal) {
  const bool covers_only_node = check == CapacityCheck::enforce_without_reserve;
  const auto is_candidate = [&](const PoolNode& node) {
    return !node.is_draining && node.domain != tunnel.domain;
  };
  const auto get_utilization = [&](const WorkerReservation& worker) {
    const Rate rate = covers_only_node
                          ? worker.get_assigned() + worker.get_node_standby(tunnel.worker.owner)
                          : worker.get_standby(tunnel.domain);
    return rate.get_utilization(worker.get_capacity());
  };
  const auto get_cost = [&](const PoolNode& node) {
    const double utilization =
        get_utilization(node.total) / static_cast<double>(node.workers.size());
    return NodeCost{.is_full = !covers_only_node && utilization > max_preferred_standby_utilization,
                    .utilization = utilization};
  };
  const auto has_capacity = [&](const WorkerReservation& worker, const Rate& rate) {
    if (covers_only_node) return worker.has_node_standby_capacity(tunnel.worker.owner, rate);
    return check == CapacityCheck::skip || worker.has_standby_capacity(tunnel.domain, rate);
  };
  return run_search(
      pool_.get_nodes(), engine_,
      {"the capacity that any one worker in another failure domain has for a fallback", tunnel.rate,
       static_cast<std::uint32_t>(tunnel.worker.owner.low), fallback_node_count, is_candidate,
       get_cost, get_utilization, has_capacity, explains_refusal});
}

}  // namespace ipsecgw
