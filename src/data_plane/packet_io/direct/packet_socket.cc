#include "data_plane/packet_io/direct/packet_socket.h"

#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <cerrno>

namespace ipsecgw {
namespace {

constexpr std::size_t messages_per_call = 256;
// The kernel doubles it. That is 3 ms at 20 Gbit/s, which outlasts the time between two flushes.
constexpr int kernel_buffer_size = 4 << 20;

}  // namespace

Expected<PacketSocket> PacketSocket::open(int interface_index) {
  // With protocol 0, the kernel passes it no frame.
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) {
    return make_system_error("open a packet socket, which needs CAP_NET_RAW");
  }
  const auto set_option = [&](int level, int option, int value) {
    return setsockopt(descriptor.get_value(), level, option, &value, sizeof(value)) == 0;
  };
  if (!set_option(SOL_PACKET, PACKET_VNET_HDR, 1) ||
      !set_option(SOL_SOCKET, SO_SNDBUFFORCE, kernel_buffer_size)) {
    return make_system_error("configure a packet socket, which needs CAP_NET_ADMIN");
  }
  PacketSocket result(std::move(descriptor), interface_index);
  if (!result.bind_interface()) {
    return make_system_error(fmt::format("bind to interface_index={}", interface_index));
  }
  return result;
}

PacketSocket::PacketSocket(FileDescriptor descriptor, int interface_index)
    : descriptor_(std::move(descriptor)),
      interface_index_(interface_index),
      messages_(messages_per_call),
      io_vectors_(messages_per_call) {
  for (std::size_t index = 0; index < messages_per_call; ++index) {
    messages_[index].msg_hdr = {.msg_iov = &io_vectors_[index], .msg_iovlen = 1};
  }
}

bool PacketSocket::bind_interface() const {
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = interface_index_};
  return bind(descriptor_.get_value(), reinterpret_cast<const sockaddr*>(&address),
              sizeof(address)) == 0;
}

std::size_t PacketSocket::send_frames(std::span<const OutgoingFrame> frames, DropCounters& drops) {
  const auto frame_count = static_cast<unsigned>(std::min(frames.size(), messages_per_call));
  for (std::size_t index = 0; index < frame_count; ++index) {
    const ByteSpan bytes = frames[index].bytes;
    io_vectors_[index] = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  }
  const int sent_count = sendmmsg(descriptor_.get_value(), messages_.data(), frame_count, 0);
  if (sent_count > 0) return sent_count;
  const int error_number = errno;
  // The kernel unbinds the socket when its interface is removed, and the index can be used again.
  if (error_number == EAGAIN || (error_number == ENXIO && bind_interface())) return 0;
  // ENOBUFS reports that the queueing discipline or the driver has dropped the frame.
  drops.count_drop(error_number == ENOBUFS ? DropReason::send_buffer_full : DropReason::send_failed,
                   frames.front().datagram_count);
  return 1;
}

bool PacketSocket::is_idle() const {
  int pending_size = 0;
  ioctl(descriptor_.get_value(), SIOCOUTQ, &pending_size);
  return pending_size == 0;
}

}  // namespace ipsecgw
