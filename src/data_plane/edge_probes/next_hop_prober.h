// Sends a direct node's probes as its workers send their packets: past the machine's IP stack, to
// the next hops of the kernel's routes.
#pragma once

#include <map>
#include <memory>

#include "data_plane/edge_probes/edge_prober.h"
#include "data_plane/edge_probes/outside_interfaces.h"
#include "data_plane/packet_io/direct/neighbor_resolver.h"
#include "data_plane/packet_io/direct/packet_socket.h"

namespace ipsecgw {

// No method blocks. Not thread-safe.
class NextHopProber {
 public:
  [[nodiscard]] static Expected<NextHopProber> open(OutsideInterfaces interfaces);

  // Returns a copy of each of targets for each next hop toward its responder. Only a next hop on an
  // interface of the target's side counts, and an unresolved one only if none is resolved. A target
  // without any next hop has one copy, whose probes are not sent.
  [[nodiscard]] std::vector<proto::EdgePath> list_paths(
      const google::protobuf::RepeatedPtrField<proto::EdgePath>& targets, TimePoint current_time);
  // probe.path is from the latest list_paths().
  void send_probe(const EdgeProbe& probe);

 private:
  struct NextHop {
    std::optional<EthernetLink> link;
    TimePoint watch_time = TimePoint::min();
  };

  NextHopProber(OutsideInterfaces interfaces, RouteNetlink netlink,
                std::unique_ptr<NeighborResolver> resolver)
      : interfaces_(std::move(interfaces)),
        netlink_(std::move(netlink)),
        resolver_(std::move(resolver)) {}

  // Returns the values of EdgePath.via.
  [[nodiscard]] std::vector<std::string> select_next_hops(const proto::EdgePath& target,
                                                          TimePoint current_time);

  OutsideInterfaces interfaces_;
  RouteNetlink netlink_;
  std::unique_ptr<NeighborResolver> resolver_;
  std::map<NeighborKey, NextHop> next_hops_;
  std::map<std::string, NeighborKey> keys_by_name_;
  std::map<int, PacketSocket> sockets_;  // By interface index.
  std::unique_ptr<DropCounters> drops_ = std::make_unique<DropCounters>();
};

}  // namespace ipsecgw
