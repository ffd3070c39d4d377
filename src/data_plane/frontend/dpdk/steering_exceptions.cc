#include "data_plane/frontend/dpdk/steering_exceptions.h"

namespace ipsecgw {
namespace {

// Further drops appear in the front end's metrics, but in no tunnel's totals.
constexpr std::size_t max_drop_run_count = 16'384;

}  // namespace

void SteeringExceptions::add_datagram(FrameRecipient recipient, const ReceivedDatagram& datagram,
                                      FrameBuffer* buffer) {
  DatagramList& list = lists_[static_cast<std::size_t>(recipient)];
  list.datagrams.push_back(datagram);
  list.frames.push_back({.buffer = buffer});
  is_empty_ = false;
}

void SteeringExceptions::add_drop(const SteeringPacket& packet, SteeringVerdict verdict,
                                  std::uint64_t packet_count) {
  is_empty_ = false;
  if (!drops_.empty() && drops_.back().verdict == verdict &&
      drops_.back().packet.tunnel_index == packet.tunnel_index &&
      drops_.back().packet.vni == packet.vni) {
    drops_.back().packet_count += packet_count;
  } else if (drops_.size() < max_drop_run_count) {
    drops_.push_back({packet, verdict, packet_count});
  }
}

void SteeringExceptions::take_exceptions(SteeringExceptions& source, PortQueue& queue) {
  for (std::size_t recipient = 0; recipient < recipient_count; ++recipient) {
    const auto& [datagrams, frames] = source.lists_[recipient];
    const std::size_t count =
        std::min(frames.size(), max_datagram_count - lists_[recipient].frames.size());
    for (std::size_t index = 0; index < count; ++index) {
      add_datagram(static_cast<FrameRecipient>(recipient), datagrams[index], frames[index].buffer);
    }
    queue.drop_frames(std::span(frames).subspan(count), DropReason::receive_buffer_full);
  }
  for (const auto& [packet, verdict, count] : source.drops_) add_drop(packet, verdict, count);
  source.clear_exceptions();
}

void SteeringExceptions::deliver_exceptions(PacketRouter& router, bool is_edge_open,
                                            PortQueue& queue, TimePoint current_time) {
  const auto& [ike, nat_t, vxlan, link] = lists_;
  if (is_edge_open) {
    if (!ike.datagrams.empty()) router.handle_ike_datagrams(ike.datagrams, current_time);
    if (!nat_t.datagrams.empty()) router.handle_nat_t_datagrams(nat_t.datagrams, current_time);
    if (!vxlan.datagrams.empty()) router.handle_vxlan_datagrams(vxlan.datagrams);
  }
  if (!link.datagrams.empty()) router.handle_link_segments(link.datagrams);
  for (const auto& [packet, verdict, count] : drops_) {
    router.get_drop_accounts().count_verdict(packet, verdict, count);
  }
  for (const DatagramList& list : lists_) queue.free_frames(list.frames);
  clear_exceptions();
}

void SteeringExceptions::clear_exceptions() {
  for (DatagramList& list : lists_) {
    list.datagrams.clear();
    list.frames.clear();
  }
  drops_.clear();
  is_empty_ = true;
}

}  // namespace ipsecgw
