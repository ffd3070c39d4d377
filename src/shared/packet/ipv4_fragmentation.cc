#include "shared/packet/ipv4_fragmentation.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_ipv4_datagram_size = 65'535;
constexpr std::uint8_t end_of_options = 0;
constexpr std::uint8_t no_operation_option = 1;
constexpr std::uint8_t copied_option_flag = 0x80;

// Overwrites the options that only the first fragment carries, which keeps the header's size.
void erase_uncopied_options(MutableByteSpan options) {
  while (options.size() >= 2 && options[0] != end_of_options) {
    const std::size_t size = options[0] == no_operation_option ? 1 : options[1];
    if (size == 0 || size > options.size()) return;
    if ((options[0] & copied_option_flag) == 0) {
      std::ranges::fill(options.first(size), no_operation_option);
    }
    options = options.subspan(size);
  }
}

std::uint16_t get_fragment_field(ByteSpan packet) {
  return read_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset]);
}

}  // namespace

bool can_fragment_packet(ByteSpan packet, const IpPacketInfo& info) {
  return info.source.is_ipv4() && (get_fragment_field(packet) & ipv4_dont_fragment_flag) == 0 &&
         info.fragment_offset + packet.size() <= max_ipv4_datagram_size;
}

void fragment_ipv4_packet(ByteSpan packet, const IpPacketInfo& info, std::size_t mtu,
                          absl::FunctionRef<MutableByteSpan(std::size_t size)> reserve_packet) {
  const ByteSpan header = packet.first(info.header_size);
  const ByteSpan data = packet.subspan(header.size());
  const std::size_t max_data_size =
      (mtu - header.size()) / fragment_offset_unit * fragment_offset_unit;
  for (std::size_t offset = 0; offset < data.size(); offset += max_data_size) {
    const std::size_t data_size = std::min(max_data_size, data.size() - offset);
    const MutableByteSpan fragment = reserve_packet(header.size() + data_size);
    const MutableByteSpan new_header = fragment.first(header.size());
    copy_bytes(header, new_header);
    copy_bytes(data.subspan(offset, data_size), fragment.subspan(header.size()));
    if (offset > 0) erase_uncopied_options(new_header.subspan(ipv4_header_size));

    std::size_t fragment_field = get_fragment_field(packet) + offset / fragment_offset_unit;
    if (offset + data_size < data.size()) fragment_field |= ipv4_more_fragments_flag;
    write_big_endian(&new_header[ipv4_fragment_field_offset],
                     static_cast<std::uint16_t>(fragment_field));
    write_big_endian(&new_header[ipv4_total_length_offset],
                     static_cast<std::uint16_t>(fragment.size()));
    update_checksum(&new_header[ipv4_checksum_offset], sum_words(header), sum_words(new_header));
  }
}

}  // namespace ipsecgw
