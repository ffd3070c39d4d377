#include "data_plane/packet_io/direct/routed_output.h"

#include "shared/packet/datagram.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

constexpr Duration expiry_check_interval = 200ms;
// NextHopTable keeps a neighbor resolved only while its route is looked up.
constexpr Duration route_version_lifetime = NeighborResolver::watch_lifetime / 6;

}  // namespace

MutableByteSpan RoutedOutput::reserve_datagram(const EdgeHeader& header, std::size_t payload_size) {
  const MutableByteSpan payload = writer_.reserve_datagram(header, payload_size);
  prefetch_new_route(header);
  return payload;
}

void RoutedOutput::queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                                  bool has_headroom) {
  writer_.queue_datagram(header, payload, has_headroom);
  prefetch_new_route(header);
}

void RoutedOutput::prefetch_new_route(const EdgeHeader& header) {
  if (writer_.get_runs().back().datagram_count == 1) {
    next_hops_.prefetch_route(header.source.address, header.destination.address);
  }
}

bool RoutedOutput::flush_datagrams() {
  const TimePoint current_time = Clock::now();
  start_flush(current_time);
  const bool has_updates = next_hops_.apply_updates(current_time);
  const std::size_t previous_unresolved_count = unresolved_runs_.size();
  if (has_updates || current_time >= retry_time_) {
    retry_time_ = current_time + expiry_check_interval;
    retry_unresolved_runs(current_time);
  }
  if (has_updates || unresolved_runs_.size() != previous_unresolved_count ||
      current_time >= route_version_expiry_time_) {
    ++route_version_;
    route_version_expiry_time_ = current_time + route_version_lifetime;
  }
  route_queued_runs();
  // This is as late as possible, because the thread may also have stalled in this function.
  const TimePoint previous_flush_time = std::exchange(flush_time_, Clock::now());
  if (flush_time_ - previous_flush_time >= stall_timeout_) {
    discard_queued_frames(DropReason::thread_stalled);
  }
  const bool is_complete = flush_frames();
  writer_.clear_runs();
  resolved_storage_.clear();
  return is_complete;
}

void RoutedOutput::route_queued_runs() {
  for (const DatagramRun& run : writer_.get_runs()) {
    if (const CachedNeighbor* next_hop = route_run(run)) {
      hold_run(next_hop->key, run, Clock::now() + resolution_timeout);
    }
  }
  writer_.close_runs();
}

std::optional<FrameRoute> RoutedOutput::find_frame_route(const IpAddress& source,
                                                         const IpAddress& destination) {
  CachedRoute& route = next_hops_.find_route(source, destination);
  if (next_hops_.is_outdated(route)) route_version_expiry_time_ = {};
  const CachedNeighbor* next_hop = route.next_hop;
  if (next_hop == nullptr || !next_hop->link || unresolved_runs_.contains(next_hop->key)) {
    return std::nullopt;
  }
  return route.to_frame_route();
}

const CachedNeighbor* RoutedOutput::route_run(const DatagramRun& run) {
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

  EthernetLink link = *route.next_hop->link;
  link.mtu = header.limit_mtu(link.mtu, route.mtu);
  if (header.is_vxlan &&
      run.segment_size > get_udp_payload_capacity(header.source.address.get_family(), link.mtu))
      [[unlikely]] {
    return drop_run(DropReason::above_link_mtu);
  }
  if (!queue_run(run, route.next_hop->key.first, link, route.packet_id)) {
    return drop_run(DropReason::send_failed);
  }
  return nullptr;
}

void RoutedOutput::hold_run(const NeighborKey& neighbor, const DatagramRun& run,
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

void RoutedOutput::retry_unresolved_runs(TimePoint current_time) {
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
