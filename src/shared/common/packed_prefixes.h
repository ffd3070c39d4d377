// Lists of prefixes in the encoding of BGP's NLRI (RFC 4271, section 4.3): each has a length in
// bits and then only the bytes which that length covers.
#pragma once

#include <vector>

#include "proto/bgp.pb.h"
#include "shared/common/address.h"

namespace ipsecgw {

[[nodiscard]] inline std::size_t get_packed_size(const IpPrefix& prefix) {
  return 1 + (prefix.length + 7U) / 8U;
}

inline void append_packed_prefix(std::string& packed, const IpPrefix& prefix) {
  packed.push_back(static_cast<char>(prefix.length));
  packed.append(as_string_view(prefix.address.get_bytes().first(get_packed_size(prefix) - 1)));
}

inline void append_packed_prefix(proto::BgpRouteGroup& group, const IpPrefix& prefix) {
  append_packed_prefix(
      prefix.address.is_ipv4() ? *group.mutable_ipv4_prefixes() : *group.mutable_ipv6_prefixes(),
      prefix);
}

// Appends to prefixes, and clears host bits. Returns false at the first invalid prefix.
[[nodiscard]] inline bool unpack_prefixes(ByteSpan packed, AddressFamily family,
                                          std::vector<IpPrefix>& prefixes) {
  const bool is_ipv4 = family == AddressFamily::ipv4;
  while (!packed.empty()) {
    IpPrefix prefix{.length = packed[0]};
    const std::size_t size = get_packed_size(prefix);
    if (prefix.length > (is_ipv4 ? 32 : 128) || size > packed.size()) return false;
    std::array<std::uint8_t, IpAddress::ipv6_size> bytes{};
    std::ranges::copy(packed.subspan(1, size - 1), bytes.begin());
    prefix.address =
        (is_ipv4 ? IpAddress::read_ipv4(bytes.data()) : IpAddress::read_ipv6(bytes.data()))
            .fill_host_bits(prefix.length, false);
    prefixes.push_back(prefix);
    packed = packed.subspan(size);
  }
  return true;
}

// A damaged list yields the prefixes before the damage.
[[nodiscard]] inline std::vector<IpPrefix> unpack_prefixes(const proto::BgpRouteGroup& group) {
  std::vector<IpPrefix> prefixes;
  std::ignore = unpack_prefixes(as_byte_span(group.ipv4_prefixes()), AddressFamily::ipv4, prefixes);
  std::ignore = unpack_prefixes(as_byte_span(group.ipv6_prefixes()), AddressFamily::ipv6, prefixes);
  return prefixes;
}

}  // namespace ipsecgw
