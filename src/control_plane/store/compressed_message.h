// Messages in the format of zlib.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

namespace ipsecgw {

[[nodiscard]] std::string compress_message(const google::protobuf::MessageLite& message);
// Returns false if bytes is malformed.
[[nodiscard]] bool decompress_message(const std::string& bytes,
                                      google::protobuf::MessageLite& message);

}  // namespace ipsecgw
