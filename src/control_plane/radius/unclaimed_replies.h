// Keeps the replies to other controllers' requests for a while.
#pragma once

#include <deque>
#include <map>

#include "control_plane/radius/service_channel.h"

namespace ipsecgw::radius {

// A handshake's backup repeats a request only at the client's next retransmission. By then the
// server may have answered the dead origin, and have forgotten that answer.
class UnclaimedReplies {
 public:
  static constexpr std::size_t max_tenant_reply_count = 256;  // A further one replaces the oldest.
  static constexpr Duration reply_lifetime = 90s;  // strongSwan waits up to 76 s to retransmit.

  explicit UnclaimedReplies(EventLoop& loop) : loop_(loop) {}

  void add_reply(const ServiceChannel::Input& input);
  // Returns those that were sent to that port of endpoint. None is authenticated yet.
  [[nodiscard]] std::vector<UdpDatagram> list_replies(const proto::RemoteEndpointRecord& endpoint,
                                                      std::uint16_t port) const;

 private:
  struct Entry {
    TimePoint expiry_time;
    std::uint64_t endpoint_uid = 0;
    UdpDatagram datagram;
  };

  void remove_expired_replies();

  EventLoop& loop_;
  std::map<std::string, std::deque<Entry>> entries_;  // By tenant, oldest first.
  Timer timer_{loop_};
};

}  // namespace ipsecgw::radius
