#include "data_plane/packet_io/direct/ethernet_output.h"

#include "shared/packet/datagram.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

constexpr Duration expiry_check_interval = 200ms;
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

MutableByteSpan EthernetOutput::reserve_datagram(const EdgeHeader& header,
                                                 std::size_t payload_size) {
  const MutableByteSpan payload = writer_.reserve_datagram(header, payload_size);
  prefetch_new_route(header);
  return payload;
}

void EthernetOutput::queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                                    bool has_headroom) {
  writer_.queue_datagram(header, payload, has_headroom);
  prefetch_new_route(header);
}

void EthernetOutput::prefetch_new_route(const EdgeHeader& header) {
  if (writer_.get_runs().back().datagram_count == 1) {
    next_hops_.prefetch_route(header.source.address, header.destination.address);
  }
}

bool EthernetOutput::flush_datagrams() {
  const TimePoint current_time = Clock::now();
  select_mechanisms(current_time);
  if (next_hops_.apply_updates(current_time) || current_time >= retry_time_) {
    retry_time_ = current_time + expiry_check_interval;
    retry_unresolved_runs(current_time);
  }
  for (const DatagramRun& run : writer_.get_runs()) {
    if (const CachedNeighbor* next_hop = route_run(run)) {
      hold_run(next_hop->key, run, current_time + resolution_timeout);
    }
  }
  // This is as late as possible, because the thread may also have stalled in this function.
  const TimePoint previous_flush_time = std::exchange(flush_time_, Clock::now());
  if (flush_time_ - previous_flush_time >= stall_timeout_) {
    for (auto& [index, sender] : senders_) sender.discard_frames(DropReason::thread_stalled);
  }
  bool is_complete = true;
  for (auto& [interface_index, sender] : senders_) is_complete &= sender.flush_frames();
  writer_.clear_runs();
  resolved_storage_.clear();
  return is_complete;
}

// In units of what AF_XDP saves on a single datagram. GSO is as cheap for a run of two, and gains
// about one unit with each further datagram.
void EthernetOutput::select_mechanisms(TimePoint current_time) {
  if (!allows_xdp_) return;
  for (const DatagramRun& run : writer_.get_runs()) {
    xdp_advantage_ += 2 - static_cast<std::ptrdiff_t>(run.datagram_count);
  }
  xdp_advantage_ = std::clamp(xdp_advantage_, -max_advantage, max_advantage);
  for (auto& [interface_index, sender] : senders_) {
    sender.select_mechanism(/*prefers_xdp=*/xdp_advantage_ > 0, current_time);
  }
}

const CachedNeighbor* EthernetOutput::route_run(const DatagramRun& run) {
  const EdgeHeader& header = run.header;
  const auto drop_run = [&](DropReason reason) {
    drops_.count_drop(reason, run.datagram_count);
    return nullptr;
  };
  if (run.payloads.size() > max_udp_payload_size) return drop_run(DropReason::packet_too_large);
  if (header.source.address.get_family() != header.destination.address.get_family()) {
    return drop_run(DropReason::no_next_hop);
  }
  CachedRoute& route = next_hops_.find_route(header.source.address, header.destination.address);
  if (route.next_hop == nullptr) return drop_run(DropReason::no_next_hop);
  if (!route.next_hop->link) return route.next_hop;
  InterfaceSender* sender = find_sender(route.next_hop->key.first);
  if (sender == nullptr) return drop_run(DropReason::send_failed);

  EthernetLink link = *route.next_hop->link;
  if (!header.is_vxlan) {
    link.mtu = std::min<std::uint32_t>(link.mtu, route.mtu);
    if (header.path_mtu != 0) link.mtu = std::min<std::uint32_t>(link.mtu, header.path_mtu);
  } else if (run.segment_size >
             get_udp_payload_capacity(header.source.address.get_family(), link.mtu)) [[unlikely]] {
    return drop_run(DropReason::above_link_mtu);
  }
  writer_.write_frames(run, link, sender->accepts_gso(), route.packet_id,
                       [sender](const OutgoingFrame& frame) { sender->queue_frame(frame); });
  return nullptr;
}

InterfaceSender* EthernetOutput::find_sender(int interface_index) {
  if (const auto entry = senders_.find(interface_index); entry != senders_.end()) {
    return &entry->second;
  }
  Expected<PacketSocket> socket = PacketSocket::open(interface_index);
  if (!socket) return nullptr;
  return &senders_.try_emplace(interface_index, std::move(*socket), drops_).first->second;
}

void EthernetOutput::hold_run(const NeighborKey& neighbor, const DatagramRun& run,
                              TimePoint expiry_time) {
  UnresolvedRun& copy = unresolved_runs_[neighbor].emplace_back(UnresolvedRun{
      run,
      Bytes(run.payloads.data() - DatagramRun::headroom_size, std::to_address(run.payloads.end())),
      expiry_time});
  copy.run.payloads = MutableByteSpan(copy.storage).subspan(DatagramRun::headroom_size);
  unresolved_size_ += copy.get_memory_size();
  while (unresolved_size_ > max_unresolved_size) {
    const auto oldest = std::ranges::min_element(
        unresolved_runs_, {}, [](const auto& entry) { return entry.second.front().expiry_time; });
    for (const UnresolvedRun& entry : oldest->second) {
      drops_.count_drop(DropReason::no_next_hop, entry.run.datagram_count);
      unresolved_size_ -= entry.get_memory_size();
    }
    unresolved_runs_.erase(oldest);
  }
}

void EthernetOutput::retry_unresolved_runs(TimePoint current_time) {
  for (auto& [neighbor, queue] : unresolved_runs_) {
    for (; !queue.empty(); queue.pop_front()) {
      UnresolvedRun& entry = queue.front();
      if (entry.expiry_time <= current_time) {
        drops_.count_drop(DropReason::no_next_hop, entry.run.datagram_count);
      } else if (route_run(entry.run) != nullptr) {
        break;
      }
      unresolved_size_ -= entry.get_memory_size();
      resolved_storage_.push_back(std::move(entry.storage));
    }
  }
  std::erase_if(unresolved_runs_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ipsecgw
