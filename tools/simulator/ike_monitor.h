#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/ike/encoding/datagram.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Checks that the gateway, whichever controllers serve an IKE SA, never encrypts two different
// messages with one AEAD IV.
class IkeMonitor {
 public:
  // cluster must outlive this object, and its loop must not run afterwards.
  explicit IkeMonitor(Cluster& cluster);

  // The table is one allocation, with a control byte for each slot.
  [[nodiscard]] std::size_t get_heap_size() const {
    return message_hashes_.capacity() * (sizeof(decltype(message_hashes_)::value_type) + 1);
  }

 private:
  void check_message(ByteSpan message);

  Trace& trace_;
  // The hash of the message that each responder SPI and IV were used for.
  absl::flat_hash_map<std::pair<ike::IkeSpi, std::uint64_t>, std::size_t> message_hashes_;
};

}  // namespace ipsecgw::simulator
