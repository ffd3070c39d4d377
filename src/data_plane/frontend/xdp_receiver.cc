#include "data_plane/frontend/xdp_receiver.h"

#include "data_plane/frontend/edge_frame.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

// Another core or the network card wrote a frame, so each of its lines is a cache miss.
constexpr std::size_t prefetch_distance = 24;  // In frames.

}  // namespace

ReceivedBatch XdpReceiver::receive_batch() {
  const std::span<const MutableByteSpan> frames = socket_.receive_frames();
  const std::uint32_t waiting_count = socket_.get_waiting_count();
  ReceivedDatagram datagram{
      .queue_delay = backlog_clock_.record_read(frames.size(), waiting_count, Clock::now())};
  datagrams_.clear();
  vxlan_datagrams_.clear();
  std::size_t prefetched_count = 0;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    while (prefetched_count < std::min(index + prefetch_distance, frames.size())) {
      const ByteSpan frame = frames[prefetched_count++];
      prefetch_range(frame.data(), &frame.back());
    }
    if (const auto result = parse_edge_frame(frames[index], vxlan_endpoint_, datagram); !result) {
      drops_.count_drop(result.error());
    } else {
      (datagram.destination == vxlan_endpoint_ ? vxlan_datagrams_ : datagrams_).push_back(datagram);
    }
  }
  datagrams_.insert(datagrams_.end(), vxlan_datagrams_.begin(), vxlan_datagrams_.end());
  return {.datagrams = datagrams_, .is_full = frames.size() == XdpSocket::receive_batch_size};
}

void XdpReceiver::count_kernel_drops() {
  const std::uint64_t drop_count = socket_.read_receive_drop_count();
  drops_.count_drop(DropReason::receive_buffer_full,
                    drop_count - std::exchange(kernel_drop_count_, drop_count));
}

}  // namespace ipsecgw
