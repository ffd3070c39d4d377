#pragma once

#include <list>

#include "data_plane/node/packet_path/stage_context.h"

namespace ipsecgw {

// Routes plaintext into a tenant network, and holds it until a ledger round has committed the marks
// of the ESP packets that it came from.
class DeliveryStage {
 public:
  // context must outlive this object.
  explicit DeliveryStage(StageContext& context) : context_(context) {}

  [[nodiscard]] bool is_full() const {
    return closed_byte_count_ + open_batch_.get_byte_count() >= max_byte_count;
  }
  // Returns space for an IP packet, which is valid until the next call of any method.
  [[nodiscard]] MutableByteSpan reserve_packet(const HostedTunnel& tunnel, std::size_t max_size);
  // Delivers the packet at the start of the reserved space, which info describes.
  [[nodiscard]] Expected<void, DropReason> commit_packet(const HostedTunnel& tunnel,
                                                         const IpPacketInfo& info, bool is_transit);
  // Delivers a packet that the worker has made, or counts its drop.
  void deliver_generated_packet(HostedTunnel& tunnel, ByteSpan packet);
  // Writes barrier to the output after every packet that has been committed so far.
  void add_barrier(const Egress& egress, const OutputBarrier& barrier);

  // Adds the batches whose rounds have committed to the output, in order, and flushes it.
  [[nodiscard]] PacketOutput::FlushResult flush_output();
  [[nodiscard]] std::size_t get_packet_count() const;

 private:
  // 50 ms at 10 Gbit/s.
  static constexpr std::size_t max_byte_count = std::size_t{64} << 20U;

  struct Datagram {
    OutputHeader header;
    MutableByteSpan bytes;
    bool has_headroom = false;
  };
  // Consecutive packets with one key probably form a GSO run, so no headroom separates them.
  using RunKey = std::pair<TunnelIndex, std::size_t>;
  // The end of a chunk ends a run.
  using DatagramBuffer = PacketBuffer<Datagram, std::size_t{64} << 10U>;
  struct Batch {
    LedgerRound round = 0;
    DatagramBuffer datagrams;
    std::optional<std::pair<Egress, OutputBarrier>> barrier;  // Follows the datagrams.
  };

  Batch& close_batch();
  void recycle_first_batch();

  StageContext& context_;
  DatagramBuffer open_batch_;
  LedgerRound open_batch_round_ = 0;
  RunKey last_key_;  // Of the last packet in open_batch_.
  RunKey reserved_key_;
  std::size_t reserved_headroom_size_ = 0;
  std::list<Batch> closed_batches_;
  std::list<Batch> spare_batches_;  // Most recently used first, because it is still cached.
  std::size_t closed_byte_count_ = 0;
};

}  // namespace ipsecgw
