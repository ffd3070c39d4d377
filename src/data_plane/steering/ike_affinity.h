#pragma once

#include <optional>
#include <vector>

#include "shared/common/bytes.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Remembers which controller last sent a message of each established IKE SA. That one runs the
// tunnel's shard, so the device's next message needs no second hop. It is a cache of fixed size
// without keys: any controller forwards a message for which the guess was wrong.
class IkeAffinity {
 public:
  // message is an IKE message without the non-ESP marker. Both ignore those of a handshake.
  void record_sender(ByteSpan message, const IncarnationId& controller);
  [[nodiscard]] std::optional<IncarnationId> find_controller(ByteSpan message) const;

 private:
  std::vector<std::uint8_t> slots_;  // By the hash of the SPIs: an index of controllers_ plus one.
  std::vector<IncarnationId> controllers_;
};

}  // namespace ipsecgw
