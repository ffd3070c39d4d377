// Carries OverloadFeedback on a link, as the payload of a probe request.
#pragma once

#include "data_plane/packet_io/link/link_port.h"
#include "proto/capacity.pb.h"

namespace ipsecgw {

// A front end forgets a RateLimit that is not repeated within this time.
inline constexpr Duration rate_limit_lifetime = 250ms;
// That many fit into one record.
inline constexpr int max_rate_limit_count = 256;

inline void write_feedback(LinkPort& link, LinkMemberId recipient,
                           const proto::OverloadFeedback& feedback) {
  const MutableByteSpan payload = link.reserve_record(
      recipient, {.type = LinkRecordType::probe_request}, feedback.ByteSizeLong());
  feedback.SerializeWithCachedSizesToArray(payload.data());
}

// A plain probe yields an empty message.
[[nodiscard]] inline Expected<proto::OverloadFeedback, DropReason> parse_feedback(
    const ReceivedRecord& probe) {
  proto::OverloadFeedback feedback;
  if (!feedback.ParseFromArray(probe.payload.data(), static_cast<int>(probe.payload.size()))) {
    return make_unexpected(DropReason::unexpected_record);
  }
  return feedback;
}

}  // namespace ipsecgw
