// Decides to which addresses a tenant may make the gateway send IKE.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/store/cluster_state.h"
#include "control_plane/store/peer_address_rules.h"

namespace ipsecgw {

class PeerAddressFilter {
 public:
  // state must outlive this object.
  PeerAddressFilter(const ClusterState& state, PeerAddressRules rules)
      : state_(state), rules_(std::move(rules)) {}
  PeerAddressFilter(const PeerAddressFilter&) = delete;
  PeerAddressFilter& operator=(const PeerAddressFilter&) = delete;

  // Fails for an address that is not global unicast unless the rules allow it, that the rules deny,
  // or that a node, front end or VTEP has. The error does not say which. A listener of the state
  // must not call it.
  [[nodiscard]] Expected<void> check_address(const IpAddress& address);
  // Checks the peer_address of tunnel, if it has one.
  [[nodiscard]] Expected<void> check_tunnel(const proto::TunnelRecord& tunnel);

 private:
  template <typename Key, typename Record>
  void watch_table(const Table<Key, Record>& table);

  const ClusterState& state_;
  PeerAddressRules rules_;
  // Both are empty until the first check.
  absl::flat_hash_map<IpAddress, std::size_t> use_counts_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
