#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Returns the addresses that the configuration locates behind tunnel: its remote prefixes, and the
// ranges within which it may learn routes.
[[nodiscard]] std::vector<IpPrefix> list_office_prefixes(const proto::TunnelRecord& tunnel);

// The remote prefixes of each network's site-to-site tunnels.
class TransitPrefixes {
 public:
  // Each ignores a session, and a tunnel that is marked deleted.
  void add_tunnel(const proto::TunnelRecord& tunnel);
  void remove_tunnel(const proto::TunnelRecord& tunnel);

  // Has a prefix once for each of its tunnels.
  [[nodiscard]] const absl::btree_multiset<IpPrefix>& get_office_prefixes(Vni vni) const;
  // The same, but empty if network allows no transit.
  [[nodiscard]] const absl::btree_multiset<IpPrefix>& get_prefixes(
      const proto::NetworkRecord& network) const;

 private:
  std::map<Vni, absl::btree_multiset<IpPrefix>> prefixes_;
};

}  // namespace ipsecgw
