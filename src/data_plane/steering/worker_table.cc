#include "data_plane/steering/worker_table.h"

namespace ipsecgw {

void WorkerTable::add_worker(LinkMemberId worker, const Endpoint& endpoint) {
  const std::uint32_t slot = assign_slot(worker);
  slots_[slot].is_live = true;
  if (mirror_ != nullptr) mirror_->add_worker(worker, slot, endpoint);
}

void WorkerTable::remove_worker(LinkMemberId worker) {
  slots_[get_slot(worker)].is_live = false;
  if (mirror_ != nullptr) mirror_->remove_worker(worker);
}

void WorkerTable::set_target(TunnelIndex tunnel_index, std::optional<LinkMemberId> worker,
                             std::optional<LinkMemberId> standby) {
  const auto add_reference = [this](std::optional<LinkMemberId> member) {
    const std::uint32_t slot = member ? assign_slot(*member) : 0;
    ++slots_[slot].tunnel_count;
    return slot;
  };
  const std::uint32_t worker_slot = add_reference(worker);
  const std::uint32_t target = add_reference(standby) << worker_slot_bits | worker_slot;
  if (tunnel_index >= targets_.size()) targets_.resize(tunnel_index + 1);
  const std::uint32_t previous_target = std::exchange(targets_[tunnel_index], target);
  --slots_[previous_target % worker_slot_count].tunnel_count;
  --slots_[previous_target >> worker_slot_bits].tunnel_count;
  if (mirror_ != nullptr) mirror_->set_target(tunnel_index, target);
}

std::optional<LinkMemberId> WorkerTable::find_worker(TunnelIndex tunnel_index) const {
  const std::uint32_t target = get_target(tunnel_index);
  if (target == 0) return std::nullopt;
  return get_worker(target % worker_slot_count);
}

// Slots are reused as late as possible, because a reader of the mirror may still hold an old one.
std::uint32_t WorkerTable::assign_slot(LinkMemberId worker) {
  if (const auto entry = slots_by_worker_.find(worker); entry != slots_by_worker_.end()) {
    return entry->second;
  }
  std::uint32_t& slot = last_assigned_slot_;
  for (std::uint32_t count = 1;; ++count) {
    IPSECGW_CHECK(count < worker_slot_count, "all {} worker slots are in use", count - 1);
    slot = slot % (worker_slot_count - 1) + 1;
    if (slot == slots_.size()) {
      slots_.emplace_back();
      break;
    }
    if (!slots_[slot].is_live && slots_[slot].tunnel_count == 0) {
      slots_by_worker_.erase(slots_[slot].worker);
      break;
    }
  }
  slots_[slot].worker = worker;
  slots_by_worker_[worker] = slot;
  return slot;
}

}  // namespace ipsecgw
