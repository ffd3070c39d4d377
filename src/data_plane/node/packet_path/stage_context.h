// What the stages of one packet path share.
#pragma once

#include "data_plane/node/packet_path/packet_output.h"
#include "data_plane/node/packet_path/path_mtu_table.h"
#include "data_plane/node/packet_path/tunnel_queues.h"
#include "data_plane/node/worker_counters.h"
#include "data_plane/rate_control/rate_enforcer.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {

// The inner size for which the tunnel is charged. It is 0 for ESP that is not authenticated yet,
// and for a BGP segment.
using PacketResult = Expected<std::size_t, DropReason>;

// A relaying front end has checked the source of its tenant packets.
[[nodiscard]] inline bool is_from_vtep(const HostedTunnel& tunnel, const Packet& packet) {
  return !packet.is_steered || tunnel.settings.routes.has_vtep(packet.source.address);
}

// Describes an outbound packet that the worker has made.
[[nodiscard]] inline Packet make_generated_packet(const HostedTunnel& tunnel, ByteSpan bytes) {
  return {.bytes = bytes,
          .ingress = tunnel.egress.get_egress().frontend,
          .tunnel_index = tunnel.index,
          .vni = tunnel.settings.vni,
          .network_uid = tunnel.settings.network_uid,
          .is_generated = true};
}

// Whether routers may fragment the outer packet, which copies DF (RFC 4301, section 8.1). An IPv6
// host cannot be asked to send less than min_ipv6_mtu.
[[nodiscard]] inline bool allows_outer_fragmentation(ByteSpan packet) {
  if (!is_ipv4_packet(packet)) return packet.size() <= min_ipv6_mtu;
  const auto fragment_field = read_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset]);
  return (fragment_field & ipv4_dont_fragment_flag) == 0;
}

// IPv6 hosts ignore a lower MTU, so outer fragments carry the difference (RFC 8200, section 5).
[[nodiscard]] inline std::size_t get_effective_mtu(const IpPacketInfo& info, std::size_t mtu) {
  return info.source.is_ipv4() ? mtu : std::max(mtu, min_ipv6_mtu);
}

struct StageContext {
  void count_drop(HostedTunnel& tunnel, DropReason reason, std::size_t packet_count = 1) const {
    counters.drops.count_drop(reason, packet_count);
    tunnel.traffic.drops.count_drop(reason, packet_count);
  }

  // Keeps packet until its tunnel is resumed.
  [[nodiscard]] PacketResult hold_packet(const HostedTunnel& tunnel, const Packet& packet) {
    if (!queues.hold_packet(tunnel, packet)) return make_unexpected(DropReason::tunnel_buffer_full);
    counters.buffered_packets.increment();
    return get_waiting_result(packet);
  }
  [[nodiscard]] static PacketResult get_waiting_result(const Packet& packet) {
    return packet.is_esp ? 0 : packet.bytes.size();
  }

  LedgerReplicator& ledger;
  PacketOutput& output;
  const RateEnforcer& enforcer;
  WorkerCounters& counters;
  PathMtuTable path_mtus;
  FramePort* frame_port = output.get_frame_port();
  TunnelQueues queues;
  // AES-CBC and its HMAC are fast only on several packets at once.
  esp::JobBatch cbc_jobs;
  TimePoint current_time;  // Of the latest batch.
};

}  // namespace ipsecgw
