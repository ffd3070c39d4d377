// Byte buffers, views and network byte order.
#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace ipsecgw {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;
using MutableByteSpan = std::span<std::uint8_t>;

// The result aliases text.
[[nodiscard]] inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// The result aliases bytes.
[[nodiscard]] inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

[[nodiscard]] inline std::string copy_to_string(ByteSpan bytes) {
  return std::string(as_string_view(bytes));
}

// Reads sizeof(T) bytes at source, which need not be aligned. The caller checks the bounds.
template <std::unsigned_integral T>
[[nodiscard]] T read_big_endian(const std::uint8_t* source) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(source);
}

// Writes sizeof(T) bytes at destination, which need not be aligned. The caller checks the bounds.
template <std::unsigned_integral T>
void write_big_endian(std::uint8_t* destination, T value) {
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(destination, value);
}

}  // namespace ipsecgw
