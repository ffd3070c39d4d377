#include "data_plane/steering/vtep_prober.h"

#include "data_plane/edge_probes/probe_sizes.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/icmp_echo.h"
#include "shared/packet/mtu_limits.h"
#include "shared/packet/neighbor_discovery.h"

namespace ipsecgw {
namespace {

constexpr Duration min_reply_lifetime = 1s;
constexpr std::size_t max_reply_count = 4096;  // Of one network.
constexpr MacAddress broadcast_mac{{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
constexpr MacAddress all_nodes_mac{{0x33, 0x33, 0, 0, 0, 1}};
// The sender of a padded ARP probe has these bytes, and then the size.
constexpr std::uint32_t padded_mac_prefix = 0x0267'7072;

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

MacAddress make_padded_probe_mac(std::uint16_t size) {
  MacAddress mac;
  write_big_endian(mac.bytes.data(), padded_mac_prefix);
  write_big_endian(&mac.bytes[sizeof(padded_mac_prefix)], size);
  return mac;
}

// Returns the size of the probe that packet answers, as in Reply, or nullopt if it answers none.
std::optional<std::uint16_t> parse_probe_reply(const VxlanHeaders& headers, ByteSpan packet) {
  if (const std::optional<NeighborRequest> request = parse_neighbor_request(headers, packet)) {
    if (!get_ping_sources().contains(request->target)) return std::nullopt;
    return read_big_endian<std::uint16_t>(request->target.get_bytes().last<2>().data());
  }
  if (!is_arp_reply(headers, packet)) return std::nullopt;
  const auto& mac = headers.destination_mac.bytes;
  if (read_big_endian<std::uint32_t>(mac.data()) != padded_mac_prefix) return 0;
  return read_big_endian<std::uint16_t>(&mac[sizeof(padded_mac_prefix)]);
}

}  // namespace

void VtepProber::send_probes(const SteeringTable& table, const proto::PathCheckRequest& request,
                             DatagramOutput& vxlan_output) const {
  const TenantNetwork* network = table.find_network(request.vni());
  if (network == nullptr) return;
  const MacAddress& gateway_mac = network->get_configuration().get_gateway_mac();
  const auto send_probe = [&](const proto::VxlanRoute& route, std::uint16_t size) {
    const Endpoint vtep = to_endpoint(route.vtep());
    const auto send_frame = [&](const MacAddress& destination, EtherType type, ByteSpan packet) {
      Bytes datagram(size == 0 ? vxlan_headers_size + packet.size()
                               : get_udp_payload_capacity(vtep.address.get_family(), size));
      write_vxlan_headers(datagram, {request.vni(), destination, gateway_mac, type});
      copy_bytes(packet, MutableByteSpan(datagram).subspan(vxlan_headers_size, packet.size()));
      vxlan_output.send_datagram(vtep, datagram);
    };
    // A node solicits one address only once a second, so each check has its own.
    const IpAddress ping_source = get_host_address(
        get_ping_sources(), static_cast<std::uint32_t>(request.request_id()) << 16U | size);
    send_frame(all_nodes_mac, EtherType::ipv6,
               build_echo_request(ping_source, IpAddress::parse("ff02::1").value()));
    const MacAddress sender_mac = size == 0 ? gateway_mac : make_padded_probe_mac(size);
    for (const IpAddress& target : list_arp_targets(to_ip_prefix(route.prefix()))) {
      send_frame(broadcast_mac, EtherType::arp, build_arp_probe(sender_mac, target));
    }
  };
  for (const proto::VxlanRoute& route : request.probe_routes()) send_probe(route, /*size=*/0);
  for (const proto::VxlanRoute& route : request.probe_routes()) {
    const std::size_t max_size = get_max_vxlan_size(
        underlay_mtu_, request.tunnel_mtu(), to_ip_address(route.vtep().address()).get_family());
    for (const std::uint16_t size : list_probe_sizes(static_cast<std::uint16_t>(max_size))) {
      send_probe(route, size);
    }
  }
}

bool VtepProber::record_reply(const ReceivedDatagram& datagram) {
  const VxlanHeaders headers = parse_vxlan_headers(datagram.payload).value();
  const auto probe_size = parse_probe_reply(headers, datagram.payload.subspan(vxlan_headers_size));
  if (probe_size && replies_[headers.vni].size() < max_reply_count) {
    replies_[headers.vni].push_back(
        {datagram.source.address, headers.source_mac, *probe_size, current_time_});
  }
  return probe_size.has_value();
}

void VtepProber::add_replies(Vni vni, proto::PathCheckResponse& response) const {
  response.set_underlay_mtu(static_cast<std::uint32_t>(underlay_mtu_));
  const auto entry = replies_.find(vni);
  if (entry == replies_.end()) return;
  for (const Reply& reply : entry->second) {
    proto::VtepProbeReply& message = *response.add_probe_replies();
    message.set_vtep_address(to_proto(reply.vtep));
    message.set_source_mac(to_proto(reply.source_mac));
    message.set_probe_size(reply.probe_size);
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
