#include "peer/tunnel_set.h"

namespace ipsecgw::peer {

void TunnelSet::add_tunnel(const TunnelConfig& config, const TunnelPorts& ports) {
  Entry& entry = entries_.emplace_back(config, ports, environment_);
  entries_by_id_.emplace(config.id, &entry);
  for (const SharedPort& port : ports.peer) {
    entries_by_peer_endpoint_.emplace(Endpoint{config.peer_address, port.number}, &entry);
  }
}

void TunnelSet::apply_command(TimePoint time, TunnelId id, const TunnelCommand& command) {
  Entry& entry = *entries_by_id_.at(id);
  command(entry.tunnel, time);
  arm_timer(entry);
}

void TunnelSet::handle_peer_datagram(TimePoint time, TimePoint arrival_time,
                                     const ReceivedDatagram& datagram) {
  const GatewayEndpoints& gateway = environment_.gateway;
  // Another program may still be sending to a previous user of the port.
  if (datagram.source != gateway.nat_t && datagram.source != gateway.ike) return;
  const auto found = entries_by_peer_endpoint_.find(datagram.destination);
  if (found == entries_by_peer_endpoint_.end()) {
    // IKE may be meant for a peer of an earlier run. ESP carries a packet of this run.
    const std::optional<esp::Header> header = esp::parse_header(datagram.payload);
    if (datagram.source == gateway.nat_t && header && header->spi != 0) {
      environment_.findings.misdeliveries.add_incident(
          {arrival_time, get_tunnel_of_spi(header->spi), Direction::outbound});
    }
    return;
  }
  found->second->tunnel.handle_peer_datagram(time, arrival_time, datagram);
  arm_timer(*found->second);
}

void TunnelSet::handle_vtep_datagram(TimePoint arrival_time, const ReceivedDatagram& datagram) {
  const auto headers = parse_vxlan_headers(datagram.payload);
  if (!headers && datagram.source != environment_.gateway.vxlan) return;
  const ByteSpan packet = headers ? datagram.payload.subspan(vxlan_headers_size) : ByteSpan();
  const std::optional<checker::PacketLabel> label = checker::read_packet_label(packet);
  const auto found = label ? entries_by_id_.find(label->tunnel) : entries_by_id_.end();
  if (found == entries_by_id_.end()) {
    // All tunnels of a VTEP are in one set, so this is not the packet's VTEP.
    environment_.findings.misdeliveries.add_incident({arrival_time, label ? label->tunnel : 0});
    return;
  }
  found->second->tunnel.handle_tenant_packet(arrival_time, datagram.destination.address, *headers,
                                             packet);
}

void TunnelSet::handle_next_timeout(TimePoint time) {
  if (get_next_deadline() > time) return;
  const auto [deadline, entry] = timers_.top();
  timers_.pop();
  if (entry->deadline != deadline) return;
  entry->deadline = TimePoint::max();
  entry->tunnel.handle_timeout(time);
  arm_timer(*entry);
}

void TunnelSet::arm_timer(Entry& entry) {
  const TimePoint deadline = entry.tunnel.get_next_deadline();
  if (deadline >= entry.deadline) return;
  entry.deadline = deadline;
  timers_.push({deadline, &entry});
}

}  // namespace ipsecgw::peer
