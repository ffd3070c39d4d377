#include "data_plane/packet_io/direct/frame_writer.h"

#include <cstring>

#include "shared/packet/copy_bytes.h"
#include "shared/packet/datagram.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

constexpr std::size_t block_size = 1 << 20;
constexpr std::size_t retained_block_count = 8;
// The kernel segments a frame of 64 KiB or more in software.
constexpr std::size_t max_run_size = UINT16_MAX - DatagramRun::headroom_size;
constexpr std::size_t ethernet_header_size = 14;
constexpr std::size_t ipv4_id_offset = 4;
constexpr std::uint8_t ipv6_fragment_protocol = 44;
constexpr std::size_t ipv6_fragment_header_size = 8;

bool is_udp(const EdgeHeader& header) { return header.source.port != raw_esp_port; }

std::uint8_t get_protocol(const EdgeHeader& header) {
  return is_udp(header) ? ip_protocol_udp : ip_protocol_esp;
}

bool can_extend_run(const DatagramRun& run, const EdgeHeader& header, std::size_t payload_size) {
  return payload_size != 0 && payload_size <= run.segment_size && run.header == header &&
         is_udp(header) && run.payloads.size() == run.datagram_count * run.segment_size &&
         run.datagram_count < max_gso_segment_count &&
         run.payloads.size() + payload_size <= max_run_size;
}

// Each prepend function returns its argument, extended into the headroom before it.
MutableByteSpan prepend_bytes(MutableByteSpan bytes, std::size_t size) {
  return {bytes.data() - size, bytes.size() + size};
}

// Over IPv4 a single datagram has no checksum, as RFC 3948, section 2.1, and RFC 7348, section 5,
// recommend. Workers share their source address and can use the same ID, but the ICV of ESP detects
// a wrong reassembly, and VXLAN has DF. A datagram that is fragmented here has a checksum.
MutableByteSpan prepend_udp_header(const DatagramRun& run, bool is_fragmented) {
  if (!is_udp(run.header)) return run.payloads;
  const Endpoint& source = run.header.source;
  const Endpoint& destination = run.header.destination;
  const MutableByteSpan message = prepend_bytes(run.payloads, udp_header_size);
  write_big_endian(&message[0], source.port);
  write_big_endian(&message[2], destination.port);
  write_big_endian(&message[4], static_cast<std::uint16_t>(message.size()));
  write_big_endian<std::uint16_t>(&message[udp_checksum_offset], 0);
  if (run.datagram_count == 1 && source.address.is_ipv4() && !is_fragmented) return message;
  const std::uint16_t pseudo_header_sum =
      sum_pseudo_header(source.address, destination.address, ip_protocol_udp, message.size());
  if (run.datagram_count == 1) {
    write_udp_checksum(message, pseudo_header_sum);
  } else {
    write_big_endian(&message[udp_checksum_offset], pseudo_header_sum);  // GSO completes it.
  }
  return message;
}

MutableByteSpan prepend_ip_header(MutableByteSpan message, const EdgeHeader& header,
                                  std::uint8_t protocol) {
  const MutableByteSpan packet =
      prepend_bytes(message, get_ip_header_size(header.source.address.get_family()));
  write_ip_header(packet, {.source = header.source.address,
                           .destination = header.destination.address,
                           .protocol = protocol,
                           .ds_field = header.ds_field});
  return packet;
}

// packet has DF and the ID 0, as write_ip_header() leaves it.
void set_ipv4_fragment_fields(MutableByteSpan packet, std::uint32_t packet_id,
                              std::uint16_t fragment_field) {
  const auto identification = static_cast<std::uint16_t>(packet_id);
  write_big_endian(&packet[ipv4_id_offset], identification);
  write_big_endian(&packet[ipv4_fragment_field_offset], fragment_field);
  update_checksum(&packet[ipv4_checksum_offset], 0, identification);
  update_checksum(&packet[ipv4_checksum_offset], ipv4_dont_fragment_flag, fragment_field);
}

MutableByteSpan prepend_fragment_headers(MutableByteSpan data, const EdgeHeader& header,
                                         std::uint32_t packet_id, std::size_t offset,
                                         bool is_last) {
  if (header.source.address.is_ipv4()) {
    const MutableByteSpan packet = prepend_ip_header(data, header, get_protocol(header));
    const std::size_t flags = is_last ? 0 : ipv4_more_fragments_flag;
    set_ipv4_fragment_fields(packet, packet_id,
                             static_cast<std::uint16_t>(flags | offset / fragment_offset_unit));
    return packet;
  }
  const MutableByteSpan fragment = prepend_bytes(data, ipv6_fragment_header_size);
  fragment[0] = get_protocol(header);
  fragment[1] = 0;
  write_big_endian(&fragment[2], static_cast<std::uint16_t>(offset | (is_last ? 0U : 1U)));
  write_big_endian(&fragment[4], packet_id);
  return prepend_ip_header(fragment, header, ipv6_fragment_protocol);
}

ByteSpan prepend_link_headers(MutableByteSpan packet, const DatagramRun& run,
                              const EthernetLink& link) {
  const AddressFamily family = run.header.source.address.get_family();
  const MutableByteSpan frame = prepend_bytes(packet, ethernet_header_size);
  write_ethernet_header(frame.data(), link.destination_mac, link.source_mac,
                        get_ether_type(family));
  OffloadHeader offload;
  if (run.datagram_count > 1) {
    const std::size_t udp_offset = ethernet_header_size + get_ip_header_size(family);
    offload = {.flags = OffloadHeader::needs_checksum,
               .gso_type = OffloadHeader::udp_segmentation,
               .headers_size = static_cast<std::uint16_t>(udp_offset + udp_header_size),
               .segment_size = static_cast<std::uint16_t>(run.segment_size),
               .checksum_start = static_cast<std::uint16_t>(udp_offset),
               .checksum_offset = udp_checksum_offset};
  }
  const MutableByteSpan result = prepend_bytes(frame, sizeof(offload));
  std::memcpy(result.data(), &offload, sizeof(offload));
  return result;
}

std::size_t get_largest_packet_size(const DatagramRun& run) {
  return get_ip_header_size(run.header.source.address.get_family()) +
         (is_udp(run.header) ? udp_header_size : 0) + run.segment_size;
}

OutgoingFrame write_unfragmented_frame(const DatagramRun& run, const EthernetLink& link,
                                       std::uint32_t& packet_id) {
  const MutableByteSpan packet = prepend_ip_header(prepend_udp_header(run, /*is_fragmented=*/false),
                                                   run.header, get_protocol(run.header));
  if (run.header.allows_fragmentation && run.header.source.address.is_ipv4()) {
    set_ipv4_fragment_fields(packet, packet_id + 1, /*fragment_field=*/0);
    packet_id += static_cast<std::uint32_t>(run.datagram_count);  // GSO numbers the segments.
  }
  return {prepend_link_headers(packet, run, link), run.datagram_count};
}

}  // namespace

MutableByteSpan FrameWriter::reserve_datagram(const EdgeHeader& header, std::size_t payload_size) {
  if (payload_size <= free_space_.size() &&
      extend_last_run(header, free_space_.data(), payload_size)) {
    return std::exchange(free_space_, free_space_.subspan(payload_size)).first(payload_size);
  }
  return runs_.emplace_back(DatagramRun{header, allocate_payload(payload_size), payload_size})
      .payloads;
}

void FrameWriter::queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                                 bool has_headroom) {
  if (has_headroom) {
    runs_.push_back({header, payload, payload.size()});
  } else if (!extend_last_run(header, payload.data(), payload.size())) {
    copy_bytes(payload, reserve_datagram(header, payload.size()));
  }
}

bool FrameWriter::extend_last_run(const EdgeHeader& header, const std::uint8_t* position,
                                  std::size_t size) {
  if (runs_.empty()) return false;
  DatagramRun& run = runs_.back();
  if (std::to_address(run.payloads.end()) != position || !can_extend_run(run, header, size)) {
    return false;
  }
  run.payloads = {run.payloads.data(), run.payloads.size() + size};
  ++run.datagram_count;
  return true;
}

MutableByteSpan FrameWriter::allocate_payload(std::size_t size) {
  const std::size_t total_size = DatagramRun::headroom_size + size;
  if (total_size > free_space_.size()) {
    IPSECGW_CHECK(total_size <= block_size, "size={} exceeds a block", size);
    if (used_block_count_ == blocks_.size()) blocks_.emplace_back(block_size);
    free_space_ = blocks_[used_block_count_++];
  }
  const MutableByteSpan payload = free_space_.subspan(DatagramRun::headroom_size, size);
  free_space_ = free_space_.subspan(total_size);
  return payload;
}

void FrameWriter::clear_runs() {
  runs_.clear();
  blocks_.resize(std::min(blocks_.size(), retained_block_count));
  used_block_count_ = 0;
  free_space_ = {};
}

void FrameWriter::write_frames(const DatagramRun& run, const EthernetLink& link, bool uses_gso,
                               std::uint32_t& packet_id, FrameHandler handle_frame) {
  if ((uses_gso || run.datagram_count == 1) && get_largest_packet_size(run) <= link.mtu)
      [[likely]] {
    return handle_frame(write_unfragmented_frame(run, link, packet_id));
  }
  for (std::size_t index = 0; index < run.datagram_count; ++index) {
    write_datagram(run.header, run.get_payload(index), link, packet_id, handle_frame);
  }
}

void FrameWriter::write_datagram(const EdgeHeader& header, ByteSpan payload,
                                 const EthernetLink& link, std::uint32_t& packet_id,
                                 FrameHandler handle_frame) {
  const DatagramRun datagram{header, allocate_payload(payload.size()), payload.size()};
  copy_bytes(payload, datagram.payloads);
  if (get_largest_packet_size(datagram) <= link.mtu) {
    handle_frame(write_unfragmented_frame(datagram, link, packet_id));
  } else {
    write_fragments(datagram, link, ++packet_id, handle_frame);
  }
}

void FrameWriter::write_fragments(const DatagramRun& datagram, const EthernetLink& link,
                                  std::uint32_t packet_id, FrameHandler handle_frame) {
  constexpr std::uint32_t min_mtu = 68;  // RFC 791, section 3.2.
  const std::size_t headers_size = datagram.header.source.address.is_ipv4()
                                       ? ipv4_header_size
                                       : ipv6_header_size + ipv6_fragment_header_size;
  const std::size_t max_data_size =
      (std::max(link.mtu, min_mtu) - headers_size) / fragment_offset_unit * fragment_offset_unit;
  const ByteSpan message = prepend_udp_header(datagram, /*is_fragmented=*/true);
  for (std::size_t offset = 0; offset < message.size(); offset += max_data_size) {
    const MutableByteSpan data = allocate_payload(std::min(max_data_size, message.size() - offset));
    copy_bytes(message.subspan(offset, data.size()), data);
    const MutableByteSpan packet =
        prepend_fragment_headers(data, datagram.header, packet_id, offset,
                                 /*is_last=*/offset + data.size() == message.size());
    handle_frame({prepend_link_headers(packet, datagram, link)});
  }
}

}  // namespace ipsecgw
