#pragma once

#include <optional>

#include "shared/packet/checksum.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw {

// A view of the most common kind of packet: unfragmented IPv4 without options, with a whole TCP or
// UDP header. Its fields are at fixed offsets, so it needs no IpPacketInfo.
class PlainIpv4Packet {
 public:
  // input may end with padding. Returns nullopt for any other packet, valid or not.
  [[nodiscard, gnu::always_inline]] static std::optional<PlainIpv4Packet> parse(ByteSpan input) {
    constexpr std::uint8_t version_and_header_length = 0x45;
    if (input.size() < ipv4_header_size + udp_header_size) return std::nullopt;
    const std::size_t size = read_big_endian<std::uint16_t>(&input[ipv4_total_length_offset]);
    const auto fragment_field = read_big_endian<std::uint16_t>(&input[ipv4_fragment_field_offset]);
    // The protocol is unpredictable, so it selects values and no branch.
    const std::size_t is_tcp = input[protocol_offset] == ip_protocol_tcp ? 1 : 0;
    if (input[0] != version_and_header_length ||
        (fragment_field & (ipv4_more_fragments_flag | ipv4_fragment_offset_mask)) != 0 ||
        input[protocol_offset] != ip_protocol_udp - is_tcp * (ip_protocol_udp - ip_protocol_tcp) ||
        size <
            ipv4_header_size + udp_header_size + is_tcp * (min_tcp_header_size - udp_header_size) ||
        size > input.size()) {
      return std::nullopt;
    }
    return PlainIpv4Packet(input.data(), size, is_tcp);
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::uint32_t get_source() const { return read_word(12); }
  [[nodiscard]] std::uint32_t get_destination() const { return read_word(16); }
  // The source port is in the high half.
  [[nodiscard]] std::uint32_t get_ports() const { return read_word(ipv4_header_size); }
  [[nodiscard]] bool is_tcp_syn() const {
    // For UDP it reads the first byte, in which that bit is clear.
    return (data_[is_tcp_ * (ipv4_header_size + tcp_flags_offset)] & tcp_syn_flag) != 0;
  }
  // Whether detect_offload() returns any other value than PendingOffload::none.
  [[nodiscard]] bool has_pending_offload() const {
    const std::size_t offset = ipv4_header_size + udp_checksum_offset +
                               is_tcp_ * (tcp_checksum_offset - udp_checksum_offset);
    return read_big_endian<std::uint16_t>(data_ + offset) ==
           fold_carries(size_ - ipv4_header_size + data_[protocol_offset] + get_source() +
                        get_destination());
  }

 private:
  static constexpr std::size_t protocol_offset = 9;

  PlainIpv4Packet(const std::uint8_t* data, std::size_t size, std::size_t is_tcp)
      : data_(data), size_(size), is_tcp_(is_tcp) {}

  [[nodiscard]] std::uint32_t read_word(std::size_t offset) const {
    return read_big_endian<std::uint32_t>(data_ + offset);
  }

  const std::uint8_t* data_;
  std::size_t size_;
  std::size_t is_tcp_;  // 0 or 1.
};

}  // namespace ipsecgw
