// A packet socket that sends Ethernet frames through one interface, and receives nothing.
#pragma once

#include <sys/socket.h>

#include <boost/circular_buffer.hpp>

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

struct Frame {
  ByteSpan bytes;                  // An OffloadHeader, and then the frame.
  std::size_t datagram_count = 1;  // What its loss counts as.
};

// Any number of them can share an interface. Frames pass its queueing discipline. Not thread-safe.
class FrameSocket {
 public:
  static constexpr std::size_t max_backlog_size = 16 << 20;

  // Needs CAP_NET_RAW and CAP_NET_ADMIN. drops must outlive the socket.
  [[nodiscard]] static Expected<FrameSocket> open(int interface_index, DropCounters& drops);

  // frame.bytes must be valid until flush_frames() returns.
  void queue_frame(const Frame& frame);
  // Sends the queued frames in order, and never blocks. Returns false if the interface is busy. It
  // then keeps a copy of the remaining frames, up to max_backlog_size, for the next call.
  bool flush_frames();

 private:
  struct QueuedFrame {
    Frame frame;
    Bytes copy;  // Unless it is empty, frame.bytes aliases it.
  };

  FrameSocket(FileDescriptor descriptor, int interface_index, DropCounters& drops);

  [[nodiscard]] bool bind_interface() const;
  // Returns the number of leading frames that it has sent or dropped.
  std::size_t send_leading_frames();
  void copy_new_frames();

  FileDescriptor descriptor_;
  int interface_index_;
  DropCounters& drops_;
  boost::circular_buffer<QueuedFrame> queue_;
  std::size_t backlog_size_ = 0;  // Of all copies in queue_.
  std::vector<mmsghdr> messages_;
  std::vector<iovec> io_vectors_;
};

}  // namespace ipsecgw
