#include "control_plane/placement/reserve_search.h"

namespace ipsecgw {
namespace {

// The problem is NP-hard. These bound the time of one search to some milliseconds.
constexpr std::size_t max_selected_worker_count = 16;
constexpr std::size_t max_tunnel_count = 24;
constexpr int max_move_count = 4;
constexpr int max_step_count = 300'000;

class ReserveSearch {
 public:
  explicit ReserveSearch(const ReservationTable& reservations)
      : reservations_(reservations), pool_(reservations.get_pool()) {}

  std::vector<Reassignment> run_search() && {
    if (!select_workers()) return {};
    select_tunnels();
    for (int move_count = 0; move_count <= max_move_count; ++move_count) {
      if (search_moves(/*first_index=*/0, move_count)) return list_reassignments();
    }
    return {};
  }

 private:
  // A copy of a worker's reservation, without the standbys of tunnels_.
  struct Worker {
    WorkerId id;
    FailureDomainIndex domain = 0;
    WorkerReservation reservation;
  };
  struct Tunnel {
    TunnelIndex index = 0;
    Rate rate;
    Worker* worker = nullptr;
    Worker* fallback = nullptr;
    Worker* original_fallback = fallback;
  };

  Worker* add_worker(const WorkerId& id) {
    Worker worker{id, pool_.find_node(id.owner)->domain, *pool_.find_worker(id)};
    if (const WorkerReservation* link = worker.reservation.find_link()) {
      std::shared_ptr<WorkerReservation>& copy = links_[id.owner];
      if (!copy) copy = std::make_shared<WorkerReservation>(*link);
      worker.reservation.set_link(copy);
    }
    return &workers_.emplace(id, worker).first->second;
  }

  // Selects every worker with a deficit, and the least utilized others. Returns false if none has a
  // deficit, or too many.
  bool select_workers() {
    std::multimap<double, WorkerId> others;
    for (const PoolNode& node : pool_.get_nodes()) {
      if (node.is_draining) continue;
      for (WorkerId id{node.owner, 0}; id.index < node.workers.size(); ++id.index) {
        const WorkerReservation& worker = node.workers[id.index];
        if (worker.get_deficit() != Rate{}) {
          add_worker(id);
        } else {
          others.emplace(worker.get_assigned().get_utilization(worker.get_capacity()), id);
        }
      }
    }
    if (workers_.empty() || workers_.size() > max_selected_worker_count) return false;
    for (const auto& [utilization, id] : others) {
      if (workers_.size() < max_selected_worker_count) add_worker(id);
    }
    return true;
  }

  [[nodiscard]] bool is_usable(const WorkerId& worker) const {
    const PoolNode* node = pool_.find_node(worker.owner);
    return node != nullptr && !node->is_draining;
  }

  // Selects the largest tunnels of workers_ that are not moving, and adds their other workers.
  void select_tunnels() {
    const CapacityModel& capacity = workers_.begin()->second.reservation.get_capacity();
    std::set<std::pair<double, TunnelIndex>, std::greater<>> largest;
    for (const auto& [id, worker] : workers_) {
      const auto entry = reservations_.get_tunnels_by_owner().find(id.owner);
      if (entry == reservations_.get_tunnels_by_owner().end()) continue;
      for (const TunnelIndex index : entry->second) {
        const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
        if ((tunnel.worker != id && tunnel.fallback != id) || !tunnel.sources.empty() ||
            !is_usable(tunnel.worker) || !is_usable(tunnel.fallback)) {
          continue;
        }
        largest.emplace(tunnel.rate.get_utilization(capacity), index);
        if (largest.size() > max_tunnel_count) largest.erase(std::prev(largest.end()));
      }
    }
    for (const auto& [utilization, index] : largest) {
      const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
      tunnels_.push_back(
          {index, tunnel.rate, add_worker(tunnel.worker), add_worker(tunnel.fallback)});
      tunnels_.back().fallback->reservation.remove_standby(tunnel.domain, tunnel.rate);
    }
  }

  // Tries each way to move move_count of the tunnels from first_index on. The source of a move
  // counts as free only for standbys, because the moves run at once.
  bool search_moves(std::size_t first_index, int move_count) {
    if (move_count == 0) return search_all_fallbacks();
    for (std::size_t index = first_index; index < tunnels_.size(); ++index) {
      Tunnel& tunnel = tunnels_[index];
      Worker& source = *tunnel.worker;
      departures_.emplace_back(&source, tunnel.rate);
      for (auto& [id, target] : workers_) {
        if (++step_count_ > max_step_count) return false;
        if (&target == &source || !target.reservation.has_capacity_without_reserve(tunnel.rate))
          continue;
        tunnel.worker = &target;
        target.reservation.add_assigned(tunnel.rate);
        if (search_moves(index + 1, move_count - 1)) return true;
        target.reservation.remove_assigned(tunnel.rate);
      }
      tunnel.worker = &source;
      departures_.pop_back();
    }
    return false;
  }

  // Only one failure domain is lost at a time, so the fallbacks of each are a separate problem.
  bool search_all_fallbacks() {
    step_count_ += static_cast<int>(workers_.size() + tunnels_.size());
    for (const auto& [source, rate] : departures_) source->reservation.remove_assigned(rate);
    std::map<FailureDomainIndex, std::vector<Tunnel*>> tunnels_by_domain;
    for (Tunnel& tunnel : tunnels_) tunnels_by_domain[tunnel.worker->domain].push_back(&tunnel);
    const auto has_deficit = [](const auto& entry) {
      return entry.second.reservation.get_deficit() != Rate{};
    };
    const bool is_found = std::ranges::none_of(workers_, has_deficit) &&
                          std::ranges::all_of(tunnels_by_domain, [this](const auto& entry) {
                            return search_fallbacks(entry.second);
                          });
    for (const auto& [source, rate] : departures_) source->reservation.add_assigned(rate);
    return is_found;
  }

  // Sets the fallbacks of tunnels, which share a failure domain. It changes no reservation.
  bool search_fallbacks(std::span<Tunnel* const> tunnels) {
    if (tunnels.empty()) return true;
    Worker& original = *tunnels.front()->original_fallback;
    if (try_fallback(tunnels, original)) return true;
    for (auto& [id, fallback] : workers_) {
      if (&fallback != &original && try_fallback(tunnels, fallback)) return true;
    }
    return false;
  }

  bool try_fallback(std::span<Tunnel* const> tunnels, Worker& fallback) {
    Tunnel& tunnel = *tunnels.front();
    const FailureDomainIndex domain = tunnel.worker->domain;
    if (fallback.domain == domain || ++step_count_ > max_step_count ||
        !fallback.reservation.has_standby_capacity(domain, tunnel.rate)) {
      return false;
    }
    tunnel.fallback = &fallback;
    fallback.reservation.add_standby(domain, tunnel.rate);
    const bool is_found = search_fallbacks(tunnels.subspan(1));
    fallback.reservation.remove_standby(domain, tunnel.rate);
    return is_found;
  }

  [[nodiscard]] std::vector<Reassignment> list_reassignments() const {
    std::vector<Reassignment> reassignments;
    for (const Tunnel& tunnel : tunnels_) {
      if (tunnel.worker->id != reservations_.find_tunnel(tunnel.index)->worker ||
          tunnel.fallback != tunnel.original_fallback) {
        reassignments.push_back({tunnel.index, tunnel.worker->id, tunnel.fallback->id});
      }
    }
    return reassignments;
  }

  const ReservationTable& reservations_;
  const NodePool& pool_;
  std::map<WorkerId, Worker> workers_;
  std::map<OwnerId, std::shared_ptr<WorkerReservation>> links_;  // Copies, for workers_.
  std::vector<Tunnel> tunnels_;                                  // Largest first.
  std::vector<std::pair<Worker*, Rate>> departures_;
  int step_count_ = 0;
};

}  // namespace

std::vector<Reassignment> plan_reserve_recovery(const ReservationTable& reservations) {
  return ReserveSearch(reservations).run_search();
}

}  // namespace ipsecgw
