#pragma once

#include <deque>

#include "data_plane/node/packet_path/delivery_stage.h"

namespace ipsecgw {

// A packet for the shard is the device's own. The others go to the device.
enum class ReplyKind : std::uint8_t { icmp, bgp_echo, shard };

// Turns ESP into plaintext for the delivery stage: replay check, cipher, replay check, the ledger's
// mark, selectors, peak rates, hop limit and MTU.
class DecryptionStage {
 public:
  using ResultHandler = absl::FunctionRef<void(HostedTunnel&, const Packet&, const PacketResult&)>;
  using DeliveryHandler =
      absl::FunctionRef<void(const esp::InnerPacket&, const DeliveryStage::Route&)>;

  // An ICMP message to the peer, or a packet for the tunnel's shard. It waits for the mark of its
  // cause, as a delivery does, or the next owner could answer or pass on a replay of that packet.
  struct Reply {
    LedgerRound round = 0;
    TunnelIndex tunnel_index = 0;
    Epoch epoch = 0;
    Bytes bytes;
    ReplyKind kind = ReplyKind::icmp;
  };

  // Every argument must outlive this object.
  DecryptionStage(StageContext& context, DeliveryStage& delivery)
      : context_(context), delivery_(delivery) {}

  // tunnel is forwarding and has an egress, and !is_full(). An AES-CBC packet is deferred: its
  // bytes must stay valid until finish_deferred_packets(), which gives its result.
  [[nodiscard]] PacketResult decrypt_packet(HostedTunnel& tunnel, Packet& packet);
  [[nodiscard]] bool is_full() const { return deferred_count_ == deferred_packets_.size(); }
  // Requires that the context's CBC jobs have run.
  void finish_deferred_packets(ResultHandler handle_result);
  [[nodiscard]] std::optional<Reply> pop_committed_reply();

  // The steps that the fast path shares. checked_packet is the result of the SA's checks. If it is
  // to be delivered whole, it is changed in place and passed to deliver_packet.
  [[nodiscard]] PacketResult forward_packet(HostedTunnel& tunnel, const InstalledSa& sa,
                                            Packet& packet,
                                            Expected<esp::InnerPacket, DropReason> checked_packet,
                                            DeliveryHandler deliver_packet);
  [[nodiscard, gnu::always_inline]] Expected<void, DropReason> check_peak_rates(
      HostedTunnel& tunnel, Packet& packet, ByteSpan inner_packet) const {
    packet.is_expedited = is_expedited_forwarding(get_ds_field(inner_packet));
    return context_.enforcer.check_peak_rates(
        tunnel.meters, {proto::TRAFFIC_CLASS_FROM_PEER, packet.is_expedited, inner_packet.size()});
  }
  void count_packet(HostedTunnel& tunnel, std::size_t size) const {
    context_.counters.inbound.count_packet(size);
    tunnel.traffic.inbound.count_packet(size);
  }

 private:
  struct DeferredPacket {
    Packet packet;
    HostedTunnel* tunnel = nullptr;
    InstalledSa* sa = nullptr;
    esp::ExpectedIcv icv;
  };
  // Twice the lanes of AVX-512. A tunnel can exceed its share by this many packets, because they
  // are charged after their verification.
  static constexpr std::size_t max_deferred_count = 32;
  static constexpr std::size_t max_reply_count = 4096;

  [[nodiscard]] PacketResult open_packet(HostedTunnel& tunnel, InstalledSa& sa, Packet& packet,
                                         const esp::ExpectedIcv* icv);
  // Answers, passes on or drops a packet to an inside address. Otherwise returns nullopt.
  [[nodiscard]] std::optional<PacketResult> handle_inside_packet(HostedTunnel& tunnel,
                                                                 const esp::InnerPacket& packet);
  // Returns nullopt if packet is to be delivered whole, and otherwise disposes of it.
  [[nodiscard]] std::optional<PacketResult> enforce_limits(HostedTunnel& tunnel,
                                                           const esp::InnerPacket& packet);
  // Returns false if cause permits no ICMP error, or if no SA carries it.
  bool send_error_to_peer(HostedTunnel& tunnel, const IcmpError& error,
                          const esp::InnerPacket& cause);
  void queue_reply(HostedTunnel& tunnel, ByteSpan reply);
  [[nodiscard]] PacketResult queue_host_packet(HostedTunnel& tunnel, ByteSpan packet);
  [[nodiscard]] Expected<void, DropReason> hold_until_commit(const HostedTunnel& tunnel,
                                                             ByteSpan packet, ReplyKind kind);

  StageContext& context_;
  DeliveryStage& delivery_;
  std::deque<Reply> replies_;
  PacketBuffer<> fragments_;
  std::size_t deferred_count_ = 0;
  std::array<DeferredPacket, max_deferred_count> deferred_packets_;
};

}  // namespace ipsecgw
