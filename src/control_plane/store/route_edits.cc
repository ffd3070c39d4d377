#include "control_plane/store/route_edits.h"

#include <algorithm>
#include <set>

#include "shared/common/proto_conversion.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {

void apply_route_edits(const proto::RouteEditsRecord& edits, proto::NetworkRecord& network) {
  std::set<IpPrefix> prefixes;
  for (const proto::VxlanRoute& route : edits.added_routes())
    prefixes.insert(to_ip_prefix(route.prefix()));
  for (const proto::IpPrefix& prefix : edits.removed_prefixes())
    prefixes.insert(to_ip_prefix(prefix));
  auto& routes = *network.mutable_routes();
  routes.erase(std::remove_if(routes.begin(), routes.end(),
                              [&](const proto::VxlanRoute& route) {
                                return prefixes.contains(to_ip_prefix(route.prefix()));
                              }),
               routes.end());
  routes.MergeFrom(edits.added_routes());
}

std::int64_t hash_network(const proto::NetworkRecord& network) {
  const std::string encoded = network.SerializeAsString();
  const Bytes digest =
      crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(encoded)});
  return static_cast<std::int64_t>(read_big_endian<std::uint64_t>(digest.data()) >> 1U | 1U);
}

}  // namespace ipsecgw
