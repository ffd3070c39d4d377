#include "control_plane/store/record_codec.h"

#include <google/protobuf/message.h>
#include <zlib.h>

#include <optional>

#include "proto/membership.pb.h"
#include "shared/common/bytes.h"

namespace ipsecgw {
namespace {

using namespace std::string_view_literals;

// A value is: header, CRC-32, the serialized record, trailer.
//
// After the version byte, release 0.2.0 parses all of it as one message, in which the header with
// the CRC and the trailer are unknown fields. It keeps them when it changes the record, but writes
// their varints in the shortest form. Here they are padded, so a stale CRC is never taken for a
// current one. Either end marks a value as checksummed, so damage to the other is detected.
constexpr int framing_field_number = 2047;
constexpr std::string_view header = "\x01\xfd\xff\x00"sv;                   // The tag of a fixed32.
constexpr std::string_view trailer = "\xf8\xff\x80\x80\x00\x80\x80\x00"sv;  // A varint of zero.
constexpr std::size_t checksum_size = sizeof(std::uint32_t);
constexpr std::size_t framing_size = header.size() + checksum_size + trailer.size();
static_assert(header.front() == record_format_version);

// Precedes the header of a record that release 0.2.0 must not act on. That release takes it for the
// next format version and stops.
constexpr char exclusion_prefix = record_format_version + 1;

// Release 0.2.0 would give the epoch of a standby to a second worker.
bool excludes_previous_release(const google::protobuf::Message& record) {
  const auto* node = google::protobuf::DynamicCastToGenerated<proto::NodeRecord>(&record);
  return node != nullptr && node->activates_standbys();
}

std::string compute_checksum(std::string_view store_key, std::string_view serialized_record) {
  uLong crc = 0;
  for (const ByteSpan part : {as_byte_span(store_key), as_byte_span(serialized_record)}) {
    crc = crc32_z(crc, part.data(), part.size());
  }
  std::array<std::uint8_t, checksum_size> checksum{};
  write_big_endian(checksum.data(), static_cast<std::uint32_t>(crc));
  return copy_to_string(checksum);
}

std::string_view remove_exclusion_prefix(std::string_view value) {
  return value.starts_with(exclusion_prefix) && value.substr(1).starts_with(header)
             ? value.substr(1)
             : value;
}

bool is_framed(std::string_view value) {
  return remove_exclusion_prefix(value).starts_with(header) || value.ends_with(trailer);
}

// Returns the serialized record, unless the framing or the checksum is invalid.
std::optional<std::string_view> verify_frame(std::string_view store_key, std::string_view value) {
  value = remove_exclusion_prefix(value);
  if (!value.starts_with(header) || !value.ends_with(trailer) || value.size() < framing_size) {
    return std::nullopt;
  }
  const std::string_view serialized_record =
      value.substr(header.size() + checksum_size, value.size() - framing_size);
  if (value.substr(header.size(), checksum_size) !=
      compute_checksum(store_key, serialized_record)) {
    return std::nullopt;
  }
  return serialized_record;
}

RecordStatus parse_record(std::string_view serialized_record, google::protobuf::Message& record) {
  return record.ParseFromArray(serialized_record.data(), static_cast<int>(serialized_record.size()))
             ? RecordStatus::intact
             : RecordStatus::damaged;
}

// Whether release 0.2.0 can store a record of this type with no field, as the version byte alone.
// For every other type, that value is a truncated one.
bool may_be_stored_empty(const google::protobuf::Message& record) {
  const std::string& type_name = record.GetDescriptor()->name();
  return type_name == "AssignmentRecord" || type_name == "PoolLoadRecord" ||
         type_name == "TrafficRecord";
}

RecordStatus decode_unframed_record(std::string_view value, google::protobuf::Message& record) {
  if (value.starts_with(record_format_version + 1)) return RecordStatus::next_format;
  if (!value.starts_with(record_format_version)) return RecordStatus::damaged;
  if (value.size() == 1 && !may_be_stored_empty(record)) return RecordStatus::damaged;
  const RecordStatus status = parse_record(value.substr(1), record);
  const google::protobuf::Reflection& reflection = *record.GetReflection();
  if (!reflection.GetUnknownFields(record).empty()) {
    reflection.MutableUnknownFields(&record)->DeleteByNumber(framing_field_number);
  }
  return status;
}

}  // namespace

std::string encode_record(std::string_view store_key, const google::protobuf::Message& record) {
  const std::string serialized_record = record.SerializeAsString();
  std::string value;
  value.reserve(serialized_record.size() + framing_size);
  if (excludes_previous_release(record)) value.push_back(exclusion_prefix);
  value.append(header).append(compute_checksum(store_key, serialized_record));
  value.append(serialized_record).append(trailer);
  return value;
}

RecordStatus decode_record(std::string_view store_key, std::string_view value,
                           google::protobuf::Message& record) {
  if (!is_framed(value)) return decode_unframed_record(value, record);
  const auto serialized_record = verify_frame(store_key, value);
  return serialized_record ? parse_record(*serialized_record, record) : RecordStatus::damaged;
}

bool has_invalid_checksum(std::string_view store_key, std::string_view value) {
  return is_framed(value) && !verify_frame(store_key, value);
}

}  // namespace ipsecgw
