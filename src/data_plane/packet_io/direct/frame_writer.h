// Collects datagrams into runs, and turns runs into Ethernet frames.
#pragma once

#include <absl/functional/function_ref.h>

#include "data_plane/packet_io/direct/neighbor_resolver.h"
#include "data_plane/packet_io/direct/packet_socket.h"
#include "shared/packet/edge_output.h"

namespace ipsecgw {

// Datagrams that one GSO frame can carry. A run of raw ESP has one datagram.
struct DatagramRun {
  // The OffloadHeader, and the headers of Ethernet, IPv6 and UDP.
  static constexpr std::size_t headroom_size = sizeof(OffloadHeader) + 14 + 40 + 8;
  static_assert(headroom_size == EdgeOutput::headroom_size);

  [[nodiscard]] ByteSpan get_payload(std::size_t index) const {
    const ByteSpan remainder = payloads.subspan(index * segment_size);
    return remainder.first(std::min(segment_size, remainder.size()));
  }

  EdgeHeader header;
  MutableByteSpan payloads;      // Concatenated, after headroom_size writable bytes.
  std::size_t segment_size = 0;  // Of each payload. The last may be shorter.
  std::size_t datagram_count = 1;
};

// All memory that it returns is valid until clear_runs().
class FrameWriter {
 public:
  using FrameHandler = absl::FunctionRef<void(const OutgoingFrame&)>;

  // Extends the last run or starts one, and returns the uninitialized payload.
  [[nodiscard]] MutableByteSpan reserve_datagram(const EdgeHeader& header,
                                                 std::size_t payload_size);
  // As EdgeOutput::queue_datagram().
  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload, bool has_headroom);
  [[nodiscard]] std::span<const DatagramRun> get_runs() const { return runs_; }
  // Empties get_runs(), but keeps their memory.
  void close_runs() { runs_.clear(); }
  void clear_runs();

  // Writes the frames of run, with fragments if a datagram exceeds link.mtu. The
  // payloads have at most max_udp_payload_size bytes. Advances packet_id by the IDs that it uses.
  void write_frames(const DatagramRun& run, const EthernetLink& link, bool uses_gso,
                    std::uint32_t& packet_id, FrameHandler handle_frame);
  // The same for a copy of one payload.
  void write_datagram(const EdgeHeader& header, ByteSpan payload, const EthernetLink& link,
                      std::uint32_t& packet_id, FrameHandler handle_frame);

 private:
  // Returns false unless the payload at position can join the last run.
  bool extend_last_run(const EdgeHeader& header, const std::uint8_t* position, std::size_t size);
  // Returns size bytes that follow DatagramRun::headroom_size others.
  MutableByteSpan allocate_payload(std::size_t size);
  void write_fragments(const DatagramRun& datagram, const EthernetLink& link,
                       std::uint32_t packet_id, FrameHandler handle_frame);

  std::vector<DatagramRun> runs_;
  std::vector<Bytes> blocks_;
  std::size_t used_block_count_ = 0;
  MutableByteSpan free_space_;  // Of the last used block.
};

}  // namespace ipsecgw
