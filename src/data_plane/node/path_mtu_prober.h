// Finds a path to a device that drops large packets without an ICMP error (compare RFC 8899).
#pragma once

#include "data_plane/node/packet_path/packet_output.h"

namespace ipsecgw {

struct HostedTunnel;
struct WorkerProbeId;

// One tunnel's state. Time is counted in status scans, which are about a second apart.
struct MtuProbeState {
  static constexpr std::uint32_t min_interval_scan_count = 2;
  static constexpr std::uint32_t max_interval_scan_count = 600;  // RFC 8899's PMTU_RAISE_TIMER.

  // Of the latest round.
  IpAddress device_address;
  std::uint32_t nonce = 0;
  std::uint16_t max_size = 0;
  std::uint16_t answered_size = 0;  // The largest.
  std::uint32_t scan_count = 0;     // Since its start.
  std::uint32_t interval_scan_count = 0;

  // A round to device_address has had a reply, or none although the device's packets kept arriving.
  bool has_result = false;
  std::uint8_t heard_scan_count = 0;  // Consecutive scans with a packet of the device, up to 255.
};

// Rounds run while a tunnel sends large packets, opens TCP connections, or has a lowered limit. A
// round first probes the size of the tunnel's largest packet, and in the next scan smaller sizes if
// that had no reply. The largest size with a reply limits the tunnel's packets until a later round
// has a reply. It needs no controller. See journal/path-mtu-probes.md.
class PathMtuProber {
 public:
  // Every IPv4 path carries an ESP packet of this size in UDP.
  static constexpr std::size_t max_safe_esp_size = 548;

  // output must outlive this object.
  explicit PathMtuProber(PacketOutput& output) : output_(output) {}

  // Call it in each status scan. has_received: a packet of the device has arrived since the last.
  void scan_tunnel(HostedTunnel& tunnel, bool has_received);
  static void handle_reply(HostedTunnel& tunnel, const WorkerProbeId& id);

 private:
  void send_probe(const HostedTunnel& tunnel, const OutputHeader& header, std::uint16_t size);

  PacketOutput& output_;
};

}  // namespace ipsecgw
