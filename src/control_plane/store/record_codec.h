// The stored form of a record. See journal/record-checksums.md.
#pragma once

#include <string>
#include <string_view>

namespace google::protobuf {
class Message;
}  // namespace google::protobuf

namespace ipsecgw {

// A process refuses a record of a later format. So a release increments this if earlier ones must
// not run on its records, also if they would only ignore a new field. Any change other than a new
// field or table needs a conversion in control_plane/migration.
inline constexpr char store_format = 4;

enum class RecordStatus { intact, damaged, later_format };

// The checksum in the result covers store_key too.
[[nodiscard]] std::string encode_record(std::string_view store_key,
                                        const google::protobuf::Message& record);
[[nodiscard]] std::string encode_serialized_record(std::string_view store_key,
                                                   std::string_view serialized_record,
                                                   char format = store_format);

// record is unspecified unless the result is intact. It keeps fields that its type lacks.
[[nodiscard]] RecordStatus decode_record(std::string_view store_key, std::string_view value,
                                         google::protobuf::Message& record);

// Whether value is a record whose signature or checksum has changed. It needs no record type, and
// is false for a value that is no record.
[[nodiscard]] bool has_invalid_checksum(std::string_view store_key, std::string_view value);

}  // namespace ipsecgw
