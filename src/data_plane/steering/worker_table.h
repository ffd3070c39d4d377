#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "data_plane/steering/steering_mirror.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {

// The worker and the standby of each tunnel. Tunnels refer to workers by slot, so removing a worker
// diverts all of its tunnels with one change.
class WorkerTable {
 public:
  // mirror may be null.
  explicit WorkerTable(SteeringMirror* mirror) : mirror_(mirror), slots_(1) {}

  // A worker is live between these calls. A tunnel may name it at any time.
  void add_worker(LinkMemberId worker, const Endpoint& endpoint);
  void remove_worker(LinkMemberId worker);

  // A standby needs a worker.
  void set_target(TunnelIndex tunnel_index, std::optional<LinkMemberId> worker,
                  std::optional<LinkMemberId> standby = std::nullopt);

  // Ignores the standby, and whether the worker is live.
  [[nodiscard]] std::optional<LinkMemberId> find_worker(TunnelIndex tunnel_index) const;

  [[nodiscard]] std::uint32_t get_target(TunnelIndex tunnel_index) const {
    return tunnel_index < targets_.size() ? targets_[tunnel_index] : 0;
  }
  void prefetch_target(TunnelIndex tunnel_index) const {
    if (tunnel_index >= targets_.size()) return;
    prefetch_range(&targets_[tunnel_index], &targets_[tunnel_index]);
  }
  [[nodiscard]] bool is_live(std::uint32_t slot) const { return slots_[slot].is_live; }
  [[nodiscard]] LinkMemberId get_worker(std::uint32_t slot) const { return slots_[slot].worker; }
  // worker is live.
  [[nodiscard]] std::uint32_t get_slot(LinkMemberId worker) const {
    return slots_by_worker_.at(worker);
  }

 private:
  struct Slot {
    LinkMemberId worker{};
    std::uint32_t tunnel_count = 0;
    bool is_live = false;
  };

  std::uint32_t assign_slot(LinkMemberId worker);

  SteeringMirror* mirror_;
  std::vector<std::uint32_t> targets_;  // By tunnel index.
  std::vector<Slot> slots_;
  absl::flat_hash_map<LinkMemberId, std::uint32_t> slots_by_worker_;
  std::uint32_t last_assigned_slot_ = 0;
};

}  // namespace ipsecgw
