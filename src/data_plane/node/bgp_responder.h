// Keeps an idle BGP session up while no controller answers. See journal/bgp-tcp.md.
#pragma once

#include "proto/bgp.pb.h"
#include "shared/common/bytes.h"
#include "shared/common/time.h"
#include "shared/packet/bgp_keepalive.h"

namespace ipsecgw {

// It answers each KEEPALIVE with one. Both streams then stay equally far ahead of the session
// record, so it needs no position of its own, and the next controller can continue.
class BgpResponder {
 public:
  // Longer than a controller's takeover. A device repeats its segment soon afterwards.
  static constexpr Duration controller_timeout = 5s;

  // position is that of the installed session record. An empty one stops the answers.
  void set_position(const proto::BgpPosition& position);
  void record_controller_packet(std::int64_t controller_unix_milliseconds) {
    controller_unix_milliseconds_ = controller_unix_milliseconds;
    unanswered_time_ = TimePoint::max();
  }
  // There is no echo within controller_timeout of that packet.
  [[nodiscard]] std::int64_t get_controller_unix_milliseconds() const {
    return controller_unix_milliseconds_;
  }

  // packet is TCP from the device. Returns the packet to send back, or an empty one.
  [[nodiscard]] Bytes answer_packet(ByteSpan packet, TimePoint current_time);

 private:
  std::uint32_t receive_sequence_ = 0;
  std::uint32_t send_sequence_ = 0;
  std::uint32_t peer_port_ = 0;
  std::int64_t controller_unix_milliseconds_ = 0;
  TimePoint unanswered_time_ = TimePoint::max();  // Of the first KEEPALIVE without an answer.
};

}  // namespace ipsecgw
