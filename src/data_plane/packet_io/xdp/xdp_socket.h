// An AF_XDP socket: Ethernet frames to and from one queue of a network interface.
#pragma once

#include <memory>
#include <string>

#include "data_plane/packet_io/xdp/xdp_filter_maps.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw {

struct XdpSocketOptions {
  std::string interface_name;
  std::uint32_t queue_index = 0;
  std::uint32_t interface_mtu = 0;
  // Each is a power of 2. A frame takes 2 KiB of locked memory.
  std::uint32_t receive_frame_count = 16'384;
  std::uint32_t send_frame_count = 4096;
};

// In zero-copy mode the card receives every frame of its queue into the socket's chunks, and drops
// a larger one before the XDP program could pass it to the kernel.
[[nodiscard]] constexpr bool permits_zero_copy(std::uint32_t interface_mtu) {
  constexpr std::uint32_t max_framing_size = 26;  // The header, two VLAN tags and the checksum.
  return interface_mtu + max_framing_size <= xdp_max_frame_size;
}

// It receives what an XdpFilter redirects to it, and can send without one. The kernel selects
// zero-copy mode if the driver has it and no frame exceeds max_frame_size. Not thread-safe.
class XdpSocket {
 public:
  static constexpr std::size_t max_frame_size = xdp_max_frame_size;
  static constexpr std::uint32_t receive_batch_size = 512;

  // Needs CAP_NET_RAW, CAP_NET_ADMIN and CAP_IPC_LOCK. Fails with already_exists while another
  // socket has the queue, which the kernel releases some milliseconds after that socket is closed.
  [[nodiscard]] static Expected<std::unique_ptr<XdpSocket>> open(const XdpSocketOptions& options);

  virtual ~XdpSocket() = default;

  // Returns a file descriptor that is readable while frames are waiting.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  [[nodiscard]] virtual std::uint32_t get_queue_index() const = 0;
  [[nodiscard]] virtual bool is_zero_copy() const = 0;

  // Returns up to receive_batch_size frames, which are valid until the next call. Never blocks.
  [[nodiscard]] virtual std::span<const MutableByteSpan> receive_frames() = 0;
  // Returns the number of frames that have arrived and that receive_frames() has not returned.
  [[nodiscard]] virtual std::uint32_t get_waiting_count() const = 0;
  // Returns the number of frames dropped so far because the socket was full. It is a system call.
  [[nodiscard]] virtual std::uint64_t read_receive_drop_count() const = 0;

  // Queues an uninitialized frame, which the caller must fill before its next call. size is at most
  // max_frame_size. The result is empty if the interface still holds every frame.
  [[nodiscard]] virtual MutableByteSpan reserve_frame(std::size_t size) = 0;
  // Hands the queued frames to the interface, in order. Never blocks: what a busy interface
  // does not take stays queued for the next call.
  virtual void flush_frames() = 0;
  [[nodiscard]] virtual bool has_queued_frames() = 0;
};

}  // namespace ipsecgw
