// The relay's side of a worker: packets arrive and leave as link records.
#pragma once

#include "data_plane/node/packet_path/packet_output.h"
#include "data_plane/packet_io/link/link_port.h"

namespace ipsecgw {

[[nodiscard]] inline bool is_packet_record(const LinkRecord& record) {
  return record.type == LinkRecordType::esp_packet || record.type == LinkRecordType::tenant_packet;
}

// Requires is_packet_record(). The packet aliases the payload.
inline void append_packet(const ReceivedRecord& record, std::vector<Packet>& packets) {
  Packet& packet = packets.emplace_back();
  packet.bytes = record.payload;
  packet.ingress = record.sender;
  packet.tunnel_index = record.tunnel_index;
  packet.vni = record.vni;
  packet.network_uid = record.network_uid;
  packet.source = record.endpoint;
  packet.is_esp = record.type == LinkRecordType::esp_packet;
  packet.is_from_aggregate = record.is_from_aggregate;
  packet.is_transit = record.is_transit;
  packet.is_forwarded = record.is_forwarded;
  packet.outer_ds_field = record.ds_field;
}

// Sends through the egress front end. A barrier is an echo request, and it is the echo response on
// the link that completes it, not a flush.
class RelayAdapter final : public PacketOutput {
 public:
  // link must outlive this object.
  explicit RelayAdapter(LinkPort& link) : link_(link) {}

  Expected<MutableByteSpan, DropReason> reserve_datagram(const OutputHeader& header,
                                                         std::size_t payload_size) override;
  Expected<void, DropReason> queue_datagram(const OutputHeader& header, MutableByteSpan payload,
                                            bool has_headroom) override;
  bool write_barrier(const Egress& egress, const OutputBarrier& barrier) override;
  Expected<void, DropReason> return_packet(FrontendId frontend, const Packet& packet) override;
  FlushResult flush_output() override;
  [[nodiscard]] bool is_operational() const override { return true; }
  [[nodiscard]] bool is_relay() const override { return true; }

 private:
  LinkPort& link_;
};

}  // namespace ipsecgw
