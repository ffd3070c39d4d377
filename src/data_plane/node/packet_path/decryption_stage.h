#pragma once

#include "data_plane/node/packet_path/encryption_stage.h"

namespace ipsecgw {

// Turns ESP into plaintext for the delivery stage: replay check, cipher, replay check, the ledger's
// mark, selectors, peak rates, hop limit and MTU.
class DecryptionStage {
 public:
  using ResultHandler = absl::FunctionRef<void(HostedTunnel&, const Packet&, const PacketResult&)>;

  // Every argument must outlive this object. encryption takes the ICMP errors.
  DecryptionStage(StageContext& context, DeliveryStage& delivery, EncryptionStage& encryption)
      : context_(context), delivery_(delivery), encryption_(encryption) {}

  // tunnel is forwarding and has an egress, and !is_full(). An AES-CBC packet is deferred: its
  // bytes must stay valid until finish_deferred_packets(), which gives its result.
  [[nodiscard]] PacketResult decrypt_packet(HostedTunnel& tunnel, Packet& packet);
  [[nodiscard]] bool is_full() const { return deferred_count_ == deferred_packets_.size(); }
  // Requires that the context's CBC jobs have run.
  void finish_deferred_packets(ResultHandler handle_result);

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

  [[nodiscard]] PacketResult open_packet(HostedTunnel& tunnel, InstalledSa& sa, Packet& packet,
                                         const esp::ExpectedIcv* icv);
  // Answers or drops a packet to an inside address or from its subnet. Otherwise returns nullopt.
  [[nodiscard]] std::optional<PacketResult> handle_inside_packet(HostedTunnel& tunnel,
                                                                 const esp::InnerPacket& packet);
  // Returns nullopt if packet is to be delivered whole, and otherwise disposes of it.
  [[nodiscard]] std::optional<PacketResult> enforce_limits(HostedTunnel& tunnel,
                                                           const esp::InnerPacket& packet);
  // Returns false if cause permits no ICMP error, or if no SA carries it.
  bool send_error_to_peer(HostedTunnel& tunnel, const IcmpError& error,
                          const esp::InnerPacket& cause);
  void count_packet(HostedTunnel& tunnel, std::size_t size);

  StageContext& context_;
  DeliveryStage& delivery_;
  EncryptionStage& encryption_;
  PacketBuffer<> fragments_;
  std::size_t deferred_count_ = 0;
  std::array<DeferredPacket, max_deferred_count> deferred_packets_;
};

}  // namespace ipsecgw
