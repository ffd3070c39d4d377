#include "data_plane/node/keepalive_sender.h"

#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {
namespace {

constexpr std::array<std::uint8_t, 1> nat_keepalive_payload{0xff};

}  // namespace

void KeepaliveSender::scan_tunnel(HostedTunnel& tunnel) {
  if (!tunnel.is_forwarding()) return;
  KeepaliveState& state = tunnel.keepalive;
  state.idle_scan_count =
      tunnel.has_sent || tunnel.children.empty() ? 0 : state.idle_scan_count + 1;
  // The index spreads the keepalives of tunnels that arrived together.
  const bool is_due = ++state.scan_count == KeepaliveState::initial_scan_count ||
                      (state.scan_count + tunnel.index) % KeepaliveState::interval_scan_count == 0;
  if (!is_due || tunnel.children.empty()) return;
  const std::optional<LinkMemberId> egress = tunnel.egress.select_frontend();
  if (!egress) return;
  if (state.separate_ike_peer.port != 0) {
    link_.write_record(*egress,
                       {.type = LinkRecordType::peer_datagram,
                        .endpoint = state.separate_ike_peer,
                        .uses_ike_port = !state.is_ike_on_nat_t_port},
                       nat_keepalive_payload);
  }
  if (state.idle_scan_count >= KeepaliveState::min_idle_scan_count) {
    send_esp_keepalive(tunnel, *egress);
  }
}

void KeepaliveSender::send_esp_keepalive(const HostedTunnel& tunnel, LinkMemberId egress) {
  for (const HostedTunnel::Child& child : tunnel.children) {
    InstalledSa& sa = *child.sa;
    if (!sa.is_outbound_enabled()) continue;
    const LinkRecord record{.type = LinkRecordType::peer_datagram,
                            .endpoint = sa.select_destination(nat_keepalive_payload.size())};
    if (record.endpoint.port != raw_esp_port) {
      return link_.write_record(egress, record, nat_keepalive_payload);
    }
    if (sa.prepare_outbound(ledger_) != OutboundState::ready) continue;
    esp::JobBatch cbc_jobs;
    sa.encrypt_packet({}, link_.reserve_record(egress, record, sa.get_esp_size(0)), cbc_jobs);
    return CbcHmacKey::run_jobs(cbc_jobs);
  }
}

}  // namespace ipsecgw
