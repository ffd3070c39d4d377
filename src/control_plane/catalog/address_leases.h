// The addresses that the sessions of remote users hold.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "control_plane/store/cluster_state.h"
#include "shared/common/address.h"

namespace ipsecgw {

// A lease is stored as a remote prefix of its session's tunnel. It lasts until that record is
// removed, which follows the wiping of the keys on every node, so two sessions never use one
// address at the same time. Only a successor of the same user can hold it before, without keys.
class AddressLeases {
 public:
  struct Holder {
    std::uint64_t tunnel_uid = 0;
    std::string user;
    std::string session;
    bool has_ended = false;
  };

  explicit AddressLeases(const ClusterState& state);
  AddressLeases(const AddressLeases&) = delete;
  AddressLeases& operator=(const AddressLeases&) = delete;

  void set_holder(const proto::TunnelRecord& tunnel, bool has_ended);

  // Returns null if address is free, and an ended session only if no other holds it.
  [[nodiscard]] const Holder* find_holder(Vni vni, const IpAddress& address) const;

  // Returns a free address of the endpoint's pools with the family of requested_address: that
  // address if possible, and otherwise one that seed selects. An address also counts as free if its
  // holder satisfies is_replaced.
  [[nodiscard]] std::optional<IpAddress> find_free_address(
      const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
      std::uint64_t seed, absl::FunctionRef<bool(const Holder&)> is_replaced) const;

 private:
  void release_addresses(const proto::TunnelRecord& tunnel);

  std::map<std::pair<Vni, IpAddress>, std::vector<Holder>> holders_;  // Ended ones first.
  Subscription subscription_;
};

}  // namespace ipsecgw
