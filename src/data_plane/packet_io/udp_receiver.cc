#include "data_plane/packet_io/udp_receiver.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include "data_plane/packet_io/direct/aggregate.h"

namespace ipsecgw {
namespace {

// Holds any datagram or GRO message. It is an odd number of cache lines, so that the starts of the
// buffers, which small datagrams use, do not compete for the same cache sets.
constexpr std::size_t buffer_size = 65'536 + 23 * 64;
// A batch ends at about this size, as estimated from the latest messages. A larger one would leave
// the cache and touch new pages in every later buffer, so that a backlog would grow by itself.
constexpr std::size_t max_batch_byte_count = std::size_t{256} << 10U;
constexpr std::size_t max_first_request_count = 24;

template <typename Value>
Value read_control_message(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

WallTime to_wall_time(const timespec& time) {
  return WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

// Returns one instant on both clocks, so it repeats a reading that a stall has interrupted.
std::pair<TimePoint, WallTime> read_both_clocks() {
  constexpr Duration max_reading_duration = 1ms;
  while (true) {
    const TimePoint start_time = Clock::now();
    const WallTime wall_time = std::chrono::system_clock::now();
    const TimePoint end_time = Clock::now();
    if (end_time - start_time < max_reading_duration) return {end_time, wall_time};
  }
}

MemoryMapping map_buffers(std::size_t buffer_count) {
  Expected<MemoryMapping> mapping = MemoryMapping::create_anonymous(buffer_count * buffer_size);
  IPSECGW_CHECK(mapping.has_value(), "{}", mapping.error().to_string());
  return std::move(*mapping);
}

}  // namespace

UdpReceiver::UdpReceiver(int descriptor, const Endpoint& local_endpoint,
                         const UdpSocketOptions& options, DropCounters& drops)
    : descriptor_(descriptor),
      local_endpoint_(local_endpoint),
      accepts_steered_datagrams_(options.accepts_steered_datagrams),
      drops_(drops),
      buffers_(map_buffers(options.receive_message_count)),
      headers_(options.receive_message_count),
      messages_(options.receive_message_count) {
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    messages_[index].io_vector = {&buffers_.get_values<std::uint8_t>()[index * buffer_size],
                                  buffer_size};
    reset_header(index);
  }
}

ReceivedBatch UdpReceiver::receive_batch() {
  datagrams_.clear();
  std::size_t message_count = 0;
  std::size_t byte_count = 0;
  std::size_t request_count = std::min({max_first_request_count, fitting_count_, headers_.size()});
  while (request_count > 0) {
    // An unconnected socket without IP_RECVERR reports no network errors, so -1 means no datagram.
    const std::size_t read_count =
        std::max(0, recvmmsg(descriptor_, &headers_[message_count],
                             static_cast<unsigned>(request_count), 0, nullptr));
    for (const mmsghdr& header : std::span(headers_).subspan(message_count, read_count)) {
      byte_count += header.msg_len;
    }
    message_count += read_count;
    if (read_count > 0) fitting_count_ = message_count * max_batch_byte_count / (byte_count + 1);
    if (read_count < request_count) break;
    request_count = std::clamp(fitting_count_, message_count, headers_.size()) - message_count;
  }
  queue_occupancy_ = 0;
  if (message_count > 0) read_queue_state();
  const auto [read_time, wall_read_time] = read_both_clocks();
  for (std::size_t index = 0; index < message_count; ++index) {
    append_datagrams(index, wall_read_time);
    reset_header(index);
  }
  return {.datagrams = datagrams_, .is_full = request_count == 0, .read_time = read_time};
}

// SO_RXQ_OVFL would save the system call, but it can crash the thread (journal/flood-filter.md).
void UdpReceiver::read_queue_state() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  const int status = getsockopt(descriptor_, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  IPSECGW_CHECK(status == 0, "SO_MEMINFO failed with errno={}", errno);
  queue_occupancy_ = static_cast<double>(values[SK_MEMINFO_RMEM_ALLOC]) / values[SK_MEMINFO_RCVBUF];
  const std::uint32_t previous_count = std::exchange(kernel_drop_count_, values[SK_MEMINFO_DROPS]);
  drops_.count_drop(DropReason::receive_buffer_full, kernel_drop_count_ - previous_count);
}

void UdpReceiver::reset_header(std::size_t message_index) {
  Message& message = messages_[message_index];
  headers_[message_index].msg_hdr = {.msg_name = &message.source,
                                     .msg_namelen = sizeof(message.source),
                                     .msg_iov = &message.io_vector,
                                     .msg_iovlen = 1,
                                     .msg_control = message.control.data(),
                                     .msg_controllen = message.control.size()};
}

void UdpReceiver::append_datagrams(std::size_t message_index, WallTime read_time) {
  const Message& message = messages_[message_index];
  msghdr& header = headers_[message_index].msg_hdr;
  ReceivedDatagram datagram{.source = message.source.to_endpoint(),
                            .destination = local_endpoint_,
                            .payload = {static_cast<std::uint8_t*>(message.io_vector.iov_base),
                                        headers_[message_index].msg_len}};

  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    const auto has_type = [control](int level, int type) {
      return control->cmsg_level == level && control->cmsg_type == type;
    };
    if (has_type(SOL_UDP, UDP_GRO)) {
      datagram.segment_size = static_cast<std::uint16_t>(read_control_message<int>(control));
    } else if (has_type(IPPROTO_IP, IP_TOS)) {
      datagram.ds_field = read_control_message<std::uint8_t>(control);
    } else if (has_type(IPPROTO_IPV6, IPV6_TCLASS)) {
      datagram.ds_field = static_cast<std::uint8_t>(read_control_message<int>(control));
    } else if (has_type(IPPROTO_IP, IP_PKTINFO)) {
      datagram.destination.address =
          IpAddress::read_ipv4(CMSG_DATA(control) + offsetof(in_pktinfo, ipi_addr));
    } else if (has_type(IPPROTO_IPV6, IPV6_PKTINFO)) {
      datagram.destination.address =
          IpAddress::read_ipv6(CMSG_DATA(control) + offsetof(in6_pktinfo, ipi6_addr));
    } else if (has_type(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      datagram.receive_time = to_wall_time(read_control_message<timespec>(control));
      datagram.queue_delay = std::max<Duration>(read_time - datagram.receive_time, 0s);
    }
  }
  split_aggregate(datagram, accepts_steered_datagrams_, datagrams_);
}

}  // namespace ipsecgw
