#include "control_plane/bgp/route_tables.h"

#include "shared/common/packed_prefixes.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw::bgp {
namespace {

// Maps a prefix to the hash of its path, or to zero if the device has asked for it again.
using AdvertisedRoutes = std::map<IpPrefix, std::uint64_t>;

std::uint64_t hash_path(const Path& path) {
  std::uint64_t hash = mix_bits(path.med);
  for (const std::uint32_t as_number : path.as_path) hash = mix_bits(hash + as_number);
  return hash | 1U;
}

AdvertisedRoutes read_advertised_routes(const proto::BgpRecord& record) {
  AdvertisedRoutes routes;
  for (const proto::BgpRouteGroup& group : record.advertised()) {
    for (const IpPrefix& prefix : unpack_prefixes(group)) {
      const bool is_resent = has_family(record.resent_families(), prefix.address.get_family());
      routes[prefix] = is_resent ? 0 : group.path_hash();
    }
  }
  return routes;
}

void write_advertised_routes(const AdvertisedRoutes& routes, proto::BgpRecord& record) {
  record.clear_advertised();
  record.clear_resent_families();
  std::map<std::uint64_t, proto::BgpRouteGroup*> groups;
  for (const auto& [prefix, path_hash] : routes) {
    proto::BgpRouteGroup*& group = groups[path_hash];
    if (group == nullptr) group = record.add_advertised();
    group->set_path_hash(path_hash);
    append_packed_prefix(*group, prefix);
  }
  record.set_advertised_prefix_count(static_cast<std::uint32_t>(routes.size()));
}

// Groups the changes by family and path. A path without an AS stands for a withdrawal.
using RouteChanges = std::map<std::pair<AddressFamily, Path>, std::vector<IpPrefix>>;

RouteChanges list_route_changes(const Policy& policy, FamilySet families,
                                AdvertisedRoutes remaining_routes) {
  RouteChanges changes;
  std::vector<ExportedRoute> exports = policy.list_exported_routes();
  exports.resize(std::min(exports.size(), max_advertised_count));
  for (ExportedRoute& route : exports) {
    const AddressFamily family = route.prefix.address.get_family();
    if (!has_family(families, family)) continue;
    Path path{std::move(route.as_path), policy.exported_med};
    path.as_path.insert(path.as_path.begin(), policy.local_as);
    const auto advertised = remaining_routes.extract(route.prefix);
    if (!advertised || advertised.mapped() != hash_path(path)) {
      changes[{family, std::move(path)}].push_back(route.prefix);
    }
  }
  for (const auto& [prefix, path_hash] : remaining_routes) {
    changes[{prefix.address.get_family(), Path{}}].push_back(prefix);
  }
  return changes;
}

}  // namespace

LearnedRoutes read_learned_routes(const proto::BgpRecord& record) {
  LearnedRoutes routes;
  for (const proto::BgpRouteGroup& group : record.learned()) {
    const LearnedRoute route{{{group.as_path().begin(), group.as_path().end()}, group.med()},
                             group.is_stale()};
    for (const IpPrefix& prefix : unpack_prefixes(group)) routes[prefix] = route;
  }
  return routes;
}

void write_learned_routes(const LearnedRoutes& routes, proto::BgpRecord& record) {
  record.clear_learned();
  std::map<LearnedRoute, proto::BgpRouteGroup*> groups;
  for (const auto& [prefix, route] : routes) {
    proto::BgpRouteGroup*& group = groups[route];
    if (group == nullptr) {
      group = record.add_learned();
      group->mutable_as_path()->Add(route.path.as_path.begin(), route.path.as_path.end());
      group->set_med(route.path.med);
      group->set_is_stale(route.is_stale);
    }
    append_packed_prefix(*group, prefix);
  }
  std::uint64_t digest = 0;
  for (const proto::BgpRouteGroup& group : record.learned()) {
    digest = hash_bytes(as_byte_span(group.SerializeAsString()), digest);
  }
  record.set_routes_digest(digest);
  record.set_learned_prefix_count(static_cast<std::uint32_t>(routes.size()));
}

bool advertise_differences(const Policy& policy, std::size_t max_byte_count,
                           proto::BgpRecord& record, Bytes& output) {
  constexpr std::size_t max_batch_size = 1000;
  AdvertisedRoutes routes = read_advertised_routes(record);
  const proto::BgpParameters& parameters = record.parameters();
  bool is_complete = true;
  for (const auto& [key, prefixes] : list_route_changes(policy, parameters.families(), routes)) {
    const auto& [family, path] = key;
    const auto next_hop =
        std::ranges::find(policy.inside_addresses, family,
                          [](const InsideAddress& inside) { return inside.address.get_family(); });
    std::span<const IpPrefix> remaining = prefixes;
    while (!remaining.empty() && output.size() < max_byte_count) {
      const auto batch = remaining.first(std::min(remaining.size(), max_batch_size));
      remaining = remaining.subspan(batch.size());
      if (path.as_path.empty()) {
        append_withdrawals(output, batch);
        for (const IpPrefix& prefix : batch) routes.erase(prefix);
      } else {
        append_announcements(output, batch, path, next_hop->address, parameters.has_four_byte_as());
        for (const IpPrefix& prefix : batch) routes[prefix] = hash_path(path);
      }
    }
    is_complete &= remaining.empty();
  }
  write_advertised_routes(routes, record);
  return is_complete;
}

std::uint64_t hash_bytes(ByteSpan bytes, std::uint64_t seed) {
  std::uint64_t hash = mix_bits(seed + bytes.size());
  for (const std::uint8_t byte : bytes) hash = mix_bits(hash + byte);
  return hash;
}

}  // namespace ipsecgw::bgp
