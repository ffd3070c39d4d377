// An AF_XDP socket in copy mode that only sends. Its frames bypass the queueing discipline.
#pragma once

#include <memory>

#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// Opening and destruction can block for a second, and no other method blocks. Not thread-safe.
class XdpTransmitter {
 public:
  // Takes a queue of the interface that has no other AF_XDP socket, and 4 MiB of locked memory.
  [[nodiscard]] static Expected<std::unique_ptr<XdpTransmitter>> open(int interface_index);

  virtual ~XdpTransmitter() = default;

  // Copies an Ethernet frame. Returns false if the interface still holds too many.
  [[nodiscard]] virtual bool queue_frame(ByteSpan frame) = 0;
  // Hands the queued frames to the interface until it is busy, and counts those that it drops.
  // Returns false if the interface is down or removed.
  [[nodiscard]] virtual bool flush_frames(DropCounters& drops) = 0;

  // Counts a frame above 4 KiB as several.
  [[nodiscard]] virtual std::uint32_t get_queued_count() = 0;
  // Returns whether every frame has left the interface.
  [[nodiscard]] virtual bool is_idle() = 0;
};

}  // namespace ipsecgw
