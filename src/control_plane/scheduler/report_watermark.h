#pragma once

#include <map>
#include <optional>

#include "control_plane/store/controller_context.h"
#include "proto/load.pb.h"

namespace ipsecgw {

// Tracks the time before which the store has all traffic that the nodes have counted, and stores
// the first hour that can still grow. It decides when things end, never in which hour traffic
// counts.
class ReportWatermark {
 public:
  // Covers a small backward step of a node's clock.
  static constexpr Duration settlement_delay = 5min;
  // After a restore or repair, nodes with a backlog rejoin within this time.
  static constexpr Duration join_timeout = 1min;

  ReportWatermark(ControllerContext& context, Lease lease);

  void handle_load(const proto::NodeLoad& load);
  // A controller has a failed owner's reports. The earliest is from first_time, which is backlog
  // ago.
  void handle_offer(WallTime first_time, Duration backlog);

  // On this controller's monotonic clock. It is TimePoint::min() until every node has reported.
  [[nodiscard]] TimePoint get_time() const { return time_; }

 private:
  struct Reading {
    TimePoint time;
    WallTime node_time;  // The same time on the usage clock.
  };

  void update_watermark();

  ControllerContext& context_;
  Lease lease_;
  TimePoint start_time_ = context_.loop.get_time();
  TimePoint time_ = TimePoint::min();
  std::map<OwnerId, Reading> readings_;
  std::optional<Reading> earliest_offer_;  // Since the last update.
  Timer timer_;
};

}  // namespace ipsecgw
