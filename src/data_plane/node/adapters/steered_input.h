#pragma once

#include "data_plane/node/packet_path/packet.h"
#include "data_plane/node/packet_path/packet_buffer.h"
#include "data_plane/packet_io/link/link_port.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// Turns the datagrams of steering programs into packets. It removes the outer headers, splits
// aggregates, and does what a relaying front end does to a tenant packet: it merges ECN, completes
// checksums and segments TCP. Only a packet that must change is copied.
class SteeredInput {
 public:
  // Both arguments must outlive this object.
  SteeredInput(LinkPort& link, DropCounters& drops) : link_(link), drops_(drops) {}

  // Removes the leading steered datagrams from input, and returns their packets.
  // Counts what it drops, and never writes to the payloads. The result is valid until the next
  // call, and may alias them.
  [[nodiscard]] std::span<Packet> read_datagrams(std::span<const ReceivedDatagram>& input);

 private:
  using Verdict = Expected<void, DropReason>;

  // A packet is built in its element of packets_, because copying a structure right after writing
  // its fields stalls the CPU. See journal/node-packet-path.md.
  void drop_last_packet(DropReason reason);
  void split_last_packet(std::size_t segment_size);
  void decapsulate_last_packet(std::size_t tcp_mss);
  Verdict add_rewritten_packet(Packet packet, const IpPacketInfo& info, std::size_t tcp_mss);

  LinkPort& link_;
  DropCounters& drops_;
  Packet empty_packet_;
  std::vector<Packet> packets_;
  PacketBuffer<> rewritten_packets_;
};

}  // namespace ipsecgw
