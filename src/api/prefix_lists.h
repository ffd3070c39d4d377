// Lists of prefixes as records and responses have them.
#pragma once

#include "common/field_reader.h"
#include "common/proto_conversion.h"

namespace ipsecgw {

using PrefixMessages = google::protobuf::RepeatedPtrField<proto::IpPrefix>;

// Rejects the field of body if two of prefixes overlap.
[[nodiscard]] PrefixMessages encode_disjoint_prefixes(const std::vector<IpPrefix>& prefixes,
                                                      std::string_view field, FieldReader& body);

[[nodiscard]] std::vector<std::string> format_prefixes(const PrefixMessages& prefixes);

}  // namespace ipsecgw
