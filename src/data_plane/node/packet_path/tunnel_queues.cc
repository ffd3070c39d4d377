#include "data_plane/node/packet_path/tunnel_queues.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {
namespace {

// Keys may be 500 ms late. A move takes that long only if its source is overloaded, and the target
// would then pass an ever larger backlog on to the next move.
std::size_t get_committed_buffer_size(const HostedTunnel& tunnel) {
  constexpr double overhead_per_packet = esp::Transform::max_overhead + sizeof(Packet);
  const Duration wait_time = tunnel.is_acquiring() ? 100ms : 500ms;
  const TrafficRate rate = tunnel.meters.commitment.get_mean();
  const double bytes_per_direction =
      rate.bits_per_second / 8 + rate.packets_per_second * overhead_per_packet;
  return static_cast<std::size_t>(2 * bytes_per_direction * to_seconds(wait_time));
}

}  // namespace

bool TunnelQueues::hold_packet(const HostedTunnel& tunnel, const Packet& packet) {
  const std::size_t unused_size = shared_pool_size - std::min(byte_count_, shared_pool_size);
  const auto position = queues_.find(tunnel.index);
  const std::size_t held_size = position == queues_.end() ? 0 : position->second.blocked.byte_count;
  if (held_size >= get_committed_buffer_size(tunnel) + unused_size / 3) return false;
  Queue& queue = queues_[tunnel.index];
  queue.has_frontend_packets |= !packet.is_generated;
  push_packet(queue.blocked, packet);
  return true;
}

void TunnelQueues::append_to_backlog(TunnelIndex index, const Packet& packet) {
  push_packet(queues_.at(index).backlog, packet);
}

void TunnelQueues::resume_queue(TunnelIndex index, SliceHandler process_slice) {
  const auto position = queues_.find(index);
  if (position == queues_.end() || position->second.blocked.slices.empty()) return;
  Queue& queue = position->second;
  queue.backlog.slices.splice(queue.backlog.slices.begin(), queue.blocked.slices);
  queue.backlog.byte_count += std::exchange(queue.blocked.byte_count, 0);
  process_slice(index, pop_slice(queue.backlog).get_packets());
  queue.max_backlog_size = queue.backlog.byte_count;
  update_queue_state(index, queue);
}

void TunnelQueues::drain_backlogs(TimePoint current_time, SliceHandler process_slice) {
  for (const TunnelIndex index : std::exchange(backlog_indexes_, {})) {
    Queue& queue = queues_.at(index);
    if (queue.slice_limiter.take_tokens(current_time)) {
      queue.max_backlog_size -= std::min(queue.max_backlog_size, slice_size);
    }
    while (queue.backlog.byte_count > queue.max_backlog_size) {
      process_slice(index, pop_slice(queue.backlog).get_packets());
    }
    update_queue_state(index, queue);
  }
}

TimePoint TunnelQueues::get_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const TunnelIndex index : backlog_indexes_) {
    deadline = std::min(deadline, queues_.at(index).slice_limiter.get_available_time());
  }
  return deadline;
}

std::size_t TunnelQueues::erase_queue(TunnelIndex index) {
  const std::size_t previous_count = packet_count_;
  Queue& queue = queues_[index];
  for (SliceList* list : {&queue.blocked, &queue.backlog}) {
    while (!list->slices.empty()) std::ignore = pop_slice(*list);
  }
  update_queue_state(index, queue);
  return previous_count - packet_count_;
}

void TunnelQueues::push_packet(SliceList& list, const Packet& packet) {
  if (list.slices.empty() || list.slices.back().get_byte_count() >= slice_size) {
    list.slices.emplace_back();
  }
  PacketBuffer<Packet>& slice = list.slices.back();
  const std::size_t previous_size = slice.get_byte_count();
  copy_bytes(packet.bytes, slice.append_packet(packet.bytes.size(), packet));
  const std::size_t added_size = slice.get_byte_count() - previous_size;
  list.byte_count += added_size;
  byte_count_ += added_size;
  ++packet_count_;
}

PacketBuffer<Packet> TunnelQueues::pop_slice(SliceList& list) {
  PacketBuffer<Packet> slice = std::move(list.slices.front());
  list.slices.pop_front();
  list.byte_count -= slice.get_byte_count();
  byte_count_ -= slice.get_byte_count();
  packet_count_ -= slice.get_packets().size();
  return slice;
}

void TunnelQueues::update_queue_state(TunnelIndex index, const Queue& queue) {
  if (!queue.backlog.slices.empty()) {
    backlog_indexes_.insert(index);
    return;
  }
  backlog_indexes_.erase(index);
  if (queue.blocked.slices.empty()) queues_.erase(index);
}

}  // namespace ipsecgw
