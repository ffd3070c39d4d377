#include "data_plane/steering/vtep_prober.h"

#include "shared/common/proto_conversion.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/icmp_echo.h"
#include "shared/packet/neighbor_discovery.h"

namespace ipsecgw {
namespace {

constexpr Duration min_reply_lifetime = 1s;
constexpr std::size_t max_reply_count = 512;  // Of one network.
constexpr MacAddress broadcast_mac{{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
constexpr MacAddress all_nodes_mac{{0x33, 0x33, 0, 0, 0, 1}};

const IpPrefix& get_ping_sources() {
  static const IpPrefix prefix = IpPrefix::parse("fe80::6770:726f:0:0/96").value();
  return prefix;
}

// host_number fits the host bits of prefix.
IpAddress get_host_address(const IpPrefix& prefix, std::uint32_t host_number) {
  Bytes bytes(prefix.address.get_bytes().begin(), prefix.address.get_bytes().end());
  std::uint8_t* last_word = &bytes[bytes.size() - sizeof(host_number)];
  write_big_endian(last_word, read_big_endian<std::uint32_t>(last_word) | host_number);
  return IpAddress::from_bytes(bytes).value();
}

std::vector<IpAddress> list_arp_targets(const IpPrefix& prefix) {
  if (!prefix.address.is_ipv4()) return {};
  if (prefix.length > 30) return {prefix.address};
  return {get_host_address(prefix, 1), get_host_address(prefix, 2)};
}

}  // namespace

void VtepProber::send_probes(const SteeringTable& table, const proto::PathCheckRequest& request,
                             DatagramOutput& vxlan_output) {
  const TenantNetwork* network = table.find_network(request.vni());
  if (network == nullptr) return;
  const MacAddress& gateway_mac = network->get_configuration().get_gateway_mac();
  // A node solicits one address only once a second, so each check has its own.
  const Bytes ping = build_echo_request(
      get_host_address(get_ping_sources(), static_cast<std::uint32_t>(request.request_id())),
      IpAddress::parse("ff02::1").value());
  for (const proto::VxlanRoute& route : request.probe_routes()) {
    const auto send_frame = [&](const MacAddress& destination, EtherType type, ByteSpan packet) {
      Bytes datagram(vxlan_headers_size + packet.size());
      write_vxlan_headers(datagram, {request.vni(), destination, gateway_mac, type});
      copy_bytes(packet, MutableByteSpan(datagram).subspan(vxlan_headers_size));
      vxlan_output.send_datagram(to_endpoint(route.vtep()), datagram);
    };
    send_frame(all_nodes_mac, EtherType::ipv6, ping);
    for (const IpAddress& target : list_arp_targets(to_ip_prefix(route.prefix()))) {
      send_frame(broadcast_mac, EtherType::arp, build_arp_probe(gateway_mac, target));
    }
  }
}

bool VtepProber::record_reply(const ReceivedDatagram& datagram) {
  const VxlanHeaders headers = parse_vxlan_headers(datagram.payload).value();
  const ByteSpan packet = datagram.payload.subspan(vxlan_headers_size);
  const std::optional<NeighborRequest> request = parse_neighbor_request(headers, packet);
  const bool is_reply =
      request ? get_ping_sources().contains(request->target) : is_arp_reply(headers, packet);
  if (is_reply && replies_[headers.vni].size() < max_reply_count) {
    replies_[headers.vni].push_back({datagram.source.address, headers.source_mac, current_time_});
  }
  return is_reply;
}

void VtepProber::add_replies(Vni vni, proto::PathCheckResponse& response) const {
  const auto entry = replies_.find(vni);
  if (entry == replies_.end()) return;
  for (const Reply& reply : entry->second) {
    proto::VtepProbeReply& message = *response.add_probe_replies();
    message.set_vtep_address(to_proto(reply.vtep));
    message.set_source_mac(to_proto(reply.source_mac));
  }
}

void VtepProber::expire_replies(TimePoint current_time) {
  current_time_ = current_time;
  if (current_time < expiry_time_) return;
  expiry_time_ = current_time + min_reply_lifetime;
  for (auto& [vni, replies] : replies_) {
    std::erase_if(replies, [&](const Reply& reply) {
      return current_time - reply.time > min_reply_lifetime;
    });
  }
  std::erase_if(replies_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ipsecgw
