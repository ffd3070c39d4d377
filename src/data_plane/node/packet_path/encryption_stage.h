#pragma once

#include "data_plane/node/packet_path/delivery_stage.h"
#include "data_plane/node/packet_path/egress_switches.h"
#include "data_plane/node/wait_queue.h"

namespace ipsecgw {

// Has none of the fields that depend on the inner packet.
[[nodiscard]] inline OutputHeader make_esp_header(const HostedTunnel& tunnel,
                                                  const Endpoint& destination) {
  return {.egress = tunnel.egress.get_egress(),
          .destination = destination,
          .path_mtu = tunnel.path_mtu.get_value()};
}

// Turns tenant packets into ESP: selectors, hop limit and MTU, a sequence number below the
// committed limit, and the cipher, which writes to the output's memory.
class EncryptionStage {
 public:
  // Every argument must outlive this object. delivery takes the ICMP errors.
  EncryptionStage(StageContext& context, DeliveryStage& delivery, EgressSwitches& egress_switches)
      : context_(context), delivery_(delivery), egress_switches_(egress_switches) {}

  // For both, tunnel is forwarding and has an egress.
  [[nodiscard]] PacketResult encrypt_packet(HostedTunnel& tunnel, const Packet& packet);
  // Sends a packet that the worker has made, or counts its drop.
  void encrypt_generated_packet(HostedTunnel& tunnel, ByteSpan bytes, bool is_bgp);

  // The steps that the fast path shares. packet is what info describes, and may end with padding
  // only in the first.
  [[nodiscard]] static Expected<InstalledSa*, DropReason> select_sa(const HostedTunnel& tunnel,
                                                                    const Packet& packet,
                                                                    const IpPacketInfo& info);
  // Returns a datagram of the output for the ESP packet, with packet at the payload's offset.
  [[nodiscard]] Expected<MutableByteSpan, DropReason> copy_to_output(const HostedTunnel& tunnel,
                                                                     InstalledSa& sa,
                                                                     ByteSpan packet);
  // Requires is_tcp_syn().
  void clamp_mss(HostedTunnel& tunnel, const InstalledSa& sa, MutableByteSpan packet,
                 const IpPacketInfo& info) const;
  void count_packet(HostedTunnel& tunnel, ByteSpan packet, std::size_t esp_size) const {
    tunnel.peer.record_sent_packet(esp_size > PathMtuProber::max_safe_esp_size);
    context_.counters.outbound.count_packet(packet.size());
    tunnel.traffic.outbound.count_packet(packet.size());
  }

  // Returns a tunnel whose packets were held for sequence numbers that have now committed.
  [[nodiscard]] std::optional<TunnelIndex> pop_unblocked_tunnel() {
    return reservation_waiters_.pop_waiter(context_.ledger.get_committed_round());
  }

 private:
  // Returns nullopt if packet is to be sent whole, and otherwise disposes of it.
  [[nodiscard]] std::optional<PacketResult> enforce_limits(HostedTunnel& tunnel,
                                                           const InstalledSa& sa,
                                                           const Packet& packet,
                                                           const IpPacketInfo& info);
  [[nodiscard]] PacketResult send_packet(HostedTunnel& tunnel, InstalledSa& sa, ByteSpan packet,
                                         const IpPacketInfo& info, bool is_bgp);

  StageContext& context_;
  DeliveryStage& delivery_;
  EgressSwitches& egress_switches_;
  WaitQueue<LedgerRound> reservation_waiters_;
  PacketBuffer<> spare_buffer_;  // Empty. Its memory holds the fragments of one oversized packet.
};

}  // namespace ipsecgw
