#include "data_plane/edge_probes/next_hop_prober.h"

#include <fmt/format.h>
#include <net/if.h>

#include "shared/common/proto_conversion.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// Renewing the watch of an unresolved neighbor makes the kernel try again.
constexpr Duration watch_renewal_interval = 1s;

Bytes build_frame(const EthernetLink& link, AddressFamily family, ByteSpan packet) {
  Bytes frame(sizeof(OffloadHeader));
  for (const MacAddress& address : {link.destination_mac, link.source_mac}) {
    frame.insert(frame.end(), address.bytes.begin(), address.bytes.end());
  }
  frame.resize(frame.size() + sizeof(std::uint16_t));
  write_big_endian(&frame[frame.size() - sizeof(std::uint16_t)],
                   static_cast<std::uint16_t>(get_ether_type(family)));
  frame.insert(frame.end(), packet.begin(), packet.end());
  return frame;
}

}  // namespace

Expected<NextHopProber> NextHopProber::open(OutsideInterfaces interfaces) {
  ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open(/*reports_changes=*/false));
  ASSIGN_OR_RETURN(auto resolver, NeighborResolver::open([] {}));
  return NextHopProber(std::move(interfaces), std::move(netlink), std::move(resolver));
}

std::vector<proto::EdgePath> NextHopProber::list_paths(
    const google::protobuf::RepeatedPtrField<proto::EdgePath>& targets, TimePoint current_time) {
  for (const auto& [key, link] : resolver_->take_updates().links) next_hops_[key].link = link;
  std::vector<proto::EdgePath> paths;
  for (const proto::EdgePath& target : targets) {
    for (const std::string& via : select_next_hops(target, current_time)) {
      paths.emplace_back(target).set_via(via);
    }
  }
  return paths;
}

std::vector<std::string> NextHopProber::select_next_hops(const proto::EdgePath& target,
                                                         TimePoint current_time) {
  const IpAddress source = to_endpoint(target.source()).address;
  const IpAddress responder = to_endpoint(target.responder()).address;
  if (source.get_family() != responder.get_family()) return {""};
  std::vector<std::string> resolved_names;
  std::vector<std::string> unresolved_names;
  for (const NeighborKey& key : netlink_.list_next_hops(source, responder)) {
    std::array<char, IF_NAMESIZE> interface {};
    if_indextoname(key.first, interface.data());
    if (std::ranges::count(interfaces_.at(target.side_index()), interface.data()) == 0) continue;
    NextHop& next_hop = next_hops_[key];
    if (current_time >= next_hop.watch_time + watch_renewal_interval) {
      next_hop.watch_time = current_time;
      resolver_->watch_neighbor(key);
    }
    const std::string name = fmt::format("{} on {}", key.second.to_string(), interface.data());
    keys_by_name_[name] = key;
    (next_hop.link ? resolved_names : unresolved_names).push_back(name);
  }
  if (!resolved_names.empty()) return resolved_names;
  return unresolved_names.empty() ? std::vector<std::string>{""} : unresolved_names;
}

void NextHopProber::send_probe(const EdgeProbe& probe) {
  const auto key = keys_by_name_.find(probe.path.via());
  if (key == keys_by_name_.end()) return;
  const std::optional<EthernetLink>& link = next_hops_.at(key->second).link;
  if (!link) return;
  const int interface_index = key->second.first;
  if (!sockets_.contains(interface_index)) {
    Expected<PacketSocket> socket = PacketSocket::open(interface_index);
    if (!socket) return;
    sockets_.emplace(interface_index, std::move(*socket));
  }
  const Endpoint source = to_endpoint(probe.path.source());
  const Bytes bytes =
      build_frame(*link, source.address.get_family(),
                  build_probe_packet(source, to_endpoint(probe.path.responder()), probe.id));
  const OutgoingFrame frame{bytes};
  std::ignore = sockets_.at(interface_index).send_frames({&frame, 1}, *drops_);
}

}  // namespace ipsecgw
