// One queue for each tunnel that has packets which cannot be processed yet.
//
// A queue does not record what its packets wait for: the activation, the keys of a pending SPI,
// sequence numbers or a barrier. Any such event resumes it, and a packet that is still blocked is
// held again. The resumed part is the backlog, which later packets join so that they keep their
// order. Processing a large backlog at once would stall the other tunnels and overflow receive
// buffers, so it is paced in slices. See journal/node-transfer.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "data_plane/node/hosted_tunnel.h"
#include "data_plane/node/packet_path/packet.h"
#include "data_plane/node/packet_path/packet_buffer.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

class TunnelQueues {
 public:
  using SliceHandler = absl::FunctionRef<void(TunnelIndex, std::span<const Packet>)>;

  // A tunnel's budget is what its commitment explains, and a third of the unused part of this pool.
  // One tunnel thus takes at most a quarter of the pool, and many tunnels never exhaust it.
  static constexpr std::size_t shared_pool_size = std::size_t{64} << 20U;

  // Copies a blocked packet to the queue. Returns false if that is over its budget.
  [[nodiscard]] bool hold_packet(const HostedTunnel& tunnel, const Packet& packet);
  // Requires has_backlog(). It needs no budget, as drain_backlogs() removes at least as much.
  void append_to_backlog(TunnelIndex index, const Packet& packet);

  // Makes the whole queue a backlog, and passes its first slice to process_slice.
  void resume_queue(TunnelIndex index, SliceHandler process_slice);
  // Call it in each iteration, and by get_deadline(), which may be in the past.
  void drain_backlogs(TimePoint current_time, SliceHandler process_slice);
  [[nodiscard]] TimePoint get_deadline() const;
  // Returns the number of packets that it held.
  std::size_t erase_queue(TunnelIndex index);

  [[nodiscard]] bool has_packets(TunnelIndex index) const { return queues_.contains(index); }
  // Whether the queue shows that a front end sends the tunnel's packets to this worker.
  [[nodiscard]] bool has_frontend_packets(TunnelIndex index) const {
    const auto queue = queues_.find(index);
    return queue != queues_.end() && queue->second.has_frontend_packets;
  }
  [[nodiscard]] bool has_backlog(TunnelIndex index) const {
    return !backlog_indexes_.empty() && backlog_indexes_.contains(index);
  }
  [[nodiscard]] std::size_t get_packet_count() const { return packet_count_; }

 private:
  // A slice and its output fit into a core's cache.
  static constexpr std::size_t slice_size = std::size_t{256} << 10U;

  struct SliceList {
    std::list<PacketBuffer<Packet>> slices;
    std::size_t byte_count = 0;
  };
  struct Queue {
    SliceList blocked;  // Older than the backlog.
    SliceList backlog;
    bool has_frontend_packets = false;  // Since the queue was last empty.
    std::size_t max_backlog_size = 0;  // At the end of an iteration. It falls by a slice per token.
    RateLimiter slice_limiter{1ms, /*burst_size=*/32};  // 8 MiB, and then 2 Gbit/s.
  };

  void push_packet(SliceList& list, const Packet& packet);
  [[nodiscard]] PacketBuffer<Packet> pop_slice(SliceList& list);
  // Records whether queue has a backlog, and erases it if it is empty.
  void update_queue_state(TunnelIndex index, const Queue& queue);

  std::map<TunnelIndex, Queue> queues_;
  absl::btree_set<TunnelIndex> backlog_indexes_;
  std::size_t byte_count_ = 0;
  std::size_t packet_count_ = 0;
};

}  // namespace ipsecgw
