#pragma once

#include <utility>
#include <vector>

#include "shared/packet/datagram.h"

namespace ipsecgw {

struct RecordedDatagram {
  Endpoint destination;
  Bytes payload;

  bool operator==(const RecordedDatagram&) const = default;
};

[[nodiscard]] inline RecordedDatagram copy_datagram(const OutgoingDatagram& datagram) {
  Bytes payload(datagram.get_size());
  std::ranges::copy(datagram.payload, std::ranges::copy(datagram.header, payload.begin()).out);
  return {datagram.destination, std::move(payload)};
}

// Returns datagrams as their destinations receive them from source. The result aliases datagrams.
[[nodiscard]] inline std::vector<ReceivedDatagram> to_received_datagrams(
    const Endpoint& source, std::span<RecordedDatagram> datagrams) {
  std::vector<ReceivedDatagram> result;
  result.reserve(datagrams.size());
  for (RecordedDatagram& datagram : datagrams) {
    result.push_back({source, datagram.destination, datagram.payload});
  }
  return result;
}

// Keeps a copy of every datagram.
class RecordingOutput final : public DatagramOutput {
 public:
  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams)
      datagrams_.push_back(copy_datagram(datagram));
  }

  // Returns the datagrams sent since the last call.
  [[nodiscard]] std::vector<RecordedDatagram> take_datagrams() {
    return std::exchange(datagrams_, {});
  }

 private:
  std::vector<RecordedDatagram> datagrams_;
};

}  // namespace ipsecgw
