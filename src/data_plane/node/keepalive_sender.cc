#include "data_plane/node/keepalive_sender.h"

#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t nat_keepalive = 0xff;

}  // namespace

void KeepaliveSender::scan_tunnel(HostedTunnel& tunnel) {
  if (!tunnel.is_forwarding()) return;
  KeepaliveState& state = tunnel.keepalive;
  state.idle_scan_count =
      tunnel.peer.has_sent() || tunnel.sas.is_empty() ? 0 : state.idle_scan_count + 1;
  // The index spreads the keepalives of tunnels that arrived together.
  const bool is_due = ++state.scan_count == KeepaliveState::initial_scan_count ||
                      (state.scan_count + tunnel.index) % KeepaliveState::interval_scan_count == 0;
  if (!is_due || tunnel.sas.is_empty() || !tunnel.egress.select_frontend()) return;
  if (state.separate_ike_peer.port != 0) {
    send_nat_keepalive({tunnel.egress.get_egress(), state.separate_ike_peer,
                        state.is_ike_on_nat_t_port ? GatewayPort::nat_t : GatewayPort::ike});
  }
  if (state.idle_scan_count >= KeepaliveState::min_idle_scan_count) send_esp_keepalive(tunnel);
}

void KeepaliveSender::send_esp_keepalive(const HostedTunnel& tunnel) {
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    InstalledSa& sa = *child.sa;
    if (!sa.is_outbound_enabled()) continue;
    const OutputHeader header{tunnel.egress.get_egress(),
                              sa.select_destination(sizeof(nat_keepalive))};
    if (header.destination.port != raw_esp_port) return send_nat_keepalive(header);
    if (sa.prepare_outbound(ledger_) != OutboundState::ready) continue;
    const auto packet = output_.reserve_datagram(header, sa.get_esp_size(0));
    if (!packet) return;
    esp::JobBatch cbc_jobs;
    sa.encrypt_packet({}, *packet, cbc_jobs);
    return CbcHmacKey::run_jobs(cbc_jobs);
  }
}

void KeepaliveSender::send_nat_keepalive(const OutputHeader& header) {
  const auto payload = output_.reserve_datagram(header, sizeof(nat_keepalive));
  if (payload) payload->front() = nat_keepalive;
}

}  // namespace ipsecgw
