// Keeps a tunnel's flows open in the stateful firewalls between the gateway and its peer.
#pragma once

#include "data_plane/node/packet_path/packet_output.h"
#include "shared/ledger/ledger_replicator.h"

namespace ipsecgw {

struct HostedTunnel;

// One tunnel's state. Time is counted in status scans, which are about a second apart.
struct KeepaliveState {
  static constexpr std::uint32_t interval_scan_count = 10;
  // An ESP flow gets keepalives once it has been idle this long, so its gaps stay within 15 scans.
  static constexpr std::uint32_t min_idle_scan_count = 5;
  // The previous worker's timing is unknown, so the first keepalive is due after this many scans.
  static constexpr std::uint32_t initial_scan_count = 2;

  Endpoint separate_ike_peer;  // Its port is zero if IKE and ESP are one flow.
  bool is_ike_on_nat_t_port = false;
  std::uint32_t scan_count = 0;
  std::uint32_t idle_scan_count = min_idle_scan_count - initial_scan_count;
};

// A UDP flow gets a NAT keepalive (RFC 3948, section 2.3), and raw ESP a dummy packet (RFC 4303,
// section 2.6). Neither is answered, or needs a controller. See journal/keepalives.md.
class KeepaliveSender {
 public:
  // Both arguments must outlive this object.
  KeepaliveSender(LedgerReplicator& ledger, PacketOutput& output)
      : ledger_(ledger), output_(output) {}

  // Call it in each status scan, before PeerMonitor::finish_scan().
  void scan_tunnel(HostedTunnel& tunnel);

 private:
  void send_esp_keepalive(const HostedTunnel& tunnel);
  void send_nat_keepalive(const OutputHeader& header);

  LedgerReplicator& ledger_;
  PacketOutput& output_;
};

}  // namespace ipsecgw
