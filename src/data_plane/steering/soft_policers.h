// The rate limits that overloaded workers have asked a front end to apply.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/packet_io/link/link_record.h"
#include "data_plane/rate_control/rate_meter.h"
#include "proto/capacity.pb.h"
#include "shared/common/error.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// The state is soft: a limit expires unless it is repeated, and holds only for packets to the
// worker that sent it, so it never follows a tunnel to its next worker. Without overload there is
// none.
class SoftPolicers {
 public:
  // Takes the limits that a probe request carries. Ignores one whose class or address is invalid.
  [[nodiscard]] Expected<void, DropReason> apply_feedback(const ReceivedRecord& probe);

  // Returns whether a packet of record's type and source may go to worker, and if so charges it.
  [[nodiscard]] bool admit_packet(TunnelIndex index, LinkMemberId worker, const LinkRecord& record,
                                  std::size_t size) {
    return tunnels_.empty() || apply_limit(index, worker, record, size);
  }

  // Sets the time of the other methods, and frees expired limits.
  void advance_time(TimePoint current_time);

 private:
  struct Policer {
    RateMeter meter;
    TimePoint expiry_time;
  };
  struct TunnelPolicers {
    IpAddress peer_address;
    std::array<Policer, proto::TrafficClass_ARRAYSIZE> by_class;
  };

  void set_limit(LinkMemberId worker, const proto::RateLimit& limit);
  bool apply_limit(TunnelIndex index, LinkMemberId worker, const LinkRecord& record,
                   std::size_t size);

  absl::flat_hash_map<std::pair<TunnelIndex, LinkMemberId>, TunnelPolicers> tunnels_;
  TimePoint time_;
  TimePoint next_sweep_time_;
};

}  // namespace ipsecgw
