#include "data_plane/node/testing/memory_edge_output.h"

#include <utility>

#include "shared/packet/copy_bytes.h"
#include "shared/packet/frame_template.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The result has no path_mtu, which a frame does not show.
std::pair<EdgeHeader, ByteSpan> parse_sent_frame(const Frame& frame) {
  const ByteSpan packet =
      ByteSpan(frame.data, frame.size).subspan(FrameTemplate::ethernet_header_size);
  const IpPacketInfo info = parse_ip_packet(packet).value();
  const bool is_ipv4 = info.source.is_ipv4();
  IPSECGW_CHECK(info.total_size == packet.size() &&
                    (!is_ipv4 || sum_words(packet.first(ipv4_header_size)) == 0xffff),
                "the IP header of a frame of size={} is invalid", frame.size);
  const std::size_t offset =
      info.header_size + (info.protocol == ip_protocol_udp ? udp_header_size : 0);
  const auto fragment_field = read_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset]);
  return {{.source = {info.source, info.source_port},
           .destination = {info.destination, info.destination_port},
           .ds_field = get_ds_field(packet),
           .allows_fragmentation = is_ipv4 && (fragment_field & ipv4_dont_fragment_flag) == 0,
           .is_vxlan = info.source_port >= vxlan_source_port_prefix},
          packet.subspan(offset)};
}

}  // namespace

MemoryEdgeOutput::~MemoryEdgeOutput() {
  IPSECGW_CHECK(buffer_count_ == 0, "buffer_count={} is not zero", buffer_count_);
}

void MemoryEdgeOutput::lend_buffers(
    std::span<const ReceivedDatagram> datagrams,
    const std::function<void(std::span<const ReceivedDatagram>)>& receive_datagrams) {
  std::vector<ReceivedDatagram> copies(datagrams.begin(), datagrams.end());
  std::vector<FrameBuffer*> handles;
  handles.reserve(copies.size());
  for (ReceivedDatagram& copy : copies) {
    auto* buffer =
        new Bytes(min_frame_headroom_size + copy.payload.size() + min_frame_tailroom_size);
    ++buffer_count_;
    const MutableByteSpan payload =
        MutableByteSpan(*buffer).subspan(min_frame_headroom_size, copy.payload.size());
    copy_bytes(std::exchange(copy.payload, payload), payload);
    copy.buffer_handle = &handles.emplace_back(reinterpret_cast<FrameBuffer*>(buffer));
  }
  receive_datagrams(copies);
  for (FrameBuffer* handle : handles) free_buffer(handle);
}

void MemoryEdgeOutput::free_buffer(FrameBuffer* buffer) {
  if (buffer == nullptr) return;
  delete reinterpret_cast<Bytes*>(buffer);
  --buffer_count_;
}

void MemoryEdgeOutput::queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                                      bool has_headroom) {
  if (has_headroom) std::fill_n(payload.data() - headroom_size, headroom_size, 0);
  queued_payloads_.emplace_back(reserve_datagram(header, payload.size()), payload);
}

bool MemoryEdgeOutput::flush_datagrams() {
  for (const auto& [copy, payload] : std::exchange(queued_payloads_, {})) copy_bytes(payload, copy);
  if (!datagrams_.empty() && !interface_->is_busy) {
    interface_->send_datagrams(std::exchange(datagrams_, {}));
  }
  return datagrams_.empty();
}

std::optional<FrameRoute> MemoryEdgeOutput::find_route(const IpAddress& /*source*/,
                                                       const IpAddress& /*destination*/) {
  if (!interface_->has_routes) return std::nullopt;
  return FrameRoute{.link_mtu = 1500, .packet_id = &packet_id_};
}

void MemoryEdgeOutput::queue_frames(std::span<const Frame> frames) {
  for (const Frame& frame : frames) {
    const auto [header, payload] = parse_sent_frame(frame);
    const MutableByteSpan copy = reserve_datagram(header, payload.size());
    if (frame.buffer == nullptr) {
      std::fill_n(frame.data - unowned_frame_headroom_size, unowned_frame_headroom_size, 0);
      queued_payloads_.emplace_back(copy, payload);
      continue;
    }
    const Bytes& buffer = *reinterpret_cast<const Bytes*>(frame.buffer);
    IPSECGW_CHECK(
        frame.data >= buffer.data() && frame.data + frame.size <= buffer.data() + buffer.size(),
        "a frame of size={} is outside its buffer", frame.size);
    copy_bytes(payload, copy);
    free_buffer(frame.buffer);
  }
  frame_count_ += frames.size();
}

void MemoryEdgeOutput::discard_frames(std::span<const Frame> frames) {
  for (const Frame& frame : frames) free_buffer(frame.buffer);
}

}  // namespace ipsecgw
