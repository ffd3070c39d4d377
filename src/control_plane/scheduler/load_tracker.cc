#include "control_plane/scheduler/load_tracker.h"

#include <cmath>
#include <span>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration smoothing_time = 500ms;
// A tunnel that no summary names loses its own load at this much above twice that of the others.
constexpr double idle_utilization = 1e-5;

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

  reservations_.measure_link_load(summary);
  Coverage coverage = collect_measured_tunnels(*node);
  coverage.has_moving_tunnels |=
      node->total.has_departing() || departure_count != last.departure_count;
  const Duration interval = current_time - last.time;
  if (!is_first) coverage.weight = to_seconds(interval) / to_seconds(interval + smoothing_time);
  for (WorkerId worker{node->owner, 0}; worker.index < node->workers.size(); ++worker.index)
    update_loads(worker, summary.workers(worker.index), coverage);
}

bool LoadTracker::is_complete() const {
  return std::all_of(initial_owners_.begin(), initial_owners_.end(), [this](const OwnerId& owner) {
    return last_summaries_.contains(owner) || reservations_.get_pool().find_node(owner) == nullptr;
  });
}

LoadTracker::Coverage LoadTracker::collect_measured_tunnels(const PoolNode& node) {
  Coverage coverage;
  coverage.indexes.resize(node.workers.size());
  for (WorkerId worker{node.owner, 0}; worker.index < node.workers.size(); ++worker.index) {
    for (const TunnelIndex index : reservations_.get_worker_loads(worker).own_load_tunnels) {
      const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
      coverage.has_moving_tunnels |= tunnel.has_moved_since_summary;
      if (!tunnel.sources.empty()) continue;
      if (tunnel.has_moved_since_summary) {
        reservations_.set_load(index, tunnel.load);
      } else {
        coverage.indexes[worker.index].push_back(index);
      }
    }
  }
  return coverage;
}

// The tunnels that the summary does not name share the rest of the worker's load equally. While
// tunnels move, an unknown part of that rest is theirs, so it is only an upper bound.
void LoadTracker::update_loads(const WorkerId& worker, const proto::WorkerLoad& summary,
                               Coverage& coverage) {
  const Load capacity = reservations_.get_pool().find_worker(worker)->get_load_capacity();
  std::vector<TunnelIndex>& indexes = coverage.indexes[worker.index];
  absl::flat_hash_map<TunnelIndex, double> named(summary.busiest_tunnels_size());
  double remainder = summary.utilization();
  for (const proto::TunnelLoad& entry : summary.busiest_tunnels()) {
    named[entry.tunnel_index()] = entry.utilization();
    remainder -= entry.utilization();
    const TunnelReservation* tunnel = reservations_.find_tunnel(entry.tunnel_index());
    if (tunnel == nullptr || tunnel->worker != worker || tunnel->has_own_load) continue;
    reservations_.set_load(entry.tunnel_index(), reservations_.get_load(*tunnel));
    indexes.push_back(entry.tunnel_index());
  }
  const auto first_unnamed = std::partition(
      indexes.begin(), indexes.end(), [&](TunnelIndex index) { return named.contains(index); });
  const std::span unnamed_indexes(first_unnamed, indexes.end());
  for (auto index = indexes.begin(); index != first_unnamed; ++index) {
    const Load sample = clamp_utilization(named[*index]) * capacity;
    reservations_.set_load(*index, std::round(std::lerp(reservations_.find_tunnel(*index)->load,
                                                        sample, coverage.weight)));
  }

  const ReservationTable::WorkerLoads& loads = reservations_.get_worker_loads(worker);
  const auto other_count = static_cast<double>(loads.other_tunnel_count);
  const double unnamed_count = other_count + static_cast<double>(unnamed_indexes.size());
  if (unnamed_count == 0) return;
  const Load unnamed_sample = clamp_utilization(remainder / unnamed_count) * capacity;
  const auto smooth_load = [&](Load load, Load sample) {
    if (coverage.has_moving_tunnels && sample > load) return load;
    return std::round(std::lerp(load, sample, coverage.weight));
  };
  reservations_.set_other_load(worker, smooth_load(loads.other_load, unnamed_sample * other_count));
  for (const TunnelIndex index : unnamed_indexes) {
    const Load load = smooth_load(reservations_.find_tunnel(index)->load, unnamed_sample);
    reservations_.set_load(index, load);
    if (load <= 2 * unnamed_sample + idle_utilization * capacity) reservations_.merge_load(index);
  }
}

}  // namespace ipsecgw
