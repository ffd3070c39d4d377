#pragma once

#include "data_plane/node/packet_path/delivery_stage.h"
#include "data_plane/node/packet_path/egress_switches.h"
#include "data_plane/node/wait_queue.h"

namespace ipsecgw {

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
  void encrypt_generated_packet(HostedTunnel& tunnel, ByteSpan packet);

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
                                         const IpPacketInfo& info);

  StageContext& context_;
  DeliveryStage& delivery_;
  EgressSwitches& egress_switches_;
  WaitQueue<LedgerRound> reservation_waiters_;
  PacketBuffer<> spare_buffer_;  // Empty. Its memory holds the fragments of one oversized packet.
};

}  // namespace ipsecgw
