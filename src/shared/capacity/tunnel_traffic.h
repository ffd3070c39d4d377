#pragma once

#include "proto/traffic.pb.h"
#include "shared/common/time.h"

namespace ipsecgw {

// The scheduler accepts a TrafficReport only while it has room for this many new rows of usage.
inline constexpr int max_report_tunnel_count = 128;

// Adds the packets, bytes and drops of increment to total.
void add_traffic(proto::TunnelTraffic& total, const proto::TunnelTraffic& increment);

using UnixHour = std::uint32_t;

[[nodiscard]] inline UnixHour to_unix_hour(WallTime time) {
  return static_cast<UnixHour>(time.time_since_epoch() / 1h);
}

[[nodiscard]] inline WallTime get_first_time(const proto::NumberedReport& report) {
  return WallTime(report.first_unix_milliseconds() * 1ms);
}

}  // namespace ipsecgw
