#pragma once

#include <list>

#include "data_plane/node/packet_path/stage_context.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {

// Every worker computes the same value, so a flow keeps its path across a move. The arguments are
// the last 4 bytes of each address, and both ports.
[[nodiscard]] inline std::uint16_t hash_inner_flow(std::uint32_t source, std::uint32_t destination,
                                                   std::uint32_t ports) {
  return static_cast<std::uint16_t>(
      mix_bits(mix_bits(std::uint64_t{source} << 32U | destination) ^ ports));
}

// A tenant's DSCP must not select a class of the provider's network.
[[nodiscard]] inline std::uint8_t get_underlay_ds_field(ByteSpan inner_packet) {
  return get_ds_field(inner_packet) & ecn_mask;
}

[[nodiscard]] inline VxlanHeaders make_vxlan_headers(const HostedTunnel& tunnel,
                                                     const NextHop& next_hop,
                                                     AddressFamily family) {
  return {.vni = tunnel.settings.vni,
          .destination_mac = next_hop.router_mac,
          .source_mac = tunnel.settings.gateway_mac,
          .ether_type = get_ether_type(family)};
}

// Routes plaintext into a tenant network, and holds it until a ledger round has committed the marks
// of the ESP packets that it came from.
class DeliveryStage {
 public:
  struct Route {
    const NextHop* next_hop = nullptr;
    std::uint16_t flow_hash = 0;
    bool is_transit = false;
  };

  // context must outlive this object.
  explicit DeliveryStage(StageContext& context) : context_(context) {}
  DeliveryStage(const DeliveryStage&) = delete;
  DeliveryStage& operator=(const DeliveryStage&) = delete;
  ~DeliveryStage();

  [[nodiscard]] bool is_full() const {
    return closed_byte_count_ + open_batch_.datagrams.get_byte_count() >= max_byte_count;
  }
  [[nodiscard]] Expected<Route, DropReason> find_route(const HostedTunnel& tunnel,
                                                       const IpPacketInfo& info) const;

  // Returns space for an IP packet, which is valid until the next call of a non-const method.
  [[nodiscard]] MutableByteSpan reserve_packet(const HostedTunnel& tunnel, std::size_t max_size);
  // Delivers the packet at the start of the reserved space.
  void commit_packet(const HostedTunnel& tunnel, const Route& route, std::size_t size);

  // Returns space for an IP packet, after headroom for the headers of a datagram or a frame. It is
  // valid until the next flush or barrier, or else until its datagram or frame has left.
  [[nodiscard]] MutableByteSpan allocate_packet(std::size_t max_size) {
    last_key_ = {};
    return open_batch_.datagrams
        .allocate_bytes(EdgeOutput::headroom_size + vxlan_headers_size + max_size)
        .last(max_size);
  }
  // Delivers the packet at the start of an allocation.
  void add_datagram(const HostedTunnel& tunnel, const Route& route, MutableByteSpan packet);
  [[nodiscard]] bool can_hold_buffers(std::size_t count) const {
    return context_.frame_port != nullptr &&
           held_frame_count_ + count <= context_.frame_port->get_max_held_buffer_count();
  }
  // Delivers the frame that the caller then describes in the result. It is in buffer, which this
  // object takes, or in an allocation if that is null.
  [[nodiscard]] Frame& add_frame(FrameBuffer* buffer) {
    open_batch_.round = context_.ledger.get_required_round();
    ++held_frame_count_;
    Frame& frame = open_batch_.frames.emplace_back();
    frame.buffer = buffer;
    return frame;
  }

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
    std::size_t preceding_frame_count = 0;  // In its batch.
  };
  // Consecutive packets with one key probably form a GSO run, so no headroom separates them.
  using RunKey = std::pair<TunnelIndex, std::size_t>;
  // The end of a chunk ends a run.
  using DatagramBuffer = PacketBuffer<Datagram, std::size_t{64} << 10U>;
  struct Batch {
    LedgerRound round = 0;
    DatagramBuffer datagrams;
    std::vector<Frame> frames;
    std::optional<std::pair<Egress, OutputBarrier>> barrier;  // Follows the packets.
  };

  void write_headers(const HostedTunnel& tunnel, const Route& route, Datagram& datagram);
  Batch& close_batch();
  void send_batch(const Batch& batch);
  void recycle_first_batch();

  StageContext& context_;
  Batch open_batch_;
  RunKey last_key_;  // Of the last packet in open_batch_.
  RunKey reserved_key_;
  std::size_t reserved_headroom_size_ = 0;
  std::list<Batch> closed_batches_;
  std::list<Batch> spare_batches_;  // Most recently used first, because it is still cached.
  std::size_t closed_byte_count_ = 0;
  std::size_t held_frame_count_ = 0;
};

}  // namespace ipsecgw
