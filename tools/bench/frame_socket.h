#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>

#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/time.h"

struct tpacket_block_desc;

namespace ipsecgw::bench {

// The kernel's virtio_net_hdr, whose header file is not valid C++. It precedes each frame.
struct OffloadHeader {
  static constexpr std::uint8_t needs_checksum = 1;
  static constexpr std::uint8_t udp_segmentation = 5;

  std::uint8_t flags = 0;
  std::uint8_t gso_type = 0;
  std::uint16_t header_size = 0;
  std::uint16_t segment_size = 0;  // Zero for a frame that is one packet.
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

struct ReceivedFrame {
  MutableByteSpan ip_packet;
  std::size_t segment_size = 0;
  WallTime receive_time;
};

// An AF_PACKET socket for the frames of all interfaces of a network namespace, which it
// receives through a ring without system calls. In the order of opening, socket 2N receives the
// frames for the peers of thread N, and socket 2N + 1 those for its networks (address_plan.h). It
// needs CAP_NET_RAW and CAP_NET_ADMIN.
class FrameSocket {
 public:
  [[nodiscard]] static Expected<std::unique_ptr<FrameSocket>> open();
  ~FrameSocket();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }

  // Each message is an OffloadHeader and an Ethernet frame, and names its interface. A frame for
  // which the receiver has no room is the receiver's loss, as on a wire, and does not count as
  // dropped here.
  void send_frames(std::span<mmsghdr> messages);

  // Returns the next frame of the current block of the ring, or nullopt at its end.
  [[nodiscard]] std::optional<ReceivedFrame> read_frame();
  // Continues with the next block if the current one is read, which invalidates its frames.
  void advance_block();

  [[nodiscard]] std::uint64_t count_dropped_frames();

 private:
  FrameSocket(FileDescriptor descriptor, std::uint8_t* ring)
      : descriptor_(std::move(descriptor)), ring_(ring) {}

  [[nodiscard]] tpacket_block_desc& get_block() const;

  FileDescriptor descriptor_;
  std::uint8_t* ring_;
  std::size_t block_index_ = 0;
  std::uint8_t* next_frame_ = nullptr;  // Null while the kernel owns the current block.
  std::size_t unread_frame_count_ = 0;
  std::uint64_t dropped_frame_count_ = 0;
};

}  // namespace ipsecgw::bench
