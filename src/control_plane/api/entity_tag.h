// Entity tags (RFC 9110, section 8.8.3) of the form "SETTINGS-BODY". The first digest covers the
// stored record, and the second the response, which also has status fields. If-None-Match compares
// both, and If-Match only the first, so a tunnel that reconnects or moves fails no update.
#pragma once

#include <string>

#include "shared/common/bytes.h"

namespace google::protobuf {
class Message;
}  // namespace google::protobuf

namespace ipsecgw {

// The digests are keyed, because record has parts that its owner may not learn.
[[nodiscard]] std::string make_entity_tag(ByteSpan key, const google::protobuf::Message& record,
                                          std::string_view body);

// Each takes the value of the header: "*" or a list of tags.
[[nodiscard]] bool matches_entity_tag(std::string_view if_none_match, std::string_view entity_tag);
[[nodiscard]] bool matches_record(std::string_view if_match, ByteSpan key,
                                  const google::protobuf::Message& record);

}  // namespace ipsecgw
