#pragma once

#include "data_plane/node/packet_path/stage_context.h"

namespace ipsecgw {

// If the front end or this worker is out of date, the tunnel's index, its SPIs and its VNI may all
// belong to another tenant by now. Such a packet must not appear in the tunnel's totals or budgets.
// vni matters only for a tenant packet.
[[nodiscard]] inline bool is_of_network(const Packet& packet, NetworkUid network_uid, Vni vni) {
  return packet.network_uid == network_uid && (packet.is_esp || packet.vni == vni);
}

// Has the RateEnforcer admit a packet before its processing, and charges the result afterwards.
class PacketAccounting {
 public:
  // Both arguments must outlive this object.
  PacketAccounting(StageContext& context, RateEnforcer& enforcer)
      : context_(context), enforcer_(enforcer) {}

  // packet has its arrival_time. Returns false after counting its drop.
  [[nodiscard, gnu::always_inline]] bool admit_packet(HostedTunnel& tunnel, Packet& packet) {
    packet.is_expedited = is_expedited_forwarding(get_visible_ds_field(packet));
    if (enforcer_.is_overloaded()) [[unlikely]]
      set_packet_path(tunnel, packet);
    const auto admission = enforcer_.admit_packet(
        tunnel.meters, {get_class(tunnel, packet), packet.is_expedited, packet.bytes.size()},
        packet.arrival_time);
    if (!admission) [[unlikely]]
      context_.count_drop(tunnel, admission.error());
    return admission.has_value();
  }

  void resume_packet(const Packet& packet) { enforcer_.resume_packet(packet.arrival_time); }

  // inner_size is not zero.
  [[gnu::always_inline]] void charge_packet(HostedTunnel& tunnel, const Packet& packet,
                                            std::size_t inner_size) {
    enforcer_.charge_packet(tunnel.meters,
                            {get_class(tunnel, packet), packet.is_expedited, inner_size},
                            packet.arrival_time);
  }
  // Also counts a drop.
  void charge_result(HostedTunnel& tunnel, const Packet& packet, const PacketResult& result);

 private:
  [[nodiscard]] static std::uint8_t get_visible_ds_field(const Packet& packet) {
    if (packet.is_esp) return packet.outer_ds_field;
    return packet.bytes.size() < ipv4_header_size ? 0 : get_ds_field(packet.bytes);
  }
  [[nodiscard]] static proto::TrafficClass get_esp_class(const HostedTunnel& tunnel,
                                                         const Packet& packet);
  // The source of ESP affects its admission and its charge only under overload.
  [[nodiscard]] proto::TrafficClass get_class(const HostedTunnel& tunnel,
                                              const Packet& packet) const {
    if (!packet.is_esp) return proto::TRAFFIC_CLASS_OUTBOUND;
    return enforcer_.is_overloaded() ? get_esp_class(tunnel, packet)
                                     : proto::TRAFFIC_CLASS_FROM_PEER;
  }
  void set_packet_path(HostedTunnel& tunnel, const Packet& packet);

  StageContext& context_;
  RateEnforcer& enforcer_;
};

}  // namespace ipsecgw
