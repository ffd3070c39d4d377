#include "control_plane/shard/worker_selector.h"

#include "shared/capacity/two_way_rate.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {

WorkerSelector::WorkerSelector(const ClusterState& state) : state_(state) {
  const auto handle_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    update_loads(index, state_.placements.find_entry(index));
  };
  subscriptions_ = {state.placements.watch_entries(handle_change),
                    state.tunnels.add_listener(handle_change)};
}

void WorkerSelector::update_loads(TunnelIndex index,
                                  const Stored<proto::PlacementRecord>* placement) {
  const auto add_contribution = [this](const Contribution& contribution, std::int64_t sign) {
    for (const WorkerId& worker : contribution.workers) {
      WorkerLoad& load = loads_[worker];
      load.bits_per_second += sign * contribution.bits_per_second;
      load.tunnel_count += sign;
      if (load.tunnel_count == 0) loads_.erase(worker);
    }
  };
  if (const auto previous = contributions_.extract(index)) add_contribution(previous.mapped(), -1);
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  if (placement == nullptr || tunnel == nullptr) return;
  add_contribution(
      contributions_[index] = {{to_worker_id(placement->record.worker()),
                                to_worker_id(placement->record.standby())},
                               std::llround(get_commitment(*tunnel).get_mean().bits_per_second)},
      1);
}

WorkerId WorkerSelector::select_standby(const TunnelRecords& records) const {
  if (records.assignment == nullptr || !records.assignment->has_fallback()) return {};
  const OwnerId owner = to_owner_id(records.placement->worker().owner());
  const std::string& domain = records.get_target_node().failure_domain();
  const auto is_usable = [&](const WorkerId& worker) {
    return worker.owner != owner && state_.is_owner_active(worker.owner);
  };
  const WorkerId fallback = to_worker_id(records.assignment->fallback());
  // While a move waits, the fallback is that of the tunnel's next owner.
  if (is_usable(fallback) && to_owner_id(records.assignment->worker().owner()) == owner) {
    return fallback;
  }
  // The present standby has its copy already, and the move will end the need for any.
  const std::array candidates{to_worker_id(records.placement->standby()), fallback};
  for (const WorkerId& candidate : candidates) {
    if (is_usable(candidate) &&
        state_.nodes.find_record(candidate.owner)->node().failure_domain() != domain) {
      return candidate;
    }
  }
  if (const std::optional<WorkerId> worker = select_worker(records.index, &domain)) return *worker;
  const auto* candidate = std::ranges::find_if(candidates, is_usable);
  return candidate != candidates.end() ? *candidate : WorkerId{};
}

std::optional<WorkerId> WorkerSelector::select_replacement(TunnelIndex index) const {
  return select_worker(index, /*excluded_domain=*/nullptr);
}

std::optional<WorkerId> WorkerSelector::select_worker(TunnelIndex index,
                                                      const std::string* excluded_domain) const {
  std::vector<std::pair<std::uint64_t, OwnerId>> candidates;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    const proto::NodeDescriptor& node = entry.record.node();
    if (entry.record.state() == proto::OWNER_STATE_ACTIVE &&
        (excluded_domain == nullptr || node.failure_domain() != *excluded_domain) &&
        !state_.is_node_draining(node.name())) {
      candidates.emplace_back(hash_id(owner, index), owner);
    }
  }
  const auto sample_end = candidates.begin() + std::min(std::ssize(candidates), sample_count);
  std::partial_sort(candidates.begin(), sample_end, candidates.end());
  candidates.erase(sample_end, candidates.end());

  std::optional<WorkerId> best_worker;
  std::pair<double, std::int64_t> best_cost;
  for (const auto& [hash, owner] : candidates) {
    const proto::NodeDescriptor& node = state_.nodes.find_record(owner)->node();
    const double worker_capacity =
        std::max(static_cast<double>(node.capacity().bits_per_second()), 1.0) / node.workers_size();
    for (WorkerId worker{owner, 0}; std::cmp_less(worker.index, node.workers_size());
         ++worker.index) {
      const auto position = loads_.find(worker);
      const WorkerLoad load = position != loads_.end() ? position->second : WorkerLoad{};
      const std::pair cost(static_cast<double>(load.bits_per_second) / worker_capacity,
                           load.tunnel_count);
      if (best_worker && cost >= best_cost) continue;
      best_worker = worker;
      best_cost = cost;
    }
  }
  return best_worker;
}

}  // namespace ipsecgw
