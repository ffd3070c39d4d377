#include "control_plane/scheduler/load_tracker.h"

#include <cmath>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration smoothing_time = 500ms;

// One tunnel cannot use more than one worker, so offered traffic beyond that must not grow the
// pool.
double clamp_utilization(double utilization) {
  return utilization > 0 ? std::min(utilization, 1.0) : 0;
}

}  // namespace

void LoadTracker::handle_summary(const proto::NodeLoad& summary, TimePoint current_time) {
  const NodePool& pool = reservations_.get_pool();
  const PoolNode* node = pool.find_node(to_owner_id(summary.owner()));
  if (node == nullptr || std::ssize(node->workers) != summary.workers_size()) return;
  const auto [entry, is_first] = last_summaries_.try_emplace(node->owner);
  if (!is_first && summary.sequence_number() <= entry->second.sequence_number) return;
  const std::uint64_t departure_count = node->total.get_departure_count();
  const LastSummary last =
      std::exchange(entry->second, {summary.sequence_number(), current_time, departure_count});
  if (is_first) {
    std::erase_if(last_summaries_,
                  [&](const auto& other) { return pool.find_node(other.first) == nullptr; });
  }

  Coverage coverage = collect_measured_tunnels(*node);
  coverage.has_moving_tunnels |=
      node->total.has_departing() || departure_count != last.departure_count;
  const Duration interval = current_time - last.time;
  if (!is_first) coverage.weight = to_seconds(interval) / to_seconds(interval + smoothing_time);
  for (int index = 0; index < summary.workers_size(); ++index) {
    update_loads(node->workers[index], summary.workers(index), coverage.indexes[index], coverage);
  }
}

bool LoadTracker::is_complete() const {
  return std::all_of(initial_owners_.begin(), initial_owners_.end(), [this](const OwnerId& owner) {
    return last_summaries_.contains(owner) || reservations_.get_pool().find_node(owner) == nullptr;
  });
}

LoadTracker::Coverage LoadTracker::collect_measured_tunnels(const PoolNode& node) {
  Coverage coverage;
  coverage.indexes.resize(node.workers.size());
  for (const TunnelIndex index : reservations_.list_assigned_tunnels(node.owner)) {
    const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
    coverage.has_moving_tunnels |= tunnel.has_moved_since_summary;
    if (!tunnel.sources.empty()) continue;
    if (tunnel.has_moved_since_summary) {
      reservations_.set_load(index, tunnel.load);
    } else {
      coverage.indexes[tunnel.worker.index].push_back(index);
    }
  }
  return coverage;
}

// The tunnels that the summary does not name share the rest of the worker's load equally. While
// tunnels move, an unknown part of that rest is theirs, so it is only an upper bound.
void LoadTracker::update_loads(const WorkerReservation& worker, const proto::WorkerLoad& summary,
                               const std::vector<TunnelIndex>& indexes, const Coverage& coverage) {
  absl::flat_hash_map<TunnelIndex, double> named(summary.busiest_tunnels_size());
  double remainder = summary.utilization();
  for (const proto::TunnelLoad& tunnel : summary.busiest_tunnels()) {
    named[tunnel.tunnel_index()] = tunnel.utilization();
    remainder -= tunnel.utilization();
  }
  const auto unnamed_count = static_cast<double>(std::count_if(
      indexes.begin(), indexes.end(), [&](TunnelIndex index) { return !named.contains(index); }));
  for (const TunnelIndex index : indexes) {
    const auto entry = named.find(index);
    const double utilization = entry == named.end() ? remainder / unnamed_count : entry->second;
    const Load sample = clamp_utilization(utilization) * worker.get_load_capacity();
    const Load load = reservations_.find_tunnel(index)->load;
    if (entry == named.end() && coverage.has_moving_tunnels && sample > load) continue;
    reservations_.set_load(index, std::round(std::lerp(load, sample, coverage.weight)));
  }
}

}  // namespace ipsecgw
