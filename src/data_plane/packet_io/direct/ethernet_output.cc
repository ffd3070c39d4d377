#include "data_plane/packet_io/direct/ethernet_output.h"

namespace ipsecgw {
namespace {

// The mechanism changes within about this many datagrams after the traffic has changed.
constexpr std::ptrdiff_t max_advantage = 128;

}  // namespace

Expected<std::unique_ptr<EthernetOutput>> EthernetOutput::open(bool allows_xdp,
                                                               std::function<void()> request_flush,
                                                               DropCounters& drops) {
  // Sockets are opened when a route first needs them. This one reports a missing privilege now.
  RETURN_IF_ERROR(PacketSocket::open(/*interface_index=*/0));
  ASSIGN_OR_RETURN(NextHopTable next_hops, NextHopTable::open(std::move(request_flush)));
  return std::make_unique<EthernetOutput>(allows_xdp, std::move(next_hops), drops);
}

// In units of what AF_XDP saves on a single datagram. GSO is as cheap for a run of two, and gains
// about one unit with each further datagram.
void EthernetOutput::select_mechanisms(std::size_t frame_count, TimePoint current_time) {
  if (!allows_xdp_) return;
  xdp_advantage_ += static_cast<std::ptrdiff_t>(frame_count);
  for (const DatagramRun& run : writer_.get_runs()) {
    xdp_advantage_ += 2 - static_cast<std::ptrdiff_t>(run.datagram_count);
  }
  xdp_advantage_ = std::clamp(xdp_advantage_, -max_advantage, max_advantage);
  for (auto& [interface_index, sender] : senders_) {
    sender.select_mechanism(/*prefers_xdp=*/xdp_advantage_ > 0, current_time);
  }
}

void EthernetOutput::queue_frames(std::span<const Frame> frames) {
  select_mechanisms(frames.size(), Clock::now());
  route_queued_runs();
  while (!frames.empty()) {
    const std::uint32_t index = frames.front().interface_index;
    const auto end = std::ranges::find_if(
        frames, [index](const Frame& frame) { return frame.interface_index != index; });
    const std::span run(frames.begin(), end);
    if (InterfaceSender* sender = find_sender(static_cast<int>(index))) {
      sender->queue_frames(run);
    } else {
      drops_.count_drop(DropReason::send_failed, run.size());
    }
    frames = frames.subspan(run.size());
  }
}

bool EthernetOutput::queue_run(const DatagramRun& run, int interface_index,
                               const EthernetLink& link, std::uint32_t& packet_id) {
  InterfaceSender* sender = find_sender(interface_index);
  if (sender == nullptr) return false;
  writer_.write_frames(run, link, sender->accepts_gso(), packet_id,
                       [sender](const OutgoingFrame& frame) { sender->queue_frame(frame); });
  return true;
}

void EthernetOutput::discard_queued_frames(DropReason reason) {
  for (auto& [interface_index, sender] : senders_) sender.discard_frames(reason);
}

bool EthernetOutput::flush_frames() {
  bool is_complete = true;
  for (auto& [interface_index, sender] : senders_) is_complete &= sender.flush_frames();
  return is_complete;
}

InterfaceSender* EthernetOutput::find_sender(int interface_index) {
  if (const auto entry = senders_.find(interface_index); entry != senders_.end()) {
    return &entry->second;
  }
  Expected<PacketSocket> socket = PacketSocket::open(interface_index);
  if (!socket) return nullptr;
  return &senders_.try_emplace(interface_index, std::move(*socket), drops_).first->second;
}

}  // namespace ipsecgw
