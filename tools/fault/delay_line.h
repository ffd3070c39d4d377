#pragma once

#include <deque>
#include <thread>

#include "fault/network_namespace.h"
#include "shared/common/bytes.h"
#include "shared/common/time.h"

namespace ipsecgw::fault {

// Holds the IPv4 packets that are diverted to its TAP device for a fixed time, on a thread of its
// own, and then sends them to their destinations.
class DelayLine {
 public:
  // The packets that it sends have this mark, and must not be diverted again.
  static constexpr int output_mark = 1;

  [[nodiscard]] static Expected<std::unique_ptr<DelayLine>> start(Duration delay);

  [[nodiscard]] const std::string& get_device_name() const { return device_.name; }

 private:
  struct DelayedPacket {
    TimePoint send_time;
    Bytes bytes;
  };

  DelayLine(Duration delay, TapDevice device, FileDescriptor output);

  // Returns after a stop request, once it holds no packet.
  void forward_packets(const std::stop_token& stop_token);
  void send_packet(ByteSpan packet) const;

  Duration delay_;
  TapDevice device_;
  FileDescriptor output_;
  std::deque<DelayedPacket> delayed_packets_;
  std::jthread thread_;
};

}  // namespace ipsecgw::fault
