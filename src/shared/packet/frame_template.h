#pragma once

#include <netinet/ip.h>

#include <cstring>

#include "shared/packet/checksum.h"
#include "shared/packet/edge_output.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// The Ethernet, IP and UDP headers of the datagrams from one source to one destination.
class FrameTemplate {
 public:
  static constexpr std::size_t ethernet_header_size = 14;
  static constexpr std::size_t max_size = ethernet_header_size + ipv6_header_size + udp_header_size;

  // The fields that differ between frames.
  struct Fields {
    std::uint8_t ds_field = 0;
    bool allows_fragmentation = false;
    std::uint16_t source_port_bits = 0;  // Set in addition to those of the template's port.
  };

  // Carries nothing.
  FrameTemplate() = default;
  // Ignores the ds_field and allows_fragmentation of header. It is valid as long as route is.
  FrameTemplate(const EdgeHeader& header, const FrameRoute& route);

  // Whether a payload needs no fragments. payload_size is not zero.
  [[nodiscard]] bool can_carry(std::size_t payload_size) const {
    return payload_size <= max_payload_size_;
  }

  // Starts loading what a frame that allows fragmentation also needs.
  void prefetch_packet_id() const { __builtin_prefetch(packet_id_); }

  // Requires can_carry(). Writes up to max_size bytes before payload, which is final, and sets
  // every member of frame but its buffer.
  [[gnu::always_inline]] void write_frame(MutableByteSpan payload, Fields fields,
                                          Frame& frame) const {
    frame.data = payload.data() - size_;
    frame.size = static_cast<std::uint32_t>(size_ + payload.size());
    frame.interface_index = interface_index_;
    if (size_ != ipv4_udp_size) [[unlikely]]
      return write_other_headers(payload, fields);
    // A UDP checksum is optional here (RFC 3948, section 2.1, and RFC 7348, section 5).
    std::uint8_t* message = payload.data() - udp_header_size;
    std::memcpy(payload.data() - ipv4_udp_size, bytes_.data(), ipv4_udp_size);
    write_ipv4_fields(message - ipv4_header_size,
                      ipv4_header_size + udp_header_size + payload.size(), fields);
    write_udp_fields(message, udp_header_size + payload.size(), fields);
  }

 private:
  static constexpr std::size_t ipv4_udp_size =
      ethernet_header_size + ipv4_header_size + udp_header_size;

  [[gnu::always_inline]] void write_ipv4_fields(std::uint8_t* header, std::size_t total_size,
                                                Fields fields) const {
    std::uint32_t id_and_flags = ipv4_dont_fragment_flag;
    if (fields.allows_fragmentation) id_and_flags = ++*packet_id_ << 16U;
    header[offsetof(iphdr, tos)] = fields.ds_field;
    write_big_endian(header + ipv4_total_length_offset, static_cast<std::uint16_t>(total_size));
    write_big_endian(header + offsetof(iphdr, id), id_and_flags);
    const std::uint64_t sum = total_size + ipv4_sum_ + fields.ds_field + id_and_flags;
    write_big_endian(header + ipv4_checksum_offset, static_cast<std::uint16_t>(~fold_carries(sum)));
  }
  void write_udp_fields(std::uint8_t* header, std::size_t message_size, Fields fields) const {
    write_big_endian<std::uint16_t>(header, source_port_ | fields.source_port_bits);
    write_big_endian(header + 4, static_cast<std::uint16_t>(message_size));
  }
  void write_other_headers(MutableByteSpan payload, Fields fields) const;

  std::uint32_t interface_index_ = 0;
  std::uint16_t max_payload_size_ = 0;
  std::uint16_t ipv4_sum_ = 0;  // Without the DS field, the length, the ID and the flags.
  std::uint16_t source_port_ = 0;
  std::uint8_t size_ = 0;
  std::array<std::uint8_t, max_size> bytes_{};
  std::uint16_t pseudo_header_sum_ = 0;  // Without the length.
  std::uint32_t* packet_id_ = nullptr;
};

}  // namespace ipsecgw
