#pragma once

#include <map>

#include "proto/diagnosis.pb.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// Finds, for `tunnel diagnose`, the largest packet with DF that reaches a device. The SPI of a
// probe (see mtu_probe_format.h) holds its size and the check's ID.
class DeviceProber {
 public:
  static void send_probes(const proto::PathCheckRequest& request, DatagramOutput& output);

  // An ICMP "packet too big" counts as a reply too, because the gateway follows the same error
  // about an ESP packet.
  void record_reply(std::uint64_t spi, TimePoint current_time);
  // Returns the size of the largest probe of the check that was answered, or zero.
  [[nodiscard]] std::uint16_t get_largest_size(std::uint64_t request_id) const;

 private:
  std::map<std::uint64_t, TimePoint> reply_times_;  // By SPI.
  TimePoint expiry_time_;
};

}  // namespace ipsecgw
