// The learned and the advertised routes of a record, unpacked for one change.
#pragma once

#include <map>

#include "control_plane/bgp/policy.h"
#include "proto/bgp.pb.h"

namespace ipsecgw::bgp {

// Of a policy's exported routes, only the first count. That bounds the size of a session's record.
inline constexpr std::size_t max_advertised_count = 20'000;

struct LearnedRoute {
  Path path;
  bool is_stale = false;

  auto operator<=>(const LearnedRoute&) const = default;
};
using LearnedRoutes = std::map<IpPrefix, LearnedRoute>;

[[nodiscard]] LearnedRoutes read_learned_routes(const proto::BgpRecord& record);
// Also sets the count and the digest.
void write_learned_routes(const LearnedRoutes& routes, proto::BgpRecord& record);

// Appends UPDATE messages to output that turn the record's advertised routes into the policy's,
// and changes the record accordingly. Returns false if it has stopped near max_byte_count.
[[nodiscard]] bool advertise_differences(const Policy& policy, std::size_t max_byte_count,
                                         proto::BgpRecord& record, Bytes& output);

// The result is the same in every process.
[[nodiscard]] std::uint64_t hash_bytes(ByteSpan bytes, std::uint64_t seed);

}  // namespace ipsecgw::bgp
