#include "control_plane/api/fields/prefix_lists.h"

namespace ipsecgw {

PrefixMessages encode_disjoint_prefixes(const std::vector<IpPrefix>& prefixes,
                                        std::string_view field, FieldReader& body) {
  PrefixMessages messages;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    const IpPrefix& prefix = prefixes[index];
    for (const IpPrefix& earlier : std::span(prefixes).first(index)) {
      if (!prefix.overlaps(earlier)) continue;
      body.reject_field(fmt::format("{}[{}]", field, index),
                        fmt::format("{} overlaps {}", prefix.to_string(), earlier.to_string()));
    }
    messages.Add(to_proto(prefix));
  }
  return messages;
}

}  // namespace ipsecgw
