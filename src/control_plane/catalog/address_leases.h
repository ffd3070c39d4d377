// The addresses that the sessions of remote users hold.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control_plane/store/cluster_state.h"
#include "shared/common/address.h"

namespace ipsecgw {

// A lease is stored as a remote prefix of its session's tunnel. After the session's end it lasts
// until the shard deletes the tunnel's assignment, which follows the wiping of the keys on every
// node. Two sessions therefore never use one address at the same time.
//
// No method takes time in proportion to the number of leases.
class AddressLeases {
 public:
  struct Holder {
    std::uint64_t tunnel_uid = 0;
    std::string user;
    QualifiedName session;
    bool has_ended = false;
  };

  explicit AddressLeases(const ClusterState& state);
  AddressLeases(const AddressLeases&) = delete;
  AddressLeases& operator=(const AddressLeases&) = delete;

  void set_holder(const proto::TunnelRecord& tunnel, bool has_ended);
  void release_addresses(const proto::TunnelRecord& tunnel);

  // Returns null if address is free.
  [[nodiscard]] const Holder* find_holder(Vni vni, const IpAddress& address) const;

  // The following methods read the endpoint's pools that have the family of requested_address.

  // Returns requested_address if it is free, and otherwise a free address that seed selects.
  [[nodiscard]] std::optional<IpAddress> find_free_address(
      const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
      std::uint64_t seed) const;
  // Whether an address is about to become free.
  [[nodiscard]] bool has_ended_holder(const proto::RemoteEndpointRecord& endpoint,
                                      const IpAddress& requested_address) const;
  // Returns the open sessions among at most max_count consecutive leases of that family, from an
  // address that seed selects.
  [[nodiscard]] std::vector<const Holder*> sample_holders(
      const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
      std::uint64_t seed, std::size_t max_count) const;

 private:
  using Key = std::pair<Vni, IpAddress>;

  [[nodiscard]] bool is_released(const proto::TunnelRecord& tunnel) const;
  void release_if_wiped(TunnelIndex index);

  const ClusterState& state_;
  std::map<Key, Holder> holders_;
  std::set<Key> ended_leases_;
  // The last 24 bits of the keys of holders_, by their other bits.
  std::map<Key, boost::icl::interval_set<std::uint32_t>> leased_offsets_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
