// A packet socket that sends Ethernet frames through one interface, and receives nothing.
#pragma once

#include <sys/socket.h>

#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// struct virtio_net_hdr, whose kernel header does not compile as C++.
struct OffloadHeader {
  static constexpr std::uint8_t needs_checksum = 1;
  static constexpr std::uint8_t udp_segmentation = 5;  // Since Linux 6.2.

  std::uint8_t flags = 0;
  std::uint8_t gso_type = 0;
  std::uint16_t headers_size = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

struct OutgoingFrame {
  ByteSpan bytes;                  // An OffloadHeader, and then the frame.
  std::size_t datagram_count = 1;  // What its loss counts as.
};

// Any number of them can share an interface. Frames pass its queueing discipline. Not thread-safe.
class PacketSocket {
 public:
  // Needs CAP_NET_RAW and CAP_NET_ADMIN.
  [[nodiscard]] static Expected<PacketSocket> open(int interface_index);

  // Returns the number of leading frames that it has sent or dropped, which is zero if the
  // interface is busy. Never blocks. frames is not empty.
  [[nodiscard]] std::size_t send_frames(std::span<const OutgoingFrame> frames, DropCounters& drops);
  // Returns whether every frame has left the interface. It is a system call.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] int get_interface_index() const { return interface_index_; }

 private:
  PacketSocket(FileDescriptor descriptor, int interface_index);

  [[nodiscard]] bool bind_interface() const;

  FileDescriptor descriptor_;
  int interface_index_;
  std::vector<mmsghdr> messages_;
  std::vector<iovec> io_vectors_;
};

}  // namespace ipsecgw
