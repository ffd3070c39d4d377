// The part of PacketPath for packets that wait, and for the backlog that they leave.
#include "data_plane/node/packet_path.h"

namespace ipsecgw {
namespace {

// Keys may be 500 ms late. A move takes that long only if its source is overloaded, and the target
// would then pass an ever larger backlog on to the next move.
std::size_t get_committed_buffer_size(const HostedTunnel& tunnel) {
  constexpr double overhead_per_packet = 128;  // ESP and the queue's entry.
  const Duration wait_time = tunnel.is_acquiring() ? 100ms : 500ms;
  const TrafficRate rate = tunnel.meters.commitment.get_mean();
  const double bytes_per_direction =
      rate.bits_per_second / 8 + rate.packets_per_second * overhead_per_packet;
  return static_cast<std::size_t>(2 * bytes_per_direction * to_seconds(wait_time));
}

}  // namespace

PacketPath::Result PacketPath::buffer_packet(HostedTunnel& tunnel, const ReceivedRecord& record) {
  const bool was_empty = tunnel.waiting_packets.is_empty();
  ASSIGN_OR_RETURN(const std::size_t charged_size,
                   enqueue_packet(tunnel, tunnel.waiting_packets, record));
  if (was_empty && tunnel.is_acquiring()) paused_tunnels_.push_back(tunnel.index);
  counters_.buffered_packets.increment();
  return charged_size;
}

PacketPath::Result PacketPath::enqueue_packet(const HostedTunnel& tunnel, PacketQueue& queue,
                                              const ReceivedRecord& record) {
  // A backlog shrinks in each iteration by at least what joins it.
  const bool is_backlog = &queue != &tunnel.waiting_packets;
  const bool is_full = is_backlog || queue.get_byte_count() < get_committed_buffer_size(tunnel)
                           ? waiting_byte_count_ >= max_committed_buffer_size
                           : queue.get_byte_count() >= max_tunnel_buffer_size ||
                                 waiting_byte_count_ >= max_worker_buffer_size;
  if (is_full) return make_unexpected(DropReason::tunnel_buffer_full);
  waiting_byte_count_ += queue.push_record(record);
  ++waiting_packet_count_;
  // ESP is not authenticated yet, so anyone could have sent it.
  return record.type == LinkRecordType::tenant_packet ? record.payload.size() : 0;
}

PacketBuffer PacketPath::dequeue_slice(PacketQueue& queue) {
  PacketBuffer slice = queue.pop_slice();
  waiting_byte_count_ -= slice.get_byte_count();
  waiting_packet_count_ -= slice.get_record_count();
  return slice;
}

void PacketPath::resume_packets(HostedTunnel& tunnel) {
  if (tunnel.waiting_packets.is_empty()) return;
  Backlog& backlog = backlogs_[tunnel.index];
  backlog.packets.prepend_records(tunnel.waiting_packets);
  process_slice(tunnel, backlog.packets);
  backlog.max_byte_count = backlog.packets.get_byte_count();
  if (backlog.packets.is_empty()) backlogs_.erase(tunnel.index);
}

void PacketPath::drain_backlogs(TimePoint current_time) {
  for (auto position = backlogs_.begin(); position != backlogs_.end();) {
    auto& [index, backlog] = *position;
    if (backlog.slice_limiter.take_tokens(current_time)) {
      backlog.max_byte_count -= std::min(backlog.max_byte_count, PacketQueue::slice_size);
    }
    while (backlog.packets.get_byte_count() > backlog.max_byte_count) {
      process_slice(*tunnels_.find_tunnel(index), backlog.packets);
    }
    position = backlog.packets.is_empty() ? backlogs_.erase(position) : std::next(position);
  }
}

TimePoint PacketPath::get_backlog_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [index, backlog] : backlogs_) {
    deadline = std::min(deadline, backlog.slice_limiter.get_available_time());
  }
  return deadline;
}

void PacketPath::process_slice(HostedTunnel& tunnel, PacketQueue& queue) {
  PacketBuffer slice = dequeue_slice(queue);  // Pending CBC jobs point into it.
  slice.visit_records([&](LinkMemberId sender, const LinkRecord& record, MutableByteSpan payload) {
    // It was admitted when it arrived. Charging the whole backlog now would make it a burst.
    const Result result = dispatch_packet(tunnel, {record, sender, payload});
    if (!result) count_drop(tunnel, result.error());
    if (unverified_count_ == max_unverified_count) finish_cbc_packets(/*charges_tunnels=*/false);
  });
  finish_cbc_packets(/*charges_tunnels=*/false);
  delivery_queue_.close_batch(ledger_.get_required_round());
}

void PacketPath::drop_waiting_packets(HostedTunnel& tunnel) {
  PacketQueue& queue = tunnel.waiting_packets;
  if (auto backlog = backlogs_.extract(tunnel.index))
    queue.prepend_records(backlog.mapped().packets);
  while (!queue.is_empty()) {
    count_drop(tunnel, DropReason::tunnel_released, dequeue_slice(queue).get_record_count());
  }
  std::erase(paused_tunnels_, tunnel.index);
}

}  // namespace ipsecgw
