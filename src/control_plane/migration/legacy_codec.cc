#include "control_plane/migration/legacy_codec.h"

#include <google/protobuf/unknown_field_set.h>
#include <zlib.h>

#include <algorithm>
#include <array>

#include "control_plane/store/record_key.h"
#include "shared/common/bytes.h"

namespace ipsecgw::migration {
namespace {

using namespace std::string_view_literals;

// Format 1 is the byte 1 and the serialized record. Format 2 is a header, a CRC-32 of the key and
// the record, the record, and a trailer. A failed node's record has the byte 2 before that header.
//
// The header and trailer are fields of a number that no record uses. When release 0.2.0 changed a
// record of format 2, it kept them, but without their padding, so that they no longer match.
constexpr int framing_field_number = 2047;
constexpr std::string_view legacy_header = "\x01\xfd\xff\x00"sv;
constexpr std::string_view legacy_trailer = "\xf8\xff\x80\x80\x00\x80\x80\x00"sv;
constexpr std::size_t legacy_record_offset = legacy_header.size() + sizeof(std::uint32_t);

// Release 0.2.0 stored no other record without a field, so elsewhere such a value is truncated.
bool may_be_empty(std::string_view store_key) {
  return std::ranges::any_of(std::array{"assignments", "pool_load", "traffic"}, [&](auto table) {
    return store_key.starts_with(get_table_prefix(table));
  });
}

std::optional<std::string> decode_first_format(std::string_view store_key, std::string_view value) {
  google::protobuf::UnknownFieldSet fields;
  if (!value.starts_with('\1') || (value.size() == 1 && !may_be_empty(store_key)) ||
      !fields.ParseFromString(std::string(value.substr(1)))) {
    return std::nullopt;
  }
  fields.DeleteByNumber(framing_field_number);
  std::string record;
  fields.SerializeToString(&record);
  return record;
}

std::optional<std::string> decode_second_format(std::string_view store_key,
                                                std::string_view value) {
  if (!value.starts_with(legacy_header) || !value.ends_with(legacy_trailer) ||
      value.size() < legacy_record_offset + legacy_trailer.size()) {
    return std::nullopt;
  }
  value.remove_suffix(legacy_trailer.size());
  const std::string_view record = value.substr(legacy_record_offset);
  uLong crc = 0;
  for (const ByteSpan part : {as_byte_span(store_key), as_byte_span(record)}) {
    crc = crc32_z(crc, part.data(), part.size());
  }
  if (crc != read_big_endian<std::uint32_t>(as_byte_span(value).data() + legacy_header.size())) {
    return std::nullopt;
  }
  return std::string(record);
}

}  // namespace

std::optional<std::string> decode_legacy_record(std::string_view store_key,
                                                std::string_view value) {
  if (value.starts_with('\2')) return decode_second_format(store_key, value.substr(1));
  return value.starts_with(legacy_header) || value.ends_with(legacy_trailer)
             ? decode_second_format(store_key, value)
             : decode_first_format(store_key, value);
}

}  // namespace ipsecgw::migration
