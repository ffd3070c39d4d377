// The stored form of a record. See journal/record-checksums.md.
#pragma once

#include <string>
#include <string_view>

namespace google::protobuf {
class Message;
}  // namespace google::protobuf

namespace ipsecgw {

// The first byte of a stored value.
inline constexpr char record_format_version = 1;

enum class RecordStatus { intact, damaged, next_format };

// The checksum in the result covers store_key too.
[[nodiscard]] std::string encode_record(std::string_view store_key,
                                        const google::protobuf::Message& record);

// Also accepts a value that release 0.2.0 wrote, which has no checksum. record is unspecified
// unless the result is intact.
[[nodiscard]] RecordStatus decode_record(std::string_view store_key, std::string_view value,
                                         google::protobuf::Message& record);

// Whether value was written with a checksum that no longer matches. It needs no record type.
[[nodiscard]] bool has_invalid_checksum(std::string_view store_key, std::string_view value);

}  // namespace ipsecgw
