// Sequential reading and writing of big-endian fields.
#pragma once

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::ike {

// Checks every read against the bounds. Errors name the field. The returned spans alias input.
class WireReader {
 public:
  explicit WireReader(ByteSpan input) : remaining_(input) {}

  [[nodiscard]] bool is_empty() const { return remaining_.empty(); }
  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }

  [[nodiscard]] Expected<ByteSpan> read_bytes(std::string_view field, std::size_t size) {
    if (size > remaining_.size()) {
      return make_field_error(ErrorCode::invalid_argument, field, "needs {} bytes, but {} remain",
                              size, remaining_.size());
    }
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  // Reads a payload, proposal, transform or traffic selector. Bytes 2 and 3 of each hold its
  // total length, which must be at least min_size, itself at least 4.
  [[nodiscard]] Expected<ByteSpan> read_structure(std::string_view field, std::size_t min_size) {
    if (remaining_.size() < min_size) return read_bytes(field, min_size);
    const std::size_t length = read_big_endian<std::uint16_t>(&remaining_[2]);
    if (length < min_size) {
      return make_field_error(ErrorCode::invalid_argument, field,
                              "has length {}, expected at least {}", length, min_size);
    }
    return read_bytes(field, length);
  }

  // Fails unless all input has been read.
  [[nodiscard]] Expected<void> check_end(std::string_view field) const {
    if (is_empty()) return {};
    return make_field_error(ErrorCode::invalid_argument, field, "has {} trailing bytes",
                            remaining_.size());
  }

 private:
  ByteSpan remaining_;
};

class WireWriter {
 public:
  // Writes value, an integer or an enumerator that fits, as a T.
  template <std::unsigned_integral T, typename Value>
  void write_integer(Value value) {
    output_.resize(output_.size() + sizeof(T));
    patch_integer<T>(output_.size() - sizeof(T), value);
  }
  template <std::unsigned_integral T, typename Value>
  void patch_integer(std::size_t offset, Value value) {
    write_big_endian(&output_[offset], static_cast<T>(value));
  }
  void write_bytes(ByteSpan bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  // The counterpart of WireReader::read_structure(). Pass the returned offset to end_structure().
  [[nodiscard]] std::size_t begin_structure(std::uint8_t first_byte, std::uint8_t second_byte = 0) {
    const std::size_t offset = output_.size();
    write_integer<std::uint8_t>(first_byte);
    write_integer<std::uint8_t>(second_byte);
    write_integer<std::uint16_t>(0);
    return offset;
  }
  void end_structure(std::size_t offset) {
    patch_integer<std::uint16_t>(offset + 2, output_.size() - offset);
  }

  [[nodiscard]] Bytes take_output() { return std::move(output_); }

 private:
  Bytes output_;
};

[[nodiscard]] inline Bytes copy_to_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace ipsecgw::ike
