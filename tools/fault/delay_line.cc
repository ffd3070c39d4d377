#include "fault/delay_line.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <poll.h>

#include <cstring>

namespace ipsecgw::fault {

Expected<std::unique_ptr<DelayLine>> DelayLine::start(Duration delay) {
  ASSIGN_OR_RETURN(TapDevice device, create_tap_device());
  FileDescriptor output(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW));
  if (!output.is_open() ||
      setsockopt(output.get_value(), SOL_SOCKET, SO_MARK, &output_mark, sizeof(output_mark)) != 0) {
    return make_system_error("open a raw socket");
  }
  return std::unique_ptr<DelayLine>(new DelayLine(delay, std::move(device), std::move(output)));
}

DelayLine::DelayLine(Duration delay, TapDevice device, FileDescriptor output)
    : delay_(delay),
      device_(std::move(device)),
      output_(std::move(output)),
      thread_([this](const std::stop_token& stop_token) { forward_packets(stop_token); }) {}

void DelayLine::forward_packets(const std::stop_token& stop_token) {
  Bytes buffer(ETH_HLEN + IP_MAXPACKET);
  while (true) {
    while (!delayed_packets_.empty() && delayed_packets_.front().send_time <= Clock::now()) {
      send_packet(delayed_packets_.front().bytes);
      delayed_packets_.pop_front();
    }
    const bool is_stopping = stop_token.stop_requested();
    const ssize_t size = read(device_.descriptor.get_value(), buffer.data(), buffer.size());
    if (size > 0) {
      if (buffer[ETH_HLEN] >> 4 != IPVERSION)
        continue;  // The kernel solicits IPv6 routers on a new device.
      delayed_packets_.push_back(
          {Clock::now() + delay_, Bytes(buffer.data() + ETH_HLEN, buffer.data() + size)});
    } else if (is_stopping && delayed_packets_.empty()) {
      return;
    } else {
      pollfd request{.fd = device_.descriptor.get_value(), .events = POLLIN};
      poll(&request, 1, /*timeout=*/1);
    }
  }
}

void DelayLine::send_packet(ByteSpan packet) const {
  sockaddr_in destination{.sin_family = AF_INET};
  std::memcpy(&destination.sin_addr, &packet[offsetof(iphdr, daddr)], sizeof(destination.sin_addr));
  sendto(output_.get_value(), packet.data(), packet.size(), 0,
         reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
}

}  // namespace ipsecgw::fault
