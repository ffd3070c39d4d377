// The interface through which a worker's fast path sends complete Ethernet frames, and owns the
// buffers in which a transport has received packets.
#pragma once

#include <optional>
#include <span>

#include "shared/common/address.h"

namespace ipsecgw {

// A transport's receive buffer, such as an rte_mbuf. Only the transport knows the type.
struct FrameBuffer;

// A datagram in a FrameBuffer has at least this many writable bytes before and after its payload.
// The headroom is that of its own Ethernet, IPv4 and UDP headers.
inline constexpr std::size_t min_frame_headroom_size = 42;
inline constexpr std::size_t min_frame_tailroom_size = 32;

// A resolved next hop, from which the worker builds a header template.
struct FrameRoute {
  MacAddress destination_mac;
  MacAddress source_mac;
  std::uint32_t interface_index = 0;     // Only the port interprets it.
  std::uint16_t link_mtu = 0;            // Limits VXLAN and ESP.
  std::uint16_t route_mtu = UINT16_MAX;  // Limits only ESP.
  // The last IP identification of this source and destination. The worker increments it.
  std::uint32_t* packet_id = nullptr;
};

// A frame with complete checksums, which fits the MTU of its interface.
struct Frame {
  std::uint8_t* data = nullptr;  // The Ethernet header.
  // The buffer that contains data. If it is null, data is in the worker's memory, follows at least
  // unowned_frame_headroom_size writable bytes, and is valid until EdgeOutput::flush_datagrams().
  FrameBuffer* buffer = nullptr;
  std::uint32_t size = 0;
  std::uint32_t interface_index = 0;  // That of its FrameRoute, which may be outdated by now.
};

inline constexpr std::size_t unowned_frame_headroom_size = 10;

// A part of an EdgeOutput. It never blocks, and is not thread-safe.
class FramePort {
 public:
  virtual ~FramePort() = default;

  // Returns nullopt unless the next hop is resolved and no datagram waits for it. The worker then
  // sends datagrams through the EdgeOutput. The addresses are of one family.
  [[nodiscard]] virtual std::optional<FrameRoute> find_route(const IpAddress& source,
                                                             const IpAddress& destination) = 0;
  // Results of find_route(), including nullopt, are valid until this value changes, which it does
  // only in EdgeOutput::flush_datagrams(). The worker reads it once per batch.
  [[nodiscard]] virtual std::uint32_t get_route_version() const = 0;

  // Takes the buffers of frames. They leave by the next EdgeOutput::flush_datagrams(), after the
  // datagrams and frames that were queued earlier, and may leave at once. It counts what it drops.
  virtual void queue_frames(std::span<const Frame> frames) = 0;
  // Takes the buffers of frames that will not be sent. Some may have none.
  virtual void discard_frames(std::span<const Frame> frames) = 0;
  // The worker holds at most this many buffers for ledger rounds, and copies further packets, so
  // that the transport can still receive acknowledgements.
  [[nodiscard]] virtual std::size_t get_max_held_buffer_count() const = 0;
};

}  // namespace ipsecgw
