// Tells the front ends to drop most of what an overloaded worker sheds, so that it stays out of the
// worker's receive buffer.
#pragma once

#include "data_plane/node/tunnel_table.h"
#include "data_plane/rate_control/rate_enforcer.h"

namespace ipsecgw {

// A limit is somewhat above what the worker forwards of that traffic, and never below what the
// tunnel is guaranteed. The worker therefore still makes the exact decision, and sees from its own
// drops that the overload lasts.
class RateLimitSender {
 public:
  // tunnels and link must outlive this object.
  RateLimitSender(TunnelTable& tunnels, LinkPort& link) : tunnels_(tunnels), link_(link) {}

  // Call it when ClassMeters::has_drops becomes set.
  void start_limit(TunnelIndex index, proto::TrafficClass traffic_class) {
    limits_.try_emplace({index, traffic_class});
  }

  // Needs no timer, because limits matter only while packets arrive.
  void send_limits(TimePoint current_time);

 private:
  struct Limit {
    std::optional<TimePoint> sample_time;
    TrafficCount forwarded_count;  // At sample_time.
    TimePoint drop_time;           // The latest sample that found drops.
    std::optional<TrafficRate> rate;
  };

  // Returns whether limit has a new rate to send.
  static bool update_limit(Limit& limit, TunnelMeters& meters, proto::TrafficClass traffic_class,
                           TimePoint current_time);

  TunnelTable& tunnels_;
  LinkPort& link_;
  std::map<TunnelClass, Limit> limits_;
  TimePoint next_pass_time_;
};

}  // namespace ipsecgw
