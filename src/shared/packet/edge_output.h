// The interface through which a worker on the direct path sends to peers and VTEPs.
#pragma once

#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/packet/frame_port.h"

namespace ipsecgw {

// The outer headers of a datagram. If both ports are raw_esp_port, it has no UDP header.
struct EdgeHeader {
  Endpoint source;  // One of the endpoints of a front-end group, which this machine need not hold.
  Endpoint destination;
  std::uint8_t ds_field = 0;          // DSCP and ECN.
  bool allows_fragmentation = false;  // Clears DF in an IPv4 header.
  std::uint16_t path_mtu = 0;         // As reported by ICMP, or zero.
  bool is_vxlan = false;  // It is dropped above the MTU of its link, and never fragmented.

  // Returns the size of the largest outer packet that leaves whole.
  [[nodiscard]] std::uint32_t limit_mtu(std::uint32_t link_mtu, std::uint32_t route_mtu) const {
    if (is_vxlan) return link_mtu;
    return std::min({link_mtu, route_mtu, path_mtu != 0 ? path_mtu : link_mtu});
  }
  bool operator==(const EdgeHeader&) const = default;
};

// Datagrams with the same source address and destination leave in the order of these calls.
// It never blocks: it counts and drops a datagram that cannot be sent. Not thread-safe.
class EdgeOutput {
 public:
  // For the headers of a frame.
  static constexpr std::size_t headroom_size = 72;

  virtual ~EdgeOutput() = default;

  // Queues a datagram and returns its uninitialized payload, which the caller may write until
  // flush_datagrams().
  [[nodiscard]] virtual MutableByteSpan reserve_datagram(const EdgeHeader& header,
                                                         std::size_t payload_size) = 0;
  // Queues a datagram whose payload the caller keeps until flush_datagrams(). With has_headroom,
  // the headroom_size bytes before it may be overwritten, and it is not copied. Nor is one that
  // directly follows the previous payload of its GSO run.
  virtual void queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                              bool has_headroom) = 0;
  // Hands the queued datagrams to the interfaces. Returns false if a busy interface has left some
  // queued, for which the caller must call it again soon.
  virtual bool flush_datagrams() = 0;
  // Returns false while the machine has no outward link.
  [[nodiscard]] virtual bool is_operational() const { return true; }
  // Returns null if this output takes only datagrams. The result lives as long as this object.
  [[nodiscard]] virtual FramePort* get_frame_port() { return nullptr; }
};

}  // namespace ipsecgw
