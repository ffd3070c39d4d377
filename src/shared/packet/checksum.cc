#include "shared/packet/checksum.h"

#include <cstring>

namespace ipsecgw {

std::uint16_t sum_words(ByteSpan bytes, std::uint64_t initial_sum) {
  // The sum commutes with byte swapping, so a vectorizable loop adds native words.
  std::uint64_t native_sum = 0;
  const std::size_t word_count = bytes.size() / sizeof(std::uint32_t);
  for (std::size_t index = 0; index < word_count; ++index) {
    std::uint32_t word = 0;
    std::memcpy(&word, bytes.data() + index * sizeof(word), sizeof(word));
    native_sum += word;
  }
  std::uint32_t last_word = 0;
  std::ranges::copy(bytes.subspan(word_count * sizeof(last_word)),
                    reinterpret_cast<std::uint8_t*>(&last_word));
  return fold_carries(boost::endian::big_to_native(fold_carries(native_sum + last_word)) +
                      initial_sum);
}

std::uint16_t sum_pseudo_header(const IpAddress& source, const IpAddress& destination,
                                std::uint8_t protocol, std::size_t message_size) {
  return sum_words(source.get_bytes(), sum_words(destination.get_bytes(), protocol + message_size));
}

void write_checksum(MutableByteSpan message, std::size_t field_offset, std::uint16_t initial_sum) {
  write_big_endian<std::uint16_t>(&message[field_offset], 0);
  write_big_endian(&message[field_offset],
                   static_cast<std::uint16_t>(~sum_words(message, initial_sum)));
}

void write_udp_checksum(MutableByteSpan datagram, std::uint16_t pseudo_header_sum) {
  write_checksum(datagram, udp_checksum_offset, pseudo_header_sum);
  std::uint8_t* field = &datagram[udp_checksum_offset];
  if (read_big_endian<std::uint16_t>(field) == 0) write_big_endian<std::uint16_t>(field, 0xffff);
}

}  // namespace ipsecgw
