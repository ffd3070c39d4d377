#pragma once

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/ike/encoding/notify.h"
#include "control_plane/shard/tunnel_directory.h"
#include "control_plane/store/controller_context.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Answers a request for an IKE SA that does not exist, as after a restore, with an unprotected
// INVALID_IKE_SPI or INVALID_MAJOR_VERSION (RFC 7296, sections 1.5 and 2.21.4).
class UnknownSpiResponder {
 public:
  static constexpr std::int64_t max_responses_per_second = 1000;

  UnknownSpiResponder(ControllerContext& context, const TunnelDirectory& directory)
      : context_(context), directory_(directory) {}

  // Ignores responses, handshakes, and requests that are smaller than the answer. The mirror may
  // lag, so it answers only if the SPI is still unknown once that has caught up.
  void handle_datagram(const ike::Header& header, const proto::IkeDatagram& datagram);
  // For a datagram that parse_header() refused. Answers a request of a later IKE version.
  void handle_unparsed_datagram(const proto::IkeDatagram& datagram);
  // Sends response, which is at most as large as request, within the same limit on the rate.
  void send_response(const proto::IkeDatagram& request, Bytes response);

 private:
  // Returns nullopt if datagram, which has header, is not to be answered.
  [[nodiscard]] std::optional<ike::Datagram> prepare_response(ike::Header header,
                                                              const proto::IkeDatagram& datagram,
                                                              ike::NotifyType type);

  ControllerContext& context_;
  const TunnelDirectory& directory_;
  RateLimiter rate_limiter_{Duration(1s) / max_responses_per_second, max_responses_per_second};
  CallbackScope scope_;
};

}  // namespace ipsecgw
