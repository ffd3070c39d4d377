#include "control_plane/store/record_codec.h"

#include <google/protobuf/message.h>
#include <zlib.h>

#include <array>

#include "shared/common/bytes.h"

namespace ipsecgw {
namespace {

// A value is: signature, CRC-32, format, the serialized record. The CRC covers the key and all that
// follows it. Every later format keeps the first three, so that it is not taken for damage.
constexpr std::string_view record_signature = "\2gw";
constexpr std::size_t record_checksum_size = sizeof(std::uint32_t);
constexpr std::size_t format_offset = record_signature.size() + record_checksum_size;

std::string compute_record_checksum(std::string_view store_key, std::string_view content) {
  uLong crc = 0;
  for (const ByteSpan part : {as_byte_span(store_key), as_byte_span(content)}) {
    crc = crc32_z(crc, part.data(), part.size());
  }
  std::array<std::uint8_t, record_checksum_size> checksum{};
  write_big_endian(checksum.data(), static_cast<std::uint32_t>(crc));
  return copy_to_string(checksum);
}

bool has_matching_checksum(std::string_view store_key, std::string_view value) {
  return value.size() > format_offset &&
         value.substr(record_signature.size(), record_checksum_size) ==
             compute_record_checksum(store_key, value.substr(format_offset));
}

}  // namespace

std::string encode_serialized_record(std::string_view store_key, std::string_view serialized_record,
                                     char format) {
  std::string value;
  value.reserve(format_offset + 1 + serialized_record.size());
  value.append(record_signature).append(record_checksum_size, '\0');
  value.append(1, format).append(serialized_record);
  return value.replace(
      record_signature.size(), record_checksum_size,
      compute_record_checksum(store_key, std::string_view(value).substr(format_offset)));
}

std::string encode_record(std::string_view store_key, const google::protobuf::Message& record) {
  return encode_serialized_record(store_key, record.SerializeAsString());
}

RecordStatus decode_record(std::string_view store_key, std::string_view value,
                           google::protobuf::Message& record) {
  if (!value.starts_with(record_signature) || !has_matching_checksum(store_key, value)) {
    return RecordStatus::damaged;
  }
  if (value[format_offset] > store_format) return RecordStatus::later_format;
  value.remove_prefix(format_offset + 1);
  return record.ParseFromArray(value.data(), static_cast<int>(value.size()))
             ? RecordStatus::intact
             : RecordStatus::damaged;
}

bool has_invalid_checksum(std::string_view store_key, std::string_view value) {
  return value.starts_with(record_signature) != has_matching_checksum(store_key, value);
}

}  // namespace ipsecgw
