// UPDATE messages from and to an external peer, with the error handling of RFC 7606.
#pragma once

#include <vector>

#include "control_plane/bgp/message.h"

namespace ipsecgw::bgp {

// A route with a longer path counts as withdrawn. That bounds the size of a session's record.
inline constexpr std::size_t max_as_path_length = 64;

// The attributes that select a route. The next hop is not one: the tunnel leads to the device.
struct Path {
  std::vector<std::uint32_t> as_path;  // An AS_SET contributes its first member.
  std::uint32_t med = 0;

  auto operator<=>(const Path&) const = default;
};

struct Update {
  std::vector<IpPrefix> withdrawn;
  std::vector<IpPrefix> announced;  // They follow withdrawn.
  Path path;
  std::optional<AddressFamily> end_of_rib;
  std::string defect;  // If set, it is why the message's announced prefixes are in withdrawn.
};

// body is that of a Message. The prefixes of unsupported families are ignored.
[[nodiscard]] Parsed<Update> parse_update(ByteSpan body, bool has_four_byte_as);

// Each appends as many whole messages to output as prefixes needs. The prefixes are all of one
// family, which is also that of next_hop.
void append_announcements(Bytes& output, std::span<const IpPrefix> prefixes, const Path& path,
                          const IpAddress& next_hop, bool has_four_byte_as);
void append_withdrawals(Bytes& output, std::span<const IpPrefix> prefixes);

[[nodiscard]] Bytes encode_end_of_rib(AddressFamily family);

}  // namespace ipsecgw::bgp
