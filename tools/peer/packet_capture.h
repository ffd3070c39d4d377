#pragma once

#include <deque>
#include <vector>

#include "shared/common/bytes.h"

namespace ipsecgw::peer {

// Keeps ESP packets that a peer sent and the gateway delivered, for replay: the tunnel's first, the
// last few before the latest fault, and the last few since. Delivering any of them again breaks P2.
class PacketCapture {
 public:
  // index is that of the inner packet, and increases with each call.
  void record_sent_packet(std::uint64_t index, ByteSpan esp_packet);
  void record_delivery(std::uint64_t index);
  void record_fault();

  // The result aliases this object until the next call of another method.
  [[nodiscard]] std::vector<ByteSpan> get_delivered_packets() const;

 private:
  struct SentPacket {
    std::uint64_t index;
    Bytes bytes;
  };

  std::deque<SentPacket> in_flight_;
  std::uint64_t first_index_after_fault_ = 0;
  Bytes first_packet_;
  std::vector<Bytes> before_fault_;
  std::vector<Bytes> after_fault_;
};

}  // namespace ipsecgw::peer
