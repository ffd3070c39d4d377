#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/packet/route_table.h"

namespace ipsecgw {

// The address from which the controllers talk to some hosts of a network.
struct NetworkService {
  struct Peer {
    IpAddress address;
    int route_length = -1;  // Of the longest route to a VTEP that contains it, if there is one.
    NextHop next_hop;
  };

  // Returns null if there is none.
  [[nodiscard]] const Peer* find_peer(const IpAddress& peer_address) const {
    const auto peer = std::ranges::find(peers, peer_address, &Peer::address);
    return peer == peers.end() ? nullptr : &*peer;
  }

  std::string tenant;
  IpAddress address;
  std::vector<Peer> peers;
};

// The provider's side of a tenant network. It consists of sorted arrays, so that a packet thread
// can search, replace and free it quickly however many routes the network has.
class NetworkConfiguration {
 public:
  NetworkConfiguration() = default;
  explicit NetworkConfiguration(const proto::NetworkRecord& record);

  [[nodiscard]] bool is_empty() const { return vteps_.empty(); }
  [[nodiscard]] NetworkUid get_uid() const { return uid_; }
  [[nodiscard]] const MacAddress& get_gateway_mac() const { return gateway_mac_; }
  // Returns null unless address is that of one of the network's VTEPs.
  [[nodiscard]] const Endpoint* find_vtep(const IpAddress& address) const;
  // In ascending order.
  [[nodiscard]] std::span<const Endpoint> get_vteps() const { return vteps_; }
  // Returns null if the network has no service address.
  [[nodiscard]] const NetworkService* get_service() const { return service_.get(); }
  [[nodiscard]] const std::vector<IpPrefix>& get_address_pools() const { return address_pools_; }
  // Returns the length of the longest route that contains address, or -1.
  [[nodiscard]] int get_route_length(const IpAddress& address) const;

  // Whether the gateway answers the ARP request or neighbor solicitation of requester for target.
  // It answers only the network's routers, and only for addresses that no tenant host should have:
  // those behind a tunnel, 169.254.0.1, fe80::1, and address 1 of each of the network's prefixes.
  // remote_prefix_length is that of the longest remote prefix that contains target, or -1.
  [[nodiscard]] bool is_next_hop(const MacAddress& requester, const IpAddress& target,
                                 int remote_prefix_length) const;

 private:
  struct Route {
    IpPrefix prefix;
    int parent_index = -1;  // Of the longest other route that contains it.
  };

  // Returns the index of the longest route that contains address among the one at index and its
  // ancestors, or -1.
  [[nodiscard]] int find_ancestor(int index, const IpAddress& address) const;

  absl::InlinedVector<Endpoint, 1> vteps_;
  NetworkUid uid_ = 0;
  MacAddress gateway_mac_;
  std::vector<MacAddress> router_macs_;
  std::vector<IpAddress> first_hosts_;
  std::vector<Route> routes_;
  std::vector<IpPrefix> address_pools_;
  std::shared_ptr<const NetworkService> service_;
};

}  // namespace ipsecgw
