#include "data_plane/frontend/xdp_sender.h"

#include "data_plane/packet_io/udp_sender.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

// Replies to spoofed IKE requests add destinations too, so the table needs a bound.
constexpr std::size_t max_destination_count = 400'000;
constexpr Duration unresolved_retry_interval = 200ms;
// A larger packet may exceed a path MTU that the kernel has learned since the last request.
constexpr std::size_t min_path_mtu = 1280;
constexpr Duration path_mtu_lifetime = 1s;
constexpr Duration next_hop_lifetime = 30s;
// After a change of routes, a destination used this recently keeps its next hop until the answer.
// The alternative, the socket, would multiply the cost of all traffic at every change.
constexpr Duration active_destination_timeout = 1s;

}  // namespace

XdpSender::XdpSender(RouteNetlink netlink, const NetworkInterface& interface,
                     const Endpoint& source, DatagramOutput& kernel_output, DropCounters& drops)
    : resolver_(std::move(netlink), interface, source.address),
      frame_writer_(interface.mac_address, source),
      kernel_output_(kernel_output),
      drops_(drops),
      is_gso_cheaper_(source.port != raw_esp_port) {}

void XdpSender::set_socket(XdpSocket& socket) {
  socket_ = &socket;
  is_gso_cheaper_ &= !socket.is_zero_copy();
}

void XdpSender::send_batch(std::span<const OutgoingDatagram> datagrams) {
  if (datagrams.empty()) return;
  if (socket_ == nullptr) return kernel_output_.send_batch(datagrams);
  if (destinations_.size() > max_destination_count) destinations_.clear();
  for (const NextHopResolver::Answer& answer : resolver_.take_answers()) {
    Destination& destination = destinations_[answer.destination];
    destination.next_hop = answer.next_hop;
    destination.is_request_pending = false;
  }
  for (const OutgoingDatagram& datagram : datagrams) {
    prefetch_table_entry(destinations_, datagram.destination.address);
  }
  const TimePoint current_time = Clock::now();
  while (!datagrams.empty()) {
    const auto run = datagrams.first(is_gso_cheaper_ ? get_gso_run_length(datagrams) : 1);
    send_run(run, current_time);
    datagrams = datagrams.subspan(run.size());
  }
  socket_->flush_frames();
  kernel_output_.send_batch(kernel_datagrams_);
  kernel_datagrams_.clear();
}

void XdpSender::send_run(std::span<const OutgoingDatagram> run, TimePoint current_time) {
  const IpAddress& address = run.front().destination.address;
  const std::size_t max_frame_size = frame_writer_.get_frame_size(run.front());
  const std::size_t max_packet_size = max_frame_size - ethernet_header_size;
  Destination& destination = destinations_[address];
  refresh_next_hop(address, destination, max_packet_size, current_time);
  const bool needs_kernel = !destination.next_hop || max_packet_size > destination.next_hop->mtu ||
                            max_frame_size > XdpSocket::max_frame_size;
  if (needs_kernel) destination.path_selector.select_socket(current_time);
  if (needs_kernel ||
      destination.path_selector.select_path(run.size(), current_time) == SendPath::socket) {
    kernel_datagrams_.insert(kernel_datagrams_.end(), run.begin(), run.end());
    return;
  }
  for (const OutgoingDatagram& datagram : run) {
    const MutableByteSpan frame = socket_->reserve_frame(frame_writer_.get_frame_size(datagram));
    if (frame.empty()) {
      drops_.count_drop(DropReason::send_buffer_full);
    } else {
      frame_writer_.write_frame(destination.next_hop->mac_address, datagram, frame,
                                ++destination.fragment_id);
    }
  }
}

void XdpSender::refresh_next_hop(const IpAddress& address, Destination& destination,
                                 std::size_t packet_size, TimePoint current_time) {
  if (destination.is_request_pending) return;
  const std::uint32_t generation = resolver_.get_generation();
  Duration lifetime = packet_size > min_path_mtu ? path_mtu_lifetime : next_hop_lifetime;
  if (!destination.next_hop) lifetime = unresolved_retry_interval;
  if (destination.generation == generation) {
    if (current_time < destination.request_time + lifetime) return;
  } else if (current_time >
             destination.path_selector.get_last_send_time() + active_destination_timeout) {
    destination.next_hop.reset();
  }
  destination.request_time = current_time;
  destination.generation = generation;
  destination.is_request_pending = true;
  resolver_.request_next_hop(address);
}

}  // namespace ipsecgw
