#include "data_plane/dpdk/testing/memory_ports.h"

#include "data_plane/dpdk/frame_parser.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {

std::size_t MemoryDriver::receive_frames(std::size_t port, std::uint16_t queue,
                                         std::span<Frame> frames) {
  std::deque<Bytes>& incoming = get_rings(port, queue).incoming_frames;
  std::size_t count = 0;
  for (; count < frames.size() && !incoming.empty(); incoming.pop_front()) {
    Frame& frame = frames[count++];
    std::ignore = allocate_buffer(frame);
    frame.size = static_cast<std::uint32_t>(incoming.front().size());
    copy_bytes(incoming.front(), {frame.data, frame.size});
  }
  return count;
}

std::size_t MemoryDriver::transmit_frames(std::size_t port, std::uint16_t queue,
                                          std::span<const Frame> frames) {
  Rings& rings = get_rings(port, queue);
  frames = frames.first(std::min(frames.size(), rings.free_slot_count));
  rings.free_slot_count -= frames.size();
  for (const Frame& frame : frames) {
    const Bytes& buffer = buffers_.at(frame.buffer);
    IPSECGW_CHECK(
        frame.data >= buffer.data() && frame.data + frame.size <= std::to_address(buffer.end()),
        "a frame of {} bytes is outside its buffer", frame.size);
    rings.sent_frames.emplace_back(frame.data, frame.data + frame.size);
  }
  free_buffers(frames);
  return frames.size();
}

bool MemoryDriver::allocate_buffer(Frame& frame) {
  Bytes buffer(device_headroom_size + max_link_headers_size + MemoryPorts::mtu +
               device_tailroom_size);
  frame.data = &buffer[device_headroom_size];
  frame.buffer = reinterpret_cast<FrameBuffer*>(buffer.data());
  buffers_[frame.buffer] = std::move(buffer);
  return true;
}

void MemoryDriver::free_buffers(std::span<const Frame> frames) {
  for (const Frame& frame : frames) {
    IPSECGW_CHECK(frame.buffer == nullptr || buffers_.erase(frame.buffer) == 1,
                  "a buffer was freed twice");
  }
}

MemoryPorts::MemoryPorts(std::size_t thread_count) {
  PrivateNetwork::run_commands(R"(
      for name in int0 out0; do
        ip tuntap add $name mode tap
        ip link set $name address 02:00:00:00:09:01 addrgenmode none up
      done
      ip address add 10.9.0.1/24 dev int0
      ip address add 2001:db8:9::1/64 dev int0 nodad
      ip neighbor add 10.9.0.2 lladdr 02:00:00:00:09:02 dev int0
      ip neighbor add 2001:db8:9::2 lladdr 02:00:00:00:09:02 dev int0
      ip address add 192.0.2.1/24 dev out0
      ip address add 198.51.100.1/24 dev out0
      ip address add 2001:db8:1::1/64 dev out0 nodad)");
  auto memory_driver = std::make_unique<MemoryDriver>();
  driver = memory_driver.get();
  auto result =
      PortSet::start(std::move(memory_driver), {.ports = {{"int0"}, {"out0"}}}, thread_count,
                     /*held_buffer_count=*/0);
  IPSECGW_CHECK(result.has_value(), "{}", result.error().to_string());
  set = std::move(*result);
}

Bytes make_port_frame(ByteSpan ip_packet) {
  Bytes frame(frame_ip_offset + ip_packet.size());
  write_ethernet_header(frame.data(), MemoryPorts::port_mac, MemoryPorts::neighbor_mac,
                        is_ipv4_packet(ip_packet) ? EtherType::ipv4 : EtherType::ipv6);
  copy_bytes(ip_packet, std::span(frame).subspan(frame_ip_offset));
  return frame;
}

Bytes make_udp_frame(const Endpoint& source, const Endpoint& destination, ByteSpan payload) {
  Bytes packet(get_ip_header_size(source.address.get_family()) + udp_header_size + payload.size());
  copy_bytes(payload, std::span(packet).last(payload.size()));
  write_udp_packet_headers(packet, source, destination);
  return make_port_frame(packet);
}

}  // namespace ipsecgw
