#pragma once

#include <map>

#include "proto/diagnosis.pb.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// Finds the largest packet with DF that reaches a device. A probe is a padded IKE request of a
// major version that does not exist, which the device answers with INVALID_MAJOR_VERSION (RFC 7296,
// section 2.5). It belongs to no IKE SA, so its loss blocks no other request. Its SPI holds its
// size and the check's ID, because any front end of the group may receive the reply.
class DeviceProber {
 public:
  static void send_probes(const proto::PathCheckRequest& request, DatagramOutput& output);

  // message starts at the IKE header. Returns whether it is a reply to a probe.
  bool record_reply(ByteSpan message, TimePoint current_time);
  // udp_payload is what an ICMP "packet too big" quotes. That counts as a reply, because the
  // gateway follows the same error about an ESP packet.
  void record_quote(ByteSpan udp_payload, TimePoint current_time);
  // Returns the size of the largest probe of the check that was answered, or zero.
  [[nodiscard]] std::uint16_t get_largest_size(std::uint64_t request_id) const;

 private:
  void record_spi(std::uint64_t spi, TimePoint current_time);

  std::map<std::uint64_t, TimePoint> reply_times_;  // By SPI.
  TimePoint expiry_time_;
};

}  // namespace ipsecgw
