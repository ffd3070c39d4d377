#pragma once

#include "data_plane/node/packet_path/packet_buffer.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// Keeps what is sent, in contiguous memory as a receive ring does.
class MemoryQueue final : public DatagramOutput {
 public:
  explicit MemoryQueue(const Endpoint& source = {}) : source_(source) {}

  void send_batch(std::span<const OutgoingDatagram> batch) override {
    for (const OutgoingDatagram& datagram : batch) {
      const MutableByteSpan payload = payloads_.append_packet(datagram.get_size());
      copy_bytes(datagram.header, payload);
      copy_bytes(datagram.payload, payload.subspan(datagram.header.size()));
      datagrams.push_back({source_, datagram.destination, payload});
    }
  }
  void clear_datagrams() {
    datagrams.clear();
    payloads_.clear_packets();
  }

  std::vector<ReceivedDatagram> datagrams;

 private:
  Endpoint source_;
  PacketBuffer<> payloads_;
};

}  // namespace ipsecgw
