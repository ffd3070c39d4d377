#pragma once

#include "control_plane/shard/record_writer.h"

namespace ipsecgw {

// Reports a tunnel's ReconnectionRecord, and deletes it once the tunnel is up or after a timeout.
// Until then, the tunnel's session initiates handshakes.
class TunnelReconnection {
 public:
  // From the start of the shard. strongSwan and Libreswan have reconnected by themselves by then.
  static constexpr Duration timeout = 5min;

  // Returns the time at which to call it again, or no_deadline.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context);

 private:
  TimePoint deadline_ = no_deadline;
  bool has_timed_out_ = false;
  RecordWriter writer_;
};

}  // namespace ipsecgw
