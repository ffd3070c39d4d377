// Which prefixes a device may announce.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "proto/configuration.pb.h"
#include "proto/remote_access.pb.h"
#include "shared/common/address.h"

namespace ipsecgw {

// One serves all tunnels of a network. A prefix that only contains a reserved one is accepted,
// because the longest prefix wins.
class BgpImportFilter {
 public:
  // endpoint is the network's, or null.
  BgpImportFilter(const proto::NetworkRecord& network, const proto::RemoteEndpointRecord* endpoint);

  // Returns why the device of tunnel may not announce prefix, or an empty text.
  [[nodiscard]] std::string_view find_rejection(const proto::TunnelRecord& tunnel,
                                                const IpPrefix& prefix) const;
  // Returns a hash of all that decides the tunnel's rejections, and of its peer AS and quota.
  [[nodiscard]] std::uint64_t get_version(const proto::TunnelRecord& tunnel) const;

 private:
  absl::flat_hash_set<IpPrefix> route_prefixes_;
  std::vector<IpPrefix> pools_;
  std::uint64_t digest_ = 0;
};

}  // namespace ipsecgw
