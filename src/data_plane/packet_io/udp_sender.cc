#include "data_plane/packet_io/udp_sender.h"

#include <netinet/udp.h>

#include <cerrno>

namespace ipsecgw {
namespace {

constexpr std::size_t max_message_count = 128;
constexpr std::size_t max_io_vectors_per_message = 2 * max_gso_segment_count;
constexpr std::size_t max_io_vector_count = 8 * max_io_vectors_per_message;

// Extends the last I/O vector of header if bytes directly follow it.
void append_bytes(msghdr& header, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (header.msg_iovlen > 0) {
    iovec& last = header.msg_iov[header.msg_iovlen - 1];
    if (static_cast<std::uint8_t*>(last.iov_base) + last.iov_len == bytes.data()) {
      last.iov_len += bytes.size();
      return;
    }
  }
  header.msg_iov[header.msg_iovlen++] = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
}

template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  std::uint8_t* position = static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{
      .cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(position, &control, sizeof(control));
  std::memcpy(position + CMSG_LEN(0), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

void append_source_address(msghdr& header, const IpAddress& address) {
  const SocketAddress source = SocketAddress::from_endpoint({address});
  if (address.is_ipv4()) {
    append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
  } else {
    append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                           in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
  }
}

void append_run(msghdr& header, std::span<const OutgoingDatagram> run) {
  for (const OutgoingDatagram& datagram : run) {
    append_bytes(header, datagram.header);
    append_bytes(header, datagram.payload);
  }
  const OutgoingDatagram& first = run.front();
  if (first.source_address) append_source_address(header, *first.source_address);
  if (first.ds_field != 0) {
    const bool is_ipv4 = first.destination.address.is_ipv4();
    append_control_message(header, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_TOS : IPV6_TCLASS,
                           int{first.ds_field});
  }
  if (run.size() > 1) {
    append_control_message(header, SOL_UDP, UDP_SEGMENT,
                           static_cast<std::uint16_t>(first.get_size()));
  }
}

}  // namespace

std::size_t get_gso_run_length(std::span<const OutgoingDatagram> datagrams) {
  const OutgoingDatagram& first = datagrams.front();
  const std::size_t segment_size = first.get_size();
  std::size_t total_size = segment_size;
  std::size_t run_length = 1;
  while (run_length < std::min(datagrams.size(), max_gso_segment_count)) {
    const OutgoingDatagram& next = datagrams[run_length];
    const std::size_t size = next.get_size();
    total_size += size;
    if (size == 0 || size > segment_size || total_size > max_udp_payload_size ||
        next.destination != first.destination || next.source_address != first.source_address ||
        next.ds_field != first.ds_field ||
        next.allows_fragmentation != first.allows_fragmentation) {
      break;
    }
    ++run_length;
    if (size < segment_size) break;
  }
  return run_length;
}

UdpSender::UdpSender(int descriptor, bool uses_gso, bool ignores_path_mtu, DropCounters& drops)
    : socket_{descriptor},
      uses_gso_(uses_gso),
      ignores_path_mtu_(ignores_path_mtu),
      drops_(drops),
      headers_(max_message_count),
      messages_(max_message_count),
      io_vectors_(max_io_vector_count) {}

std::size_t UdpSender::send_batch(Socket& socket, std::span<const OutgoingDatagram> datagrams) {
  const std::size_t total_count = datagrams.size();
  std::size_t single_count = uses_gso_ ? 0 : datagrams.size();
  while (!datagrams.empty()) {
    // WANT sets DF only if a whole message fits the path MTU, which a GSO message rarely does.
    const int mode = datagrams.front().allows_fragmentation ? IP_PMTUDISC_DONT
                     : single_count > 0                     ? IP_PMTUDISC_WANT
                                                            : IP_PMTUDISC_DO;
    if (!ignores_path_mtu_ && std::exchange(socket.discovery_mode, mode) != mode) {
      setsockopt(socket.descriptor, IPPROTO_IP, IP_MTU_DISCOVER, &mode, sizeof(mode));
    }
    const unsigned message_count = prepare_messages(datagrams, single_count);
    // sendmmsg() stops at a message that fails, and reports the error only if that is the first.
    const int sent_count = sendmmsg(socket.descriptor, headers_.data(), message_count, 0);
    const auto last_run = messages_[std::max(sent_count, 1) - 1].datagrams;
    const std::size_t handled_count = last_run.data() + last_run.size() - datagrams.data();
    if (sent_count < 0) {
      if (errno == EAGAIN || errno == ENOBUFS) break;
      if (handled_count > 1 || (errno == EMSGSIZE && single_count == 0 && !ignores_path_mtu_)) {
        // The kernel refuses what is above the path MTU, but with WANT fragments single datagrams.
        single_count = handled_count;
        continue;
      }
      drops_.count_drop(errno == EMSGSIZE && ignores_path_mtu_ ? DropReason::above_link_mtu
                                                               : DropReason::send_failed);
    }
    datagrams = datagrams.subspan(handled_count);
    single_count -= std::min(single_count, handled_count);
  }
  return total_count - datagrams.size();
}

unsigned UdpSender::prepare_messages(std::span<const OutgoingDatagram> datagrams,
                                     std::size_t single_count) {
  unsigned message_count = 0;
  std::span free_io_vectors(io_vectors_);
  const bool allows_fragmentation = datagrams.front().allows_fragmentation;
  while (!datagrams.empty() && datagrams.front().allows_fragmentation == allows_fragmentation &&
         message_count < max_message_count && (single_count == 0 || message_count < single_count) &&
         free_io_vectors.size() >= max_io_vectors_per_message) {
    const std::size_t run_length = message_count < single_count ? 1 : get_gso_run_length(datagrams);
    Message& message = messages_[message_count];
    message.datagrams = datagrams.first(run_length);
    message.destination = SocketAddress::from_endpoint(datagrams.front().destination);
    msghdr& header = headers_[message_count++].msg_hdr;
    header = {.msg_name = &message.destination,
              .msg_namelen = message.destination.get_size(),
              .msg_iov = free_io_vectors.data(),
              .msg_control = message.control.data()};
    append_run(header, message.datagrams);
    free_io_vectors = free_io_vectors.subspan(header.msg_iovlen);
    datagrams = datagrams.subspan(run_length);
  }
  return message_count;
}

}  // namespace ipsecgw
