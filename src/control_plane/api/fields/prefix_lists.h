// Lists of prefixes in requests.
#pragma once

#include "shared/common/field_reader.h"
#include "shared/common/prefix_list.h"

namespace ipsecgw {

// Rejects the field of body if two of prefixes overlap.
[[nodiscard]] PrefixMessages encode_disjoint_prefixes(const std::vector<IpPrefix>& prefixes,
                                                      std::string_view field, FieldReader& body);

}  // namespace ipsecgw
