#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bit>
#include <map>
#include <vector>

#include "data_plane/steering/network_configuration.h"
#include "data_plane/steering/steering_mirror.h"
#include "shared/packet/prefetch.h"
#include "shared/packet/route_preference.h"

namespace ipsecgw {

// What a front end knows about one VNI, and the steering entries that follow from it. Routes and
// configuration may arrive in either order. See journal/route-lookup.md.
class TenantNetwork {
 public:
  // mirror may be null.
  TenantNetwork(Vni vni, SteeringMirror* mirror) : vni_(vni), mirror_(mirror) {}

  // An empty configuration removes the previous one and keeps the routes.
  void set_configuration(NetworkConfiguration configuration);

  // While a prefix passes from a deleted tunnel to a new one, both hold it and the later is used.
  void add_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                 RoutePreference preference = {});
  // The route must have been added. A tunnel may have a learned and a configured one to a prefix.
  void remove_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                    bool is_learned = false);
  // Updates the entries, in which a route that was removed and added again is never absent.
  void commit_routes();

  [[nodiscard]] bool is_configured() const { return !configuration_.is_empty(); }
  [[nodiscard]] bool has_routes() const { return !prefixes_.empty(); }
  // Returns the length of the longest prefix that contains address, or -1 if there is none or it is
  // an address pool.
  [[nodiscard]] int get_match_length(const IpAddress& address) const;
  // Whether the longest prefix that contains address is that of a route to a VTEP.
  [[nodiscard]] bool is_behind_vtep(const IpAddress& address) const {
    const int route_length = configuration_.get_route_length(address);
    return route_length >= 0 && route_length > get_match_length(address);
  }
  [[nodiscard]] const NetworkConfiguration& get_configuration() const { return configuration_; }

  [[nodiscard]] const NetworkEntry& get_entry() const { return entry_; }
  // Returns null if there is none. The result is valid until the next change.
  [[nodiscard]] const NetworkValue* find_value(const NetworkKey& key) const;
  void prefetch_entry() const { prefetch_range(&entry_, &configuration_); }

 private:
  using KeyWords = std::array<std::uint64_t, sizeof(NetworkKey) / sizeof(std::uint64_t)>;
  struct Candidate {
    TunnelIndex tunnel_index = 0;
    RoutePreference preference;
  };
  struct Prefix {
    absl::InlinedVector<Candidate, 1> candidates;  // In order of addition.
    std::uint32_t route = 0;
  };

  // Returns whether the route has changed.
  bool select_route(const IpPrefix& remote_prefix, Prefix& prefix);
  void update_inline_routes();
  void update_bucket(const IpPrefix& remote_prefix);
  void set_value(const NetworkKey& key, const NetworkValue* value);
  void mirror_entry() const;
  // For each VTEP of included that excluded lacks.
  void mirror_vteps(const NetworkConfiguration& included, const NetworkConfiguration& excluded,
                    const NetworkValue* value) const;

  NetworkEntry entry_{};
  NetworkConfiguration configuration_;
  Vni vni_;
  SteeringMirror* mirror_;
  absl::flat_hash_map<KeyWords, NetworkValue> values_;              // Buckets and groups.
  std::map<std::pair<bool, unsigned>, std::size_t> bucket_counts_;  // By is_ipv4 and level.
  std::map<IpPrefix, Prefix> prefixes_;
  std::vector<IpPrefix> changed_prefixes_;
};

}  // namespace ipsecgw
